//! Chargers that cannot sell for a time: the treasurer's declarations, and the recall of their credit.
//!
//! An outage changes only where credit is placed. A wrong one therefore costs refusals, and never credit.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cowbridge_protocol::{
    ChargerId, DriverId, MAX_AMOUNT_WH, Outage, OutageCause, OutageRecall, Outages, PrivateRecord, PublicRecord,
    RESERVE, Recall, Record, RecordNumber, STEP_WH, merge_parts,
};
use cowbridge_scenario::DAY_S;

use crate::outage_detection::{detect_outages, estimate_visit_interval_s};
use crate::settlement::{find_pending_recall, sum_parts_wh};
use crate::{CreditPositions, Destinations, Office, OfficeError, RecordStatus, split_amount};

/// Credit that leaves for a shorter outage would not be usable elsewhere before its end.
const MIN_RECALLED_DURATION_S: i64 = 7 * DAY_S;
/// The visits that bring the office's recalls to a charger, and the limits of that time.
const DELIVERY_VISIT_COUNT: i64 = 20;
const DELIVERY_DURATIONS_S: Range<i64> = 4 * DAY_S..21 * DAY_S;
/// The visits of which one must execute the recalls and take their entries along, and the limits of that time.
const EXECUTION_VISIT_COUNT: i64 = 5;
const EXECUTION_DURATIONS_S: Range<i64> = 2 * DAY_S..14 * DAY_S;
const MAX_OUTAGE_COUNT: usize = 8;
const MAX_END_DISTANCE_S: i64 = 5 * 366 * DAY_S;
/// An ended outage explains a silence, so it stays in later records for this long.
const RETENTION_S: i64 = 180 * DAY_S;
const MAX_CHARGERS_PER_RECORD: usize = 64;
const MAX_ANSWER_RECORD_COUNT: usize = 32;
/// Phones keep public records for good, so each 100 chargers add this much to the time between automatic ones.
const REVIEW_INTERVAL_STEP_S: u64 = 240;

/// Reads the announced outages.
#[derive(Clone, Copy)]
pub struct ChargerOutages<'a> {
    office: &'a Office,
}

