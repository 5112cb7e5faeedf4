//! The grants that the wallet knows of. It cannot read the sealed records, so it has the office's word for those up to
//! its last top-up, and the chargers' word for later ones.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, Grant, GrantList, GrantTotals, OpeningMember, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::account_view::{Basis, PROPAGATION_TIMEOUT_S};

#[derive(Clone, Deserialize, Serialize)]
struct ReportedGrant {
    grant: Grant,
    witness: ChargerId,
    time: i64,
    is_confirmed: bool,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct GrantView {
    /// The sum of all grants below `record_end`.
    totals: GrantTotals,
    record_end: RecordNumber,
    /// The greatest totals in the office's answers. An office that was restored from a backup may omit a grant for a while.
    office_totals: GrantTotals,
    /// The `record_end` of the office's last answer.
    office_record_end: RecordNumber,
    /// From `record_end` on.
    reported: BTreeMap<RecordNumber, ReportedGrant>,
    /// The charger that reported last, and the `record_end` of its list.
    last_report: Option<(ChargerId, RecordNumber)>,
}

fn raise_values<T: Copy + Ord>(values: &mut BTreeMap<ChargerId, T>, others: &BTreeMap<ChargerId, T>) {
    for (&charger, &other) in others {
        values.entry(charger).and_modify(|value| *value = other.max(*value)).or_insert(other);
    }
}

fn raise_totals(totals: &mut GrantTotals, others: &GrantTotals) {
    raise_values(&mut totals.totals_wh, &others.totals_wh);
    raise_values(&mut totals.cancelled_wh, &others.cancelled_wh);
}

impl GrantView {
    pub fn from_openings(member: &OpeningMember) -> Self {
        Self { totals: GrantTotals::from_openings(member), ..Self::default() }
    }

    pub fn get_record_end(&self) -> RecordNumber {
        self.record_end
    }

    pub fn compute_totals(&self, basis: Basis) -> GrantTotals {
        let mut totals = self.totals.clone();
        let counted = self.reported.values().filter(|reported| reported.is_confirmed || basis == Basis::Shown);
        counted.for_each(|reported| totals.add_grant(&reported.grant));
        totals
    }

    /// Lets the next answer replace the totals of earlier ones, which releases up to 0.3.0 took without a signature.
    pub fn forget_office_totals(&mut self) {
        (self.office_totals, self.office_record_end) = Default::default();
    }

    /// Keeps the `totals` of an unsigned answer, which are not shown.
    pub fn apply_unsigned_totals(&mut self, totals: &GrantTotals) {
        raise_totals(&mut self.office_totals, totals);
    }

    /// Like [`Self::compute_totals`], but also counts what only an unsigned answer claims.
    pub fn compute_claimed_totals(&self, basis: Basis) -> GrantTotals {
        let mut totals = self.compute_totals(basis);
        raise_totals(&mut totals, &self.office_totals);
        totals
    }

    /// Takes the office's `totals` as of `record_end`, unless it has given newer ones. They replace what chargers have
    /// confirmed, and those report later grants again.
    pub fn apply_office_totals(&mut self, totals: &GrantTotals, record_end: RecordNumber) {
        if record_end > self.office_record_end {
            raise_totals(&mut self.office_totals, totals);
            (self.totals, self.record_end, self.office_record_end) =
                (self.office_totals.clone(), record_end, record_end);
            self.reported = self.reported.split_off(&record_end);
            self.last_report = None;
        }
    }

    pub fn apply_report(&mut self, witness: ChargerId, mut list: GrantList, time: i64) {
        let grants = list.grants.split_off(&self.record_end);
        // Below this number, two chargers have given the same complete list.
        let previous = self.last_report.replace((witness, list.record_end)).filter(|&(other, _)| other != witness);
        let mut agreed_end = previous.map_or(0, |(_, record_end)| record_end.min(list.record_end));
        self.reported.retain(|number, reported| {
            let is_repeated = grants.get(number) == Some(&reported.grant);
            let is_contradicted = !is_repeated && (*number < list.record_end || grants.contains_key(number));
            if is_contradicted {
                agreed_end = agreed_end.min(*number);
            }
            reported.is_confirmed |= is_repeated && reported.witness != witness;
            let is_recent = time.abs_diff(reported.time) < PROPAGATION_TIMEOUT_S;
            reported.is_confirmed || is_repeated || !is_contradicted && is_recent && reported.witness != witness
        });
        for (number, grant) in grants {
            self.reported.entry(number).or_insert(ReportedGrant { grant, witness, time, is_confirmed: false });
        }
        while let Some(entry) = self.reported.first_entry().filter(|entry| *entry.key() < agreed_end) {
            match entry.get().is_confirmed {
                true => self.totals.add_grant(&entry.remove().grant),
                false => agreed_end = *entry.key(),
            }
        }
        self.record_end = self.record_end.max(agreed_end);
    }
}
