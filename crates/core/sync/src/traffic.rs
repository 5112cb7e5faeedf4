//! Where the bytes of a contact go.

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Item {
    /// The handshake, frame headers and authentication tags.
    Link,
    Sale,
    Evidence,
    Summary,
    Statements,
    Records,
    Segments,
    Releases,
    Checkpoints,
}

impl Item {
    pub const ALL: [Self; 9] = [
        Self::Link,
        Self::Sale,
        Self::Evidence,
        Self::Summary,
        Self::Statements,
        Self::Records,
        Self::Segments,
        Self::Releases,
        Self::Checkpoints,
    ];

    pub fn get_name(self) -> &'static str {
        ["link", "sale", "evidence", "summary", "statements", "records", "segments", "releases", "checkpoints"]
            [self as usize]
    }
}

/// Bytes in one direction, indexed by [`Item`].
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, serde::Deserialize, serde::Serialize)]
pub struct Traffic(pub [u64; Item::ALL.len()]);

impl Traffic {
    pub fn add(&mut self, item: Item, byte_count: usize) {
        self.0[item as usize] += byte_count as u64;
    }

    pub fn sum_bytes(&self) -> u64 {
        self.0.iter().sum()
    }
}
