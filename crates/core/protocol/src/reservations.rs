//! Reservations of charger indexes, by an office that cannot exclude that a copy of it enrols chargers too.
//!
//! A validator acknowledges a reservation only while it knows no other for that index. Two thirds of the validators
//! therefore never acknowledge two. See `journal/decisions/office/index-reservations.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ChargerId, Directory, Extensions, PublicKey, RecordNumber};

const ACKNOWLEDGEMENT_TAG: u32 = 1;

/// It has no effect on any log. Once it is accepted, the office may enrol `key` as `charger`, for that machine alone.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Reservation {
    pub charger: ChargerId,
    pub key: PublicKey,
    pub machine_key: [u8; 32],
    /// When it was signed.
    pub time: i64,
}

/// By index, and then by record number.
pub(crate) type Reservations = BTreeMap<ChargerId, BTreeMap<RecordNumber, Reservation>>;

/// A field of a statement's [`Extensions`].
#[derive(Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Acknowledgement {
    /// An office that lacks this plan does not know who the validators are.
    pub newest_plan: Option<RecordNumber>,
    /// The highest record number, and then the distance to each lower one.
    distances: Vec<RecordNumber>,
}

impl Acknowledgement {
    pub fn read_from(extensions: &Extensions) -> Self {
        extensions.read_field(ACKNOWLEDGEMENT_TAG).unwrap_or_default()
    }

    pub fn includes_reservation(&self, number: RecordNumber) -> bool {
        let mut previous = None::<RecordNumber>;
        self.distances.iter().any(|&distance| {
            *previous.insert(previous.map_or(distance, |previous| previous.saturating_sub(distance))) == number
        })
    }
}

impl Directory {
    pub fn is_reserved(&self, charger: ChargerId) -> bool {
        self.reservations.contains_key(&charger)
    }

    /// Lists the reservations whose index has neither an enrolment nor another reservation.
    pub fn list_open_reservations(&self) -> impl Iterator<Item = (RecordNumber, &Reservation)> {
        let is_open = |&(&charger, records): &(&ChargerId, &BTreeMap<_, _>)| {
            records.len() == 1 && self.get_charger(charger).is_none()
        };
        let records = self.reservations.iter().filter(is_open).flat_map(|(_, records)| records);
        records.map(|(&number, reservation)| (number, reservation))
    }

    /// Adds to the `extensions` of a statement as many open reservations as fit, the newest first.
    pub fn acknowledge_reservations(&self, mut extensions: Extensions) -> Extensions {
        let mut numbers = Vec::from_iter(self.list_open_reservations().map(|(number, _)| number));
        if numbers.is_empty() {
            return extensions;
        }
        numbers.sort_by(|left, right| right.cmp(left));
        let valleys = self.get_valleys().list_valleys();
        let plans = valleys.filter_map(|(_, valley)| self.get_plans().list_plans(&valley.name).next_back());
        let mut acknowledgement =
            Acknowledgement { newest_plan: plans.map(|(number, _)| number).max(), distances: Vec::new() };
        for (index, number) in numbers.iter().enumerate() {
            acknowledgement.distances.push(index.checked_sub(1).map_or(*number, |index| numbers[index] - number));
            let Ok(extended) = extensions.with_field(ACKNOWLEDGEMENT_TAG, &acknowledgement) else { break };
            extensions = extended;
        }
        extensions
    }
}