impl<'a> ChargerOutages<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    fn get_outages(self) -> &'a Outages {
        self.office.node.get_replica().get_directory().get_outages()
    }

    /// Returns the outages of active chargers that have not ended, by charger.
    pub fn list_outages(self, time: i64) -> Vec<(ChargerId, Outage)> {
        self.get_outages().list_current(time).filter(|&(charger, _)| self.office.node.is_active(charger)).collect()
    }

    /// Returns the declared outages of abandoned logs, for the successor logs that no later record has named.
    fn list_inherited_outages(self, time: i64) -> Vec<(ChargerId, Vec<Outage>)> {
        let (directory, mut newest) = (self.office.node.get_replica().get_directory(), BTreeMap::new());
        // Of a charger's logs, the one in the newest record has all of its outages.
        for row @ (log, number, _) in self.get_outages().list_chargers() {
            let newest_row = newest.entry(directory.find_current_log(log)).or_insert(row);
            if number > newest_row.1 {
                *newest_row = row;
            }
        }
        let is_inherited = |outage: &&Outage| outage.cause == OutageCause::Declared && !outage.has_ended(time);
        let abandoned = newest.into_iter().filter(|&(current_log, (log, ..))| current_log != log);
        let inherited = abandoned.map(|(successor, (.., outages))| {
            (successor, Vec::from_iter(outages.iter().filter(is_inherited).copied()))
        });
        inherited.filter(|(_, outages)| !outages.is_empty()).collect()
    }

    pub fn is_available(self, charger: ChargerId, time: i64) -> bool {
        self.get_outages().find_outage(charger, time).is_none()
    }

    /// Returns whether the office recalls all credit at `charger`. It stops early enough for its withdrawals to be
    /// there by the end of the outage.
    pub(crate) fn is_recalling(self, charger: ChargerId, time: i64) -> bool {
        self.get_outages().list_outages(charger).iter().any(|outage| {
            outage.recall.is_some_and(|recall| recall.signing_time <= time)
                && !outage.has_ended(time + DELIVERY_DURATIONS_S.start)
        })
    }

    /// Returns `parts_wh` with those at unavailable chargers divided among the others, or else among the available
    /// chargers that hold the driver's credit, or else given to the busiest one nearby. Their sum stays the same.
    pub(crate) fn redirect_parts(
        self,
        driver: DriverId,
        parts_wh: &[(ChargerId, u32)],
        time: i64,
    ) -> Vec<(ChargerId, u32)> {
        let (kept, moved): (Vec<_>, Vec<_>) = parts_wh.iter().partition(|part| self.is_available(part.0, time));
        let (Some(&(origin, _)), Ok(_)) = (moved.first(), u32::try_from(sum_parts_wh(parts_wh))) else {
            return parts_wh.into();
        };
        let (destinations, directory) =
            (Destinations::new(self.office), self.office.node.get_replica().get_directory());
        let is_usable =
            |id| destinations.can_hold_credit(id) && destinations.is_installed(id) && self.is_available(id, time);
        let mut weights = Vec::from_iter(kept.iter().map(|&(charger, part_wh)| (charger, i64::from(part_wh))));
        weights.retain(|&(charger, weight)| charger != RESERVE && weight > 0);
        if weights.is_empty() {
            weights = destinations.choose_destinations(driver, origin);
            weights.retain(|&(charger, _)| is_usable(charger));
        }
        if weights.is_empty() {
            let valley = directory.get_charger(origin).map(|info| &info.valley);
            let chargers = directory.list_chargers().filter(|&(charger, _)| is_usable(charger));
            let busiest =
                chargers.max_by_key(|(_, info)| (Some(&info.valley) == valley, info.daily_sessions.to_bits()));
            let Some((charger, _)) = busiest else { return parts_wh.into() };
            weights.push((charger, 1));
        }
        weights.sort_by_key(|&(_, weight)| Reverse(weight));
        merge_parts(kept.into_iter().chain(split_amount(sum_parts_wh(&moved) as u32, &weights)))
    }

    /// Returns the newest records that announce an outage, or that end one and follow the wallet's `last_record`.
    pub(crate) fn list_answer_records(self, last_record: Option<RecordNumber>) -> Vec<Arc<Record>> {
        let standing = self.get_outages().list_chargers();
        let needed = standing.filter(|&(_, number, outages)| !outages.is_empty() || Some(number) > last_record);
        let numbers = BTreeSet::from_iter(needed.map(|(_, number, _)| number));
        let newest = numbers.into_iter().rev().take(MAX_ANSWER_RECORD_COUNT).rev();
        newest.filter_map(|number| self.office.read_signed_record(number)).collect()
    }

    /// Returns the outages of `charger` once it is declared unavailable in `times`. That is the last one, and replaces
    /// the declarations that overlap it. Signs nothing.
    pub fn draft_declaration(
        self,
        charger: ChargerId,
        times: Range<i64>,
        time: i64,
    ) -> Result<Vec<Outage>, OfficeError> {
        let Range { start: start_time, end: end_time } = times;
        let directory = self.office.node.get_replica().get_directory();
        if directory.get_charger(charger).is_none() || !self.office.node.is_active(charger) {
            return Err(OfficeError::UnusableCharger(charger));
        }
        let mut outages = Vec::from(self.get_outages().list_outages(charger));
        outages.retain(|outage| {
            let is_overlapping = outage.start_time < end_time && !outage.has_ended(start_time);
            !(outage.cause == OutageCause::Declared && is_overlapping || outage.has_ended(time - RETENTION_S))
        });
        let reason = match end_time.saturating_sub(time) {
            _ if end_time <= start_time => Some("its end must follow its start"),
            ..=0 => Some("its end must be in the future"),
            MAX_END_DISTANCE_S.. => Some("its end must be within 5 years"),
            _ => (outages.iter().filter(|outage| !outage.has_ended(time)).count() >= MAX_OUTAGE_COUNT)
                .then_some("the charger has 8 outages already"),
        };
        if let Some(reason) = reason {
            return Err(OfficeError::InvalidOutage { charger: directory.format_charger(charger), reason });
        }
        let interval_s = estimate_visit_interval_s(self.office, charger).unwrap_or(DAY_S);
        let compute_duration_s =
            |count: i64, limits_s: Range<i64>| (count * interval_s).clamp(limits_s.start, limits_s.end);
        let execution_time =
            start_time.saturating_sub(compute_duration_s(EXECUTION_VISIT_COUNT, EXECUTION_DURATIONS_S));
        let signing_time =
            execution_time.saturating_sub(compute_duration_s(DELIVERY_VISIT_COUNT, DELIVERY_DURATIONS_S));
        let is_long = end_time - start_time.max(time) >= MIN_RECALLED_DURATION_S;
        let recall = is_long.then_some(OutageRecall { signing_time, execution_time });
        outages.push(Outage { cause: OutageCause::Declared, start_time, end_time: Some(end_time), recall });
        Ok(outages)
    }

    /// Returns the outages of `charger` without the declared ones that have not ended, or only without that which
    /// includes `included_time`. One in progress ends at `time`. Signs nothing.
    pub fn draft_cancellation(
        self,
        charger: ChargerId,
        included_time: Option<i64>,
        time: i64,
    ) -> Result<Vec<Outage>, OfficeError> {
        let outages = self.get_outages().list_outages(charger);
        let is_cancelled = |outage: &Outage| {
            let is_included =
                included_time.is_none_or(|included| outage.start_time <= included && !outage.has_ended(included));
            outage.cause == OutageCause::Declared && !outage.has_ended(time) && is_included
        };
        if !outages.iter().any(is_cancelled) {
            let charger = self.office.node.get_replica().get_directory().format_charger(charger);
            return Err(OfficeError::InvalidOutage { charger, reason: "no such outage is declared" });
        }
        let end_outage = |outage: &Outage| match is_cancelled(outage) {
            true => (outage.start_time < time).then_some(Outage { end_time: Some(time), ..*outage }),
            false => Some(*outage),
        };
        Ok(outages.iter().filter_map(end_outage).collect())
    }
}

