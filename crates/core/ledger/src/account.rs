//! One driver's state at one charger.

use cowbridge_protocol::{ChannelLink, ChargerId, DriverId, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::{Dependency, Founders};

/// Every charger holds one for each (driver, charger) pair that has ever traded, so it is kept small.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Account {
    pub driver: DriverId,
    pub escrow_wh: u32,
    /// The opening balance plus all deposits.
    pub deposited_wh: u32,
    pub(crate) key_record_end: KeyRecordEnd,
    /// The nonce of the last transfer order executed under this key.
    pub order_nonce: u32,
    /// One more than the sequence number of the last payment; 0 if there is none.
    pub(crate) payment_end: u32,
    pub channel: Channel,
}

/// One more than the number of the record with the driver's key; 0 for the key in the genesis file. It has two halves
/// because the alignment of a `u64` would pad every [`Account`].
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(from = "u64", into = "u64")]
pub(crate) struct KeyRecordEnd([u32; 2]);

impl From<u64> for KeyRecordEnd {
    fn from(end: u64) -> Self {
        Self([end as u32, (end >> u32::BITS) as u32])
    }
}

impl From<KeyRecordEnd> for u64 {
    fn from(KeyRecordEnd([low, high]): KeyRecordEnd) -> Self {
        Self::from(high) << u32::BITS | Self::from(low)
    }
}

impl Account {
    /// Returns a new account, with the opening balance and channel that the genesis file gives the driver there.
    pub fn open(driver: DriverId, charger: ChargerId, founders: &dyn Founders) -> Result<Self, Dependency> {
        let founder = founders.read_founder(driver)?;
        let Some(opening) = founder.as_ref().and_then(|founder| founder.find_opening(charger)) else {
            return Ok(Self { driver, ..Self::default() });
        };
        let channel = Channel::new(1, opening.root);
        Ok(Self { driver, escrow_wh: opening.amount_wh, deposited_wh: opening.amount_wh, channel, ..Self::default() })
    }

    pub fn get_key_record(&self) -> Option<RecordNumber> {
        u64::from(self.key_record_end).checked_sub(1)
    }

    pub fn get_last_payment(&self) -> Option<u32> {
        self.payment_end.checked_sub(1)
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Channel {
    /// 0 if no channel is open.
    pub number: u32,
    /// Steps paid so far. It never decreases: energy that a close returns needs a new authorization.
    pub position: u16,
    /// The latest link known to be genuine. It is behind `position` after entries that came without authorizations.
    pub verified_position: u16,
    pub verified_link: ChannelLink,
}

impl Channel {
    /// Returns whether the link at `position` is known. A charger extends its own channel only then: against an older
    /// link, a driver who has found a collision could pay with a link that voters holding the newer one reject.
    pub fn has_current_link(&self) -> bool {
        self.verified_position == self.position
    }
    pub fn new(number: u32, root: ChannelLink) -> Self {
        Self { number, position: 0, verified_position: 0, verified_link: root }
    }
}

/// A payment without a close.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OpenSession {
    pub sequence: u32,
    pub account: u32,
    pub paid_wh: u32,
}
