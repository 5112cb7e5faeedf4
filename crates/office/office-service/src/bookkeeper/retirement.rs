//! Retiring a charger. Silence is never a cause: a charger behind a closed road is still selling.

use cowbridge_office::{
    AbandonedLogs, Alarm, AlarmKind, Balances, ChargerLifecycle, Destinations, LateSales, OfficeError,
    OutstandingReceipts, ReceiptWait, Replacements, ValidatorPlanner,
};
use cowbridge_protocol::{ChargerId, Operation};
use cowbridge_treasury::{
    DAY_S, DEFAULT_WAITING_DAYS, DueRetirement, LateSaleIndex, LateSaleRow, Members, NetworkReports, Result,
    Retirements, TreasuryError,
};
use serde::{Deserialize, Serialize};

use super::Bookkeeper;

/// Twice what an abandonment takes to reach its charger, and the first entry of the successor log to become final.
const SUCCESSOR_TIMEOUT_S: i64 = 10 * DAY_S;

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum RetirementCause {
    /// Somebody has seen that the machine cannot sell again.
    Destroyed,
    /// It was switched off after writing the entry with this sequence number.
    LastEntry(u32),
    /// Like `Destroyed`, but the ledger key changes at once.
    Stolen,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct RetirementNotice {
    pub due_time: i64,
    /// The credit of open accounts there. It bounds the sales that can fail to become final. It is `None` only for a
    /// stolen charger, while the office lacks final entries.
    pub credit_wh: Option<i64>,
    /// Whose credit it is, largest first. Empty if `credit_wh` is `None`.
    pub members: Vec<MemberCredit>,
    /// The entries up to the last one that have not reached the office. The retirement waits for them.
    pub missing_entry_count: u32,
    /// The valleys whose validators cannot do without it. The retirement waits until they have changed.
    pub dependent_valleys: Vec<String>,
    /// Whether it is silent in all of those, so that the retirement does not wait for them.
    pub is_silent: bool,
    pub is_stolen: bool,
}

impl RetirementNotice {
    pub fn format_dependency_warning(&self) -> Option<String> {
        let advice = if self.is_stolen {
            "A stolen charger stops validating once the ledger key has changed. Keep all other validators there running, \
             also those that are being retired: without a quorum of them, the validators cannot be changed."
        } else if self.is_silent {
            "It is silent, so its retirement does not wait. If it can still run, switch it on and take a phone to it."
        } else {
            "Keep it running, or switch it on again: it is retired only once the validators there have changed, or after \
             a week without its signature. Do not switch it off while `office validators status` shows no slack."
        };
        (!self.dependent_valleys.is_empty()).then(|| {
            format!("Sales in {} cannot become final without this charger. {advice}", self.dependent_valleys.join(", "))
        })
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct MemberCredit {
    pub member: String,
    pub name: Option<String>,
    pub credit_wh: i64,
}

impl Bookkeeper {
    pub fn get_charger(&self, name: &str) -> Result<ChargerId> {
        let directory = self.office.get_node().get_replica().get_directory();
        directory.find_charger(name).ok_or_else(|| TreasuryError::UnknownCharger(name.into()))
    }

    /// Starts the grace period, in which receipts that are still on phones become final. It replaces an earlier notice.
    pub fn schedule_retirement(
        &mut self,
        name: &str,
        cause: RetirementCause,
        grace_days: u32,
        time: i64,
    ) -> Result<RetirementNotice> {
        let charger = self.get_charger(name)?;
        let held_length = self.office.get_node().get_replica().get_held_length(charger);
        let last_sequence = match cause {
            RetirementCause::LastEntry(last_sequence) if held_length.saturating_sub(1) > last_sequence => {
                return Err(TreasuryError::NotLastEntry { last_sequence, held_length });
            }
            RetirementCause::LastEntry(last_sequence) => Some(last_sequence),
            RetirementCause::Destroyed | RetirementCause::Stolen => None,
        };
        self.refresh_chargers(time)?;
        let start_time = *NetworkReports::new(&self.treasury).bound_time(time)?.end();
        let due_time = start_time + i64::from(grace_days) * DAY_S;
        let is_stolen = matches!(cause, RetirementCause::Stolen);
        // The key change after a theft must not wait for the missing entries.
        let members = match is_stolen {
            true => self.list_member_credit_if_complete(charger)?,
            false => Some(self.list_member_credit(charger)?),
        };
        let credit_wh = members.as_ref().map(|members| members.iter().map(|member| member.credit_wh).sum());
        let members = members.unwrap_or_default();
        let missing_entry_count = last_sequence.map_or(0, |sequence| sequence.saturating_add(1) - held_length);
        Retirements::new(&self.treasury).store_notice(charger, start_time..due_time, last_sequence)?;
        let dependent_valleys = ValidatorPlanner::new(&mut self.office).list_dependent_valleys(charger);
        let is_silent = !dependent_valleys.is_empty() && !self.is_needed_validator(charger, last_sequence);
        Ok(RetirementNotice {
            due_time,
            credit_wh,
            members,
            missing_entry_count,
            dependent_valleys,
            is_silent,
            is_stolen,
        })
    }

    /// Returns the credit of open accounts at `charger`, largest first. That of a closed account is never replaced.
    fn list_member_credit(&mut self, charger: ChargerId) -> Result<Vec<MemberCredit>> {
        let mut members = Vec::new();
        for (driver, credit_wh) in Balances::new(&mut self.office).list_credit_at(charger)? {
            if self.office.get_member(driver).is_ok_and(|member| member.is_closed) {
                continue;
            }
            let key = format!("#{driver}");
            let (member, name) =
                Members::new(&self.treasury).find_member(&key)?.map_or((key, None), |row| (row.format_key(), row.name));
            members.push(MemberCredit { member, name, credit_wh });
        }
        members.sort_by_key(|member| -member.credit_wh);
        Ok(members)
    }

    /// Returns `None` while the office lacks final entries.
    pub(crate) fn list_member_credit_if_complete(&mut self, charger: ChargerId) -> Result<Option<Vec<MemberCredit>>> {
        match self.list_member_credit(charger) {
            Err(TreasuryError::Office(OfficeError::LedgerIncomplete { .. })) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Schedules the retirement of each abandoned successor that holds credit, so that the credit is replaced, and
    /// cancels it once the successor has signed anything. Credit can reach it at any time, by a wallet's transfer.
    fn update_automatic_notices(&mut self, time: i64) -> Result<()> {
        let (destinations, notices) = (Destinations::new(&self.office), Retirements::new(&self.treasury));
        for charger in notices.list_automatic_notices()? {
            if !destinations.is_abandoned_successor(charger) {
                notices.delete_notice(charger)?;
            }
        }
        let (retiring, chargers) = (notices.list_retiring_chargers()?, self.office.list_active_chargers());
        let is_unscheduled = |charger: &_| destinations.is_abandoned_successor(*charger) && !retiring.contains(charger);
        for charger in Vec::from_iter(chargers.filter(is_unscheduled)) {
            if !self.list_member_credit(charger)?.is_empty() {
                let name = self.office.get_node().get_replica().get_directory().format_charger(charger);
                self.schedule_retirement(&name, RetirementCause::Destroyed, DEFAULT_WAITING_DAYS, time)?;
                Retirements::new(&self.treasury).mark_automatic(charger)?;
            }
        }
        Ok(())
    }

    /// Returns the due time of the charger's notice, unless that depends on a last entry which may never be confirmed.
    pub(crate) fn find_retirement_time(&self, charger: ChargerId) -> Result<Option<i64>> {
        let Some((due_time, last_sequence)) = Retirements::new(&self.treasury).find_notice(charger)? else {
            return Ok(None);
        };
        Ok(last_sequence.is_none_or(|sequence| self.has_log_ended(charger, sequence)).then_some(due_time))
    }

    pub fn cancel_retirement(&mut self, name: &str) -> Result<()> {
        let is_deleted = Retirements::new(&self.treasury).delete_notice(self.get_charger(name)?)?;
        if is_deleted { Ok(()) } else { Err(TreasuryError::NoRetirement(name.into())) }
    }

    /// Tells the office which chargers must get no more credit, and which late sales count.
    pub(crate) fn load_retirements(&mut self) -> Result<()> {
        let (notices, mut replacements) = (Retirements::new(&self.treasury), Replacements::new(&mut self.office));
        replacements.set_retiring_chargers(notices.list_retiring_chargers()?);
        replacements.set_destroyed_chargers(notices.list_destroyed_chargers()?);
        let (revision, revision_time) = notices.get_revision()?;
        replacements.set_retirement_revision(revision, revision_time);
        let index = LateSaleIndex::new(&self.treasury);
        let mut late_sales = LateSales::new(&mut self.office);
        late_sales.set_accepted_sales(index.list_accepted_sales()?, index.list_debt_changes()?);
        late_sales.set_accepted_redemptions(index.list_accepted_redemptions()?);
        Ok(())
    }

    /// A close waits for the next visitor, and a session that lacks it would be billed in full.
    fn has_log_ended(&self, charger: ChargerId, last_sequence: u32) -> bool {
        let final_length = self.office.get_node().get_replica().get_final_length(charger);
        final_length > last_sequence
            && !self.has_open_session(charger)
            && !self.has_later_activity(charger, last_sequence, final_length)
    }

    /// A validator that keeps running until it is replaced appends switch entries and reports, which move no credit.
    /// Closes below `final_length` do not count either.
    pub(super) fn has_later_activity(&self, charger: ChargerId, last_sequence: u32, final_length: u32) -> bool {
        let replica = self.office.get_node().get_replica();
        let is_administrative = |operation: &Operation| {
            matches!(
                operation,
                Operation::SwitchPlan { .. }
                    | Operation::Report(_)
                    | Operation::FaultReport(_)
                    | Operation::ContinueLog(_)
                    | Operation::SelectEpoch(_)
                    | Operation::SelectFormat
                    | Operation::SelectKey(_)
            )
        };
        let is_allowed = |sequence| {
            let is_final = sequence < final_length;
            let is_allowed = |operation: &Operation| {
                is_administrative(operation) || is_final && matches!(operation, Operation::Close { .. })
            };
            replica.read_entry(charger, sequence).as_ref().is_some_and(|entry| entry.operations.iter().all(is_allowed))
        };
        !(last_sequence.saturating_add(1)..replica.get_held_length(charger)).all(is_allowed)
    }

    fn has_open_session(&self, charger: ChargerId) -> bool {
        let state = self.office.get_node().get_replica().get_checked_state(charger);
        state.is_some_and(|state| !state.list_open_sessions().is_empty())
    }

    /// A last entry must be final and still be the last. Otherwise the notice stays, for the treasurer to look into.
    /// Also announces the notices that stay, and those that have been cancelled.
    pub fn sign_due_retirements(&mut self, time: i64) -> Result<Vec<String>> {
        self.refresh_chargers(time)?;
        self.update_automatic_notices(time)?;
        let (earliest_time, mut names) = (*NetworkReports::new(&self.treasury).bound_time(time)?.start(), Vec::new());
        for notice in Retirements::new(&self.treasury).list_due_notices(earliest_time)? {
            let DueRetirement { charger, last_sequence, held_length, .. } = notice;
            let has_known_entries = self.office.get_node().get_replica().get_held_length(charger) >= held_length;
            if self.is_valley_cut_off(&notice) {
                Retirements::new(&self.treasury).store_cut_off_time(charger, earliest_time)?;
            } else if !self.awaits_receipts(&notice, earliest_time)
                && last_sequence.is_none_or(|sequence| has_known_entries && self.has_log_ended(charger, sequence))
                && !self.is_needed_validator(charger, last_sequence)
            {
                names.push(self.office.get_node().get_replica().get_directory().format_charger(charger));
                ChargerLifecycle::new(&mut self.office).retire_charger(charger, time)?;
                Retirements::new(&self.treasury).delete_notice(charger)?;
            }
        }
        self.load_retirements()?;
        ChargerLifecycle::new(&mut self.office).announce_retirements(time)?;
        Ok(names)
    }

    /// A notice without `last_sequence` is that of a charger that is gone.
    fn is_needed_validator(&mut self, charger: ChargerId, last_sequence: Option<u32>) -> bool {
        let planner = ValidatorPlanner::new(&mut self.office);
        match last_sequence {
            Some(_) => planner.must_delay_retirement(charger),
            None => planner.must_delay_destroyed_charger(charger),
        }
    }

    fn is_valley_cut_off(&self, &DueRetirement { charger, due_time, .. }: &DueRetirement) -> bool {
        self.office.get_node().is_active(charger)
            && due_time
                .is_some_and(|due_time| OutstandingReceipts::new(&self.office).is_valley_cut_off(charger, due_time))
    }

    fn awaits_receipts(&self, notice: &DueRetirement, time: i64) -> bool {
        let &DueRetirement { charger, due_time, cut_off_time, held_length: known_length, .. } = notice;
        due_time.is_some_and(|due_time| {
            let wait = ReceiptWait { due_time, cut_off_time, known_length };
            OutstandingReceipts::new(&self.office).awaits_receipts(charger, wait, time)
        })
    }

    /// Returns an alarm for each charger with undecided late sales, and for each retirement that waits without a limit.
    pub(crate) fn list_retirement_alarms(&mut self, time: i64) -> Result<Vec<Alarm>> {
        let mut alarms = Vec::new();
        for (name, sale_count) in LateSaleIndex::new(&self.treasury).count_open_sales()? {
            let message =
                format!("{sale_count} sales at the retired charger {name} are not booked; see `office late-sales`");
            alarms.push(Alarm { kind: AlarmKind::LateSales, subject: name, message });
        }
        let earliest_time = *NetworkReports::new(&self.treasury).bound_time(time)?.start();
        let notices = Retirements::new(&self.treasury).list_due_notices(earliest_time)?;
        let replica = self.office.get_node().get_replica();
        for notice in &notices {
            let Some(last_sequence) = notice.last_sequence else { continue };
            let name = replica.get_directory().format_charger(notice.charger);
            if self.has_later_activity(notice.charger, last_sequence, u32::MAX) {
                let message = format!(
                    "The retirement of {name} waits because its log has sales or transfers after entry {last_sequence}. Retire \
                     it again with its new `--last-entry`, or with `--destroyed`"
                );
                alarms.push(Alarm { kind: AlarmKind::RetirementDelayed, subject: name, message });
            } else if self.has_open_session(notice.charger) {
                let message = format!(
                    "The retirement of {name} waits because a session there has no close. Switch it on, and visit it with a \
                     phone. If it is gone, retire it with `--destroyed`, which bills that session in full"
                );
                alarms.push(Alarm { kind: AlarmKind::RetirementDelayed, subject: name, message });
            }
        }
        for notice in notices.iter().filter(|notice| self.is_valley_cut_off(notice)) {
            let name = self.office.get_node().get_replica().get_directory().format_charger(notice.charger);
            let message = format!(
                "The retirement of {name} waits for an update from its valley. If that is idle and not cut off, retire it \
                 again with `--grace-days 0`"
            );
            alarms.push(Alarm { kind: AlarmKind::RetirementDelayed, subject: name, message });
        }
        for (log, decision_time) in AbandonedLogs::new(&self.office).list_awaited_logs() {
            if earliest_time - decision_time > SUCCESSOR_TIMEOUT_S {
                let directory = self.office.get_node().get_replica().get_directory();
                let name = directory.format_charger(directory.find_current_log(log));
                let message = format!(
                    "The sales and the credit of an abandoned log wait, because the office lacks its last entries, or a final \
                     entry of its successor. Take a phone to {name} and back. If it is gone, retire it. If it cannot recover \
                     its log, or its validators are lost again, run `office abandon-log {name}` once more"
                );
                alarms.push(Alarm { kind: AlarmKind::RetirementDelayed, subject: name, message });
            }
        }
        for notice in &notices {
            if self.is_needed_validator(notice.charger, notice.last_sequence) {
                let name = self.office.get_node().get_replica().get_directory().format_charger(notice.charger);
                let message = format!(
                    "The retirement of {name} waits because sales cannot become final without its votes. Keep it running \
                     until the validators have changed; see `office validators status`"
                );
                alarms.push(Alarm { kind: AlarmKind::RetirementDelayed, subject: name, message });
            }
        }
        Ok(alarms)
    }

    /// Decides the late sale at `sequence`, or else all open ones of the charger, and returns them.
    pub fn decide_late_sales(
        &mut self,
        name: &str,
        sequence: Option<u32>,
        is_accepted: bool,
        time: i64,
    ) -> Result<Vec<LateSaleRow>> {
        let charger = self.get_charger(name)?;
        self.change_late_sales(time, |index| index.decide_sales(charger, sequence, is_accepted))
    }

    /// Runs `decide` on the current late sales, and books its decisions.
    pub(crate) fn change_late_sales(
        &mut self,
        time: i64,
        decide: impl FnOnce(LateSaleIndex) -> Result<Vec<LateSaleRow>>,
    ) -> Result<Vec<LateSaleRow>> {
        self.require_all_records()?;
        self.refresh(time)?;
        let sales = decide(LateSaleIndex::new(&self.treasury))?;
        self.refresh(time).map(|()| sales)
    }
}
