//! The file that every charger is installed with: the roster and the opening balances.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::codec::{Reader, decode, encode};
use crate::{ChannelLink, ChargerId, DecodeError, DriverId, Hash, LedgerKey, PublicKey, RESERVE, Signable, Stream};

/// What is public about a charger.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct ChargerInfo {
    pub name: String,
    pub key: PublicKey,
    pub valley: String,
    /// Latitude and longitude in degrees.
    pub position: Option<(f32, f32)>,
    /// Past traffic, from which wallets forecast. 0 if unknown.
    pub daily_sessions: f32,
}

/// How drivers spread their visits, as release 0.1.0 fitted it. Nothing reads it, but it is part of the hash that names
/// such a network. A spread is the standard deviation, over drivers, of the natural logarithm.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct DriverHabits {
    /// A driver's visits outside any habit, per habitual visit to the most used charger.
    pub exploration_ratio_median: f32,
    pub exploration_ratio_spread: f32,
    /// The number of a driver's habitual chargers.
    pub habit_count_median: f32,
    pub habit_count_spread: f32,
    /// The share of drivers whose visits do not follow Zipf's law.
    pub unranked_share: f32,
}

/// The public part of the genesis file, which phones hold too. Its hash identifies the cooperative's network.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Roster {
    pub office_key: PublicKey,
    /// Unix time in seconds from which entries and counters count minutes.
    pub start_time: i64,
    /// By [`ChargerId`]. The row of [`RESERVE`] is vacant, whatever it holds.
    pub chargers: Vec<ChargerInfo>,
    /// `None` unless release 0.1.0 founded the cooperative.
    pub habits: Option<DriverHabits>,
    pub openings_hash: Hash,
}

impl Signable for Roster {
    const DOMAIN: &'static str = "cowbridge roster v1";
}

impl Roster {
    pub fn get_charger(&self, charger: ChargerId) -> Option<&ChargerInfo> {
        self.chargers.get(charger.to_index()).filter(|_| charger != RESERVE)
    }

    /// Lists the founding chargers in ascending order.
    pub fn list_chargers(&self) -> impl Iterator<Item = (ChargerId, &ChargerInfo)> + Clone {
        (0..).map(ChargerId).zip(&self.chargers).filter(|&(charger, _)| charger != RESERVE)
    }

    pub fn compute_network_id(&self) -> Hash {
        self.compute_digest(&[0; 32])
    }

    /// Returns the whole minutes from `start_time` to `time`, or 0 for an earlier `time`. Up to release 0.3.0, `start_time`
    /// is no whole minute. The count is then rounded up where it would precede a quarter of an hour that has begun, since
    /// each of these is midnight in some time zone.
    pub fn count_minutes(&self, time: i64) -> u32 {
        let min_minute_count = time.div_euclid(900) * 15 - self.start_time.div_euclid(60);
        (time.saturating_sub(self.start_time) / 60).max(min_minute_count).clamp(0, i64::from(i32::MAX)) as u32
    }
}

/// A founding member's escrow at one charger.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Opening {
    pub charger: ChargerId,
    pub amount_wh: u32,
    /// Root of channel 1, which is open from the start. This spares the network a burst of openings on its first days.
    pub root: ChannelLink,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OpeningMember {
    pub key: PublicKey,
    pub openings: Vec<Opening>,
}

impl OpeningMember {
    pub fn find_opening(&self, charger: ChargerId) -> Option<&Opening> {
        self.openings.iter().find(|opening| opening.charger == charger)
    }
}

/// The founding members. A member's index is their driver number.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Openings(pub Vec<OpeningMember>);

impl Openings {
    pub fn get_member(&self, driver: DriverId) -> Option<&OpeningMember> {
        self.0.get(driver.to_index())
    }

    pub fn find_opening(&self, driver: DriverId, charger: ChargerId) -> Option<&Opening> {
        self.get_member(driver)?.find_opening(charger)
    }
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Genesis {
    pub roster: Roster,
    #[serde(with = "serde_bytes")]
    sealed_openings: Vec<u8>,
}

impl Genesis {
    pub fn new(
        office_key: PublicKey,
        start_time: i64,
        chargers: Vec<ChargerInfo>,
        openings: &Openings,
        ledger_key: &LedgerKey,
    ) -> Self {
        let mut sealed_openings = encode(openings);
        let openings_hash = blake3::keyed_hash(&ledger_key.0, &sealed_openings).into();
        ledger_key.apply_keystream(Stream::Openings, 0, 0, &openings_hash, &mut sealed_openings);
        Self { roster: Roster { office_key, start_time, chargers, habits: None, openings_hash }, sealed_openings }
    }

    /// Decrypts the opening balances, and checks them against the roster.
    pub fn unseal_openings(&self, ledger_key: &LedgerKey) -> Result<Openings, DecodeError> {
        let (mut bytes, openings_hash) = (self.sealed_openings.clone(), &self.roster.openings_hash);
        ledger_key.apply_keystream(Stream::Openings, 0, 0, openings_hash, &mut bytes);
        check_openings_hash(blake3::keyed_hash(&ledger_key.0, &bytes), openings_hash)?;
        decode(&bytes)
    }

    /// Decodes the roster from a `prefix` of the encoding of a genesis. Returns it with the range of the sealed opening
    /// balances in that encoding, for an [`OpeningsIndex`](crate::OpeningsIndex).
    pub fn decode_roster(prefix: &[u8]) -> Result<(Roster, Range<u64>), DecodeError> {
        let mut reader = Reader::new(prefix);
        let (roster, byte_count): (Roster, u32) = reader.read_value()?;
        let start = (prefix.len() - reader.get_rest().len()) as u64;
        Ok((roster, start..start + u64::from(byte_count)))
    }
}

pub(crate) fn check_openings_hash(computed: blake3::Hash, openings_hash: &Hash) -> Result<(), DecodeError> {
    let report_mismatch = || DecodeError::Malformed("the genesis file does not belong to this ledger key".into());
    (computed == *openings_hash).then_some(()).ok_or_else(report_mismatch)
}
