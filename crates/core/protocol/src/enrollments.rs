//! The chargers that have joined since the founding.
//!
//! Two copies of the office can enrol one name twice and, rarely, one index twice. The state here depends only on the
//! set of records, not on their order of arrival. See `journal/decisions/office/charger-indexes.md`.

use std::collections::BTreeMap;

use crate::{ChargerId, ChargerInfo, PublicKey, RecordNumber};

/// The enrolment of one index with the lowest record number.
#[derive(Clone)]
pub(crate) struct Enrollment {
    pub record: RecordNumber,
    /// Its `name` has the suffix `#index` if a later enrolment of another index has the same `enrolled_name`.
    pub info: ChargerInfo,
    pub enrolled_name: String,
    /// The distinct keys of all enrolments of this index.
    pub keys: Vec<PublicKey>,
}

#[derive(Clone, Default)]
pub(crate) struct Enrollments(BTreeMap<ChargerId, Enrollment>);

impl Enrollments {
    pub fn find_enrollment(&self, charger: ChargerId) -> Option<&Enrollment> {
        self.0.get(&charger)
    }

    pub fn list_chargers(&self) -> impl DoubleEndedIterator<Item = (ChargerId, &ChargerInfo)> + Clone {
        self.0.iter().map(|(&charger, enrollment)| (charger, &enrollment.info))
    }

    /// Returns whether `record` is now the enrolment of `charger`.
    pub fn insert_enrollment(&mut self, charger: ChargerId, record: RecordNumber, info: &ChargerInfo) -> bool {
        let build_enrollment = |keys| Enrollment { record, info: info.clone(), enrolled_name: info.name.clone(), keys };
        let enrollment = self.0.entry(charger).or_insert_with(|| build_enrollment(Vec::new()));
        if !enrollment.keys.contains(&info.key) {
            enrollment.keys.push(info.key);
        }
        if record > enrollment.record {
            return false;
        }
        let replaced = std::mem::replace(enrollment, build_enrollment(enrollment.keys.clone()));
        self.assign_name(&replaced.enrolled_name);
        self.assign_name(&info.name);
        true
    }

    /// Gives `name` to the latest enrolment with it: a treasurer who repeats a lost enrolment installs the new one.
    fn assign_name(&mut self, name: &str) {
        let holders = Vec::from_iter(self.0.iter_mut().filter(|(_, enrollment)| enrollment.enrolled_name == name));
        let latest_record = holders.iter().map(|(_, enrollment)| enrollment.record).max();
        for (charger, enrollment) in holders {
            let is_latest = Some(enrollment.record) == latest_record;
            enrollment.info.name = if is_latest { name.into() } else { format!("{name}#{charger}") };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_keys_do_not_depend_on_the_order_of_arrival() {
        let records = [(4, "e"), (9, "e"), (7, "f"), (7, "e")];
        let orders = (0..4_usize.pow(4)).map(|code| [0, 2, 4, 6].map(|shift| code >> shift & 3));
        for order in orders.filter(|order| (0..4).all(|number| order.contains(&number))) {
            let mut enrollments = Enrollments::default();
            for number in order {
                let ((charger, name), key) = (records[number], PublicKey([number as u8; 32]));
                let info =
                    ChargerInfo { name: name.into(), key, valley: "V".into(), position: None, daily_sessions: 0.0 };
                enrollments.insert_enrollment(ChargerId(charger), number as RecordNumber, &info);
            }
            let rows = enrollments.0.values().map(|row| (row.info.name.as_str(), row.info.key.0[0], row.keys.len()));
            assert_eq!(Vec::from_iter(rows), [("e#4", 0, 1), ("f", 2, 2), ("e", 1, 1)], "order={order:?}");
        }
    }
}
