//! What the office knows of abandoned logs. See `journal/decisions/agreement/successor-logs.md`.
//!
//! The last claims of their validators are lost, so the *terminal head* takes their role: the head that the successor's
//! first entry cites. Once that entry is final, an honest charger has sold nothing beyond that head, and never will.
//!
//! The office seals the log at that head before it books or reissues anything by it. Its node then finalizes no other
//! branch. If it will reissue nothing by that head, it *waives* it instead, so that validators can ratify other entries.

use std::collections::HashMap;

use cowbridge_protocol::{ChargerId, Claim, DriverId, LedgerFormat};

use crate::books::Outflow;
use crate::stopped_log::StoppedLog;
use crate::{CreditPositions, IndexReservations, Office, RecordStatus};

/// How far the charger of an abandoned log has come.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum LogEnding {
    /// It may still be selling in that log, because the decision has not reached it, or its last entries there are
    /// still on their way to the office, or the office has yet to seal them.
    Awaited,
    /// The office holds the log up to this terminal entry, and has sealed it.
    Terminal(Claim),
    /// It is out of service or convicted, has signed no terminal entry, or its last entries are lost.
    Unknown,
}

#[derive(Clone, Copy)]
pub struct AbandonedLogs<'a> {
    office: &'a Office,
}

impl<'a> AbandonedLogs<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns `None` unless `log` is abandoned.
    pub fn find_ending(self, log: ChargerId) -> Option<LogEnding> {
        match self.assess_ending(log)? {
            LogEnding::Terminal(_) if !StoppedLog::is_sealed(self.office, log) => Some(LogEnding::Awaited),
            ending => Some(ending),
        }
    }

    /// Lists the logs that await only their seal, each with its terminal head.
    pub(crate) fn list_unsealed_logs(self) -> Vec<(ChargerId, Claim)> {
        let logs = self.office.node.get_replica().get_directory().list_abandoned_logs();
        let find_head = |log| match self.assess_ending(log)? {
            LogEnding::Terminal(head) => Some((log, head)),
            _ => None,
        };
        logs.filter(|&log| !StoppedLog::is_sealed(self.office, log)).filter_map(find_head).collect()
    }

    /// Lists the logs whose cited head may keep validators from ratifying, although no credit is reissued by it.
    pub(crate) fn list_waivable_logs(self) -> Vec<ChargerId> {
        let (node, replica) = (&self.office.node, self.office.node.get_replica());
        let directory = replica.get_directory();
        let is_obstructed = |log| {
            let head = directory.find_successor_log(log).and_then(|successor| replica.find_cited_head(successor));
            head.is_some_and(|head| {
                if node.find_conviction(log).is_none() && replica.get_held_length(log) < head.length {
                    return true;
                }
                // Another copy of the office may have reissued the credit before it learned of the fork.
                let number = directory.find_succession(log).map(|record| record.value.number);
                (node.find_conviction(log).is_some() || !self.holds_head(log, head))
                    && (number.is_some_and(|number| RecordStatus::new(self.office).is_sole_signer_since(number))
                        || IndexReservations::new(self.office).is_original_office())
            })
        };
        let logs = directory.list_abandoned_logs().filter(|&log| {
            !directory.is_terminal_head_waived(log)
                && !StoppedLog::is_sealed(self.office, log)
                && self.assess_ending(log) == Some(LogEnding::Unknown)
                && is_obstructed(log)
        });
        if directory.can_write_format(LedgerFormat::VERSION_5) { logs.collect() } else { Vec::new() }
    }

    /// Returns whether the office holds `log` up to a terminal head, and its seal allows no other branch. No other
    /// entries can then take those sequence numbers in the books, even if the charger has forked.
    pub(crate) fn is_sealed_at_terminal_head(self, log: ChargerId) -> bool {
        let seal = self.office.node.get_replica().get_directory().get_plans().find_seal(log);
        let heads = seal.unwrap_or_default();
        self.find_terminal_head(log).is_some_and(|head| heads.contains(&head))
            && heads.iter().all(|&head| self.holds_head(log, head))
    }

    /// Like [`Self::find_ending`], whether or not `log` is sealed.
    fn assess_ending(self, log: ChargerId) -> Option<LogEnding> {
        let (node, replica) = (&self.office.node, self.office.node.get_replica());
        replica.get_directory().is_abandoned(log).then(|| match self.find_cited_head(log) {
            _ if node.find_conviction(log).is_some() || replica.get_directory().is_contested(log) => LogEnding::Unknown,
            _ if replica.get_directory().is_terminal_head_waived(log) && !self.is_sealed_at_terminal_head(log) => {
                LogEnding::Unknown
            }
            Some(head) if self.holds_terminal_head(log, head) => LogEnding::Terminal(head),
            Some(head) if replica.get_held_length(log) < head.length && self.has_running_successor(log) => {
                LogEnding::Awaited
            }
            None if node.is_charger_active(log) => LogEnding::Awaited,
            _ => LogEnding::Unknown,
        })
    }

    /// The treasurer ends the wait for the last entries of `log` by abandoning or retiring its successor.
    fn has_running_successor(self, log: ChargerId) -> bool {
        let successor = self.office.node.get_replica().get_directory().find_successor_log(log);
        successor.is_some_and(|successor| self.office.node.is_active(successor))
    }

    /// Unlike [`Self::find_ending`], the result stays after a conviction.
    pub(crate) fn find_terminal_head(self, log: ChargerId) -> Option<Claim> {
        let is_abandoned = self.office.node.get_replica().get_directory().is_abandoned(log);
        is_abandoned.then(|| self.find_cited_head(log))?.filter(|&head| self.holds_terminal_head(log, head))
    }

    fn holds_terminal_head(self, log: ChargerId, head: Claim) -> bool {
        self.holds_head(log, head) && self.office.node.get_replica().is_terminal_entry(log, head.length)
    }

    fn holds_head(self, log: ChargerId, head: Claim) -> bool {
        self.office.node.get_replica().get_hash(log, head.length) == Some(head.hash)
    }

    /// Returns the head of `log` that a final entry cites, directly or through successors that were abandoned in turn.
    fn find_cited_head(self, log: ChargerId) -> Option<Claim> {
        let (replica, directory) = (self.office.node.get_replica(), self.office.node.get_replica().get_directory());
        let successors = directory.list_charger_logs(log).skip(1);
        let mut logs =
            Vec::from_iter(successors.filter(|&id| !directory.is_contested(id) && replica.get_final_length(id) > 0));
        let mut visited_logs = logs.clone();
        while let Some(successor) = logs.pop() {
            let Some((predecessor, head)) =
                directory.find_predecessor_log(successor).zip(replica.find_cited_head(successor))
            else {
                continue;
            };
            if predecessor == log {
                return Some(head);
            }
            if head.length > 0 && self.holds_head(predecessor, head) && !visited_logs.contains(&predecessor) {
                visited_logs.push(predecessor);
                logs.push(predecessor);
            }
        }
        None
    }

    /// Returns what has left the accounts that the entries between the final prefix and the terminal `head` concern, or
    /// `None` unless those entries are valid. The books must have caught up.
    ///
    /// The replay continues past a record or a transfer that the office lacks. That credit is in none of its positions.
    pub(crate) fn sum_outflows(self, log: ChargerId, head: Claim) -> Option<HashMap<DriverId, Outflow>> {
        let (state, mut outflows) = (self.office.books.states[log].clone().into_partial(), HashMap::new());
        let mut length = state.get_length();
        self.office.node.replay_claim(&state, head, |entry| {
            length = entry.sequence + 1;
            for posting in entry.postings.iter().filter(|it| self.office.registry.members.contains_key(&it.driver)) {
                let get_final_outflow = || CreditPositions::new(self.office).get_position(posting.driver, log).outflow;
                outflows.entry(posting.driver).or_insert_with(get_final_outflow).apply(&posting.kind);
            }
        });
        (length == head.length).then_some(outflows)
    }

    /// Lists the logs whose ending is [`LogEnding::Awaited`], each with the estimated time of the decision.
    pub fn list_awaited_logs(self) -> Vec<(ChargerId, i64)> {
        let directory = self.office.node.get_replica().get_directory();
        let find_time = |log| {
            let time = self.office.registry.public_record_times.get(&directory.find_succession(log)?.value.number);
            Some((log, time.copied().unwrap_or(directory.get_roster().start_time)))
        };
        let logs = directory.list_abandoned_logs().filter(|&log| self.find_ending(log) == Some(LogEnding::Awaited));
        logs.filter_map(find_time).collect()
    }
}