/// Signs outages, and the recalls that precede them.
pub struct OutageAnnouncer<'a> {
    office: &'a mut Office,
}

impl<'a> OutageAnnouncer<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Replaces all outages of each charger in `changes`.
    pub fn announce_outages(&mut self, changes: &[(ChargerId, Vec<Outage>)], time: i64) -> Result<(), OfficeError> {
        // A lost record may have declared another outage of the same charger.
        RecordStatus::new(self.office).require_all_records()?;
        let mut records =
            changes.chunks(MAX_CHARGERS_PER_RECORD).map(|chunk| PublicRecord::AnnounceOutages(chunk.into()));
        records.try_for_each(|record| self.office.sign_public(&record, time).map(drop))
    }

    /// Announces which chargers have become silent or lack a working connector, and which have recovered. Recalls the
    /// credit before long outages. Call it regularly.
    pub fn review_outages(&mut self, time: i64) -> Result<(), OfficeError> {
        let inherited = ChargerOutages::new(self.office).list_inherited_outages(time);
        if !inherited.is_empty() {
            self.announce_outages(&inherited, time)?;
        }
        let charger_count = self.office.node.get_replica().get_directory().list_chargers().count();
        let interval_s = charger_count as u64 / 100 * REVIEW_INTERVAL_STEP_S;
        if self.office.last_outage_review_time.is_none_or(|last_time| time.abs_diff(last_time) >= interval_s) {
            let changes = detect_outages(self.office, time);
            if !changes.is_empty() {
                self.announce_outages(&changes, time)?;
            }
            self.office.last_outage_review_time = Some(time);
        }
        let outages = ChargerOutages::new(self.office);
        let mut sources = BTreeSet::from_iter(outages.list_outages(time).into_iter().map(|(charger, _)| charger));
        sources.retain(|&charger| outages.is_recalling(charger, time));
        if sources.is_empty() {
            return Ok(());
        }
        RecordStatus::new(self.office).require_all_records()?;
        self.office.catch_up_books()?;
        self.office.sign_batch(|office| sources.into_iter().try_for_each(|source| recall_credit(office, source, time)))
    }
}

/// The credit enters each driver's reserve once the entry of `source` is final, and returns from there to other
/// chargers.
fn recall_credit(office: &mut Office, source: ChargerId, time: i64) -> Result<(), OfficeError> {
    let minute = office.node.get_replica().get_directory().get_roster().count_minutes(time);
    for driver in CreditPositions::new(office).list_drivers_at(source) {
        let debt_wh = office.books.states[source].get_advances().get_debt_wh(driver);
        let credit_wh = CreditPositions::new(office).get_position(driver, source).sum_credit_wh() - i64::from(debt_wh);
        let limit_wh = credit_wh.clamp(0, MAX_AMOUNT_WH.into()) as u32;
        let pending_wh = find_pending_recall(office, driver, source).map_or(0, |recall| recall.limit_wh);
        if limit_wh >= pending_wh + STEP_WH {
            let limits_wh = vec![(source, limit_wh)];
            office.sign_private(&PrivateRecord::Recall(Recall { driver, minute, limits_wh }), time)?;
        }
    }
    Ok(())
}
