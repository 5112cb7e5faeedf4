//! Identifiers that cannot be confused with each other, or with a length, a count or an amount, and the units of time.
//!
//! Each is serialized, printed, hashed and ordered as its number, and indexes a slice directly:
//!
//! ```
//! use cowbridge_ids::ChargerId;
//!
//! let lengths = vec![7, 0, 4];
//! let nonempty: Vec<_> = ChargerId::range(0..3).filter(|&log| lengths[log] > 0).collect();
//! assert_eq!(nonempty, [ChargerId(0), ChargerId(2)]);
//! ```

use std::fmt;
use std::num::ParseIntError;
use std::ops::{Index, IndexMut, Range};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Times are Unix seconds, so every day has this length.
pub const DAY_S: i64 = 24 * HOUR_S;
pub const HOUR_S: i64 = 3_600;

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
        #[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
        #[serde(transparent)]
        pub struct $name(pub u32);

        impl $name {
            pub const MAX: Self = Self(u32::MAX);

            /// Returns the identifiers with `numbers`, in ascending order.
            #[inline]
            pub fn range(numbers: Range<u32>) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
                numbers.map(Self)
            }

            /// Pairs each row of a table with the identifier that indexes it.
            pub fn enumerate<I: IntoIterator>(rows: I) -> impl Iterator<Item = (Self, I::Item)> {
                rows.into_iter().enumerate().map(|(index, row)| (Self::from_index(index), row))
            }

            #[inline]
            pub const fn from_index(index: usize) -> Self {
                debug_assert!(index <= u32::MAX as usize, "index exceeds 32 bits");
                Self(index as u32)
            }

            #[inline]
            pub const fn to_index(self) -> usize {
                self.0 as usize
            }

            #[inline]
            pub const fn to_next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }

        implement_index!($name, [T]);
        implement_index!($name, Vec<T>);

        #[cfg(feature = "sqlite")]
        impl rusqlite::ToSql for $name {
            fn to_sql(&self) -> rusqlite::Result<rusqlite::types::ToSqlOutput<'_>> {
                self.0.to_sql()
            }
        }

        #[cfg(feature = "sqlite")]
        impl rusqlite::types::FromSql for $name {
            fn column_result(value: rusqlite::types::ValueRef<'_>) -> rusqlite::types::FromSqlResult<Self> {
                u32::column_result(value).map(Self)
            }
        }
    };
}

macro_rules! implement_index {
    ($name:ident, $table:ty) => {
        impl<T> Index<$name> for $table {
            type Output = T;

            #[track_caller]
            fn index(&self, id: $name) -> &T {
                &self[id.to_index()]
            }
        }

        impl<T> IndexMut<$name> for $table {
            #[track_caller]
            fn index_mut(&mut self, id: $name) -> &mut T {
                &mut self[id.to_index()]
            }
        }
    };
}

define_id! {
    /// Index of a charger in the roster. It also names the charger's log.
    ChargerId
}

/// Stands for the office in a grant: a driver's credit there is their reserve, from which it repays advances.
/// Signed grants contain this value, so it must never change, and no charger may be enrolled with it. A table by
/// [`ChargerId`] with more rows than this has a vacant row here.
pub const RESERVE: ChargerId = ChargerId(8_192);

define_id! {
    /// Number of a driver. Those enrolled after genesis have numbers with gaps. Names stay at the office.
    DriverId
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::hash::{BuildHasher, RandomState};

    use super::*;

    #[test]
    fn identifier_is_serialized_printed_and_hashed_as_its_number() {
        let chargers = BTreeMap::from([(DriverId(7), ChargerId(12))]);
        let json = serde_json::to_string(&chargers).unwrap();
        assert_eq!(json, r#"{"7":12}"#);
        assert_eq!(serde_json::from_str::<BTreeMap<_, _>>(&json).unwrap(), chargers);
        assert_eq!(format!("{chargers:?} {:>3}", DriverId(7)), "{7: 12}   7");
        let hasher = RandomState::new();
        assert_eq!(hasher.hash_one(ChargerId(12)), hasher.hash_one(12_u32));
    }
}
