//! Office records: signed, numbered and valid on sight.

use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::{ChargerId, ChargerInfo, DriverId, Hash, LedgerKey, PublicKey, RecordNumber, Signable, Signed, Stream};

/// The body stays in bytes, so that a release relays kinds of record that only a later one understands.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct RecordContent {
    pub number: RecordNumber,
    pub is_sealed: bool,
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
}

impl Signable for RecordContent {
    const DOMAIN: &'static str = "cowbridge record v1";
}

pub type Record = Signed<RecordContent>;

/// Records that phones read too.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum PublicRecord {
    EnrolCharger { charger: ChargerId, info: ChargerInfo },
    RetireCharger { charger: ChargerId },
}

/// Records about drivers, sealed under the ledger key.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum PrivateRecord {
    /// Enrols a driver, or replaces their key. Without a key it blocks the account. The highest record number stands.
    DriverKey {
        driver: DriverId,
        key: Option<PublicKey>,
    },
    Grant(Grant),
    /// Ends a blocked account for good. Only the office reads it.
    CloseAccount {
        driver: DriverId,
    },
    /// Sealed although it names no driver, so that cheats cannot read where the caps are highest.
    Allowance(Allowance),
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Grant {
    pub driver: DriverId,
    pub kind: GrantKind,
    /// For each charger that receives a part, in ascending order: the sum of that part and of all parts that earlier
    /// records gave this driver there. A deposit raises the escrow to match a total, so citing a grant twice adds
    /// nothing, and citing the latest one includes all earlier ones.
    #[serde(with = "packed_totals")]
    pub totals_wh: Vec<(ChargerId, u32)>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum GrantKind {
    /// Raises the driver's cap. `reference` is a keyed hash of the payment reference.
    TopUp { reference: [u8; 8] },
    /// Leaves the cap unchanged: cancels as much credit at `stranded_at` as it grants elsewhere.
    Replacement { stranded_at: ChargerId },
}

/// Lets chargers advance the cooperative's own credit. For each charger the highest record number that names it stands.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Allowance {
    pub driver_limit_wh: u32,
    /// In ascending order of charger.
    #[serde(with = "packed_totals")]
    pub caps_wh: Vec<(ChargerId, u32)>,
}

/// What an [`Allowance`] says about one charger.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AllowanceTerms {
    /// The most that all drivers together may owe this charger.
    pub cap_wh: u32,
    /// The most that one driver may owe.
    pub driver_limit_wh: u32,
}

impl Allowance {
    pub fn find_terms(&self, charger: ChargerId) -> Option<AllowanceTerms> {
        let &(_, cap_wh) = self.caps_wh.iter().find(|&&(named, _)| named == charger)?;
        Some(AllowanceTerms { cap_wh, driver_limit_wh: self.driver_limit_wh })
    }
}

impl Grant {
    pub fn find_total(&self, charger: ChargerId) -> Option<u32> {
        self.totals_wh.iter().find(|&&(named, _)| named == charger).map(|&(_, total_wh)| total_wh)
    }
}

impl RecordContent {
    pub fn new_public(number: RecordNumber, record: &PublicRecord) -> Self {
        Self { number, is_sealed: false, body: encode(record) }
    }

    pub fn new_private(number: RecordNumber, record: &PrivateRecord, network: &Hash, key: &LedgerKey) -> Self {
        let mut body = encode(record);
        key.apply_keystream(Stream::Record, 0, number, network, &mut body);
        Self { number, is_sealed: true, body }
    }

    /// Returns `None` for a private record, and for a kind that this release does not know.
    pub fn read_public(&self) -> Option<PublicRecord> {
        if self.is_sealed { None } else { decode(&self.body).ok() }
    }

    /// Returns `None` for a public record, and for a kind that this release does not know.
    pub fn read_private(&self, network: &Hash, key: &LedgerKey) -> Option<PrivateRecord> {
        let mut body = self.is_sealed.then(|| self.body.clone())?;
        key.apply_keystream(Stream::Record, 0, self.number, network, &mut body);
        decode(&body).ok()
    }

    /// Returns an upper bound on the bytes of the signed record on the wire.
    pub fn measure_wire_bytes(&self) -> usize {
        self.body.len() + 72
    }
}

/// Encodes totals as (charger difference, packed energy) pairs.
mod packed_totals {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::codec::{pack_energy, unpack_energy};

    pub fn serialize<S: Serializer>(totals: &[(u32, u32)], serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = 0;
        let pack = |&(charger, total_wh): &(u32, u32)| {
            (charger.wrapping_sub(std::mem::replace(&mut previous, charger)), pack_energy(total_wh))
        };
        totals.iter().map(pack).collect::<Vec<_>>().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<(u32, u32)>, D::Error> {
        let mut totals = Vec::<(u32, u32)>::deserialize(deserializer)?;
        let mut previous = 0_u32;
        for (charger, total) in &mut totals {
            previous = previous.wrapping_add(*charger);
            (*charger, *total) = (previous, unpack_energy(*total).map_err(serde::de::Error::custom)?);
        }
        Ok(totals)
    }
}
