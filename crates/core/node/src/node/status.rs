//! What a technician or the treasurer needs to know about a node.

use cowbridge_ledger::{Dependency, Rejection};
use cowbridge_protocol::{ChargerId, Scope, VotePhase};
use serde::Serialize;

use crate::replica::{Lanes, Log, combine_lanes};
use crate::{Node, Statistics, Unavailable, ValleyState};

#[derive(Clone, Debug, Serialize)]
pub struct LogStatus {
    pub state: ValleyState,
    pub held: u32,
    /// The held entries that are only on disk.
    pub archived: u32,
    /// Backed on sight.
    pub voted: u32,
    pub accepted: u32,
    pub finalized: u32,
    /// The final entries whose citations have arrived. 0 unless the log is applied.
    pub applied: u32,
    /// Entries that a blocking set has accepted and that this node lacks.
    pub missing_count: u32,
    pub is_stopped: bool,
    pub is_recovering: bool,
    /// The time of the last checked or decoded entry, by its origin's clock.
    pub last_entry_time: Option<i64>,
    /// Why the next entry is not applied.
    pub rejection: Option<String>,
}

/// A member of this node's possible quorums.
#[derive(Clone, Debug, Serialize)]
pub struct MemberStatus {
    pub charger: ChargerId,
    /// When its latest statement was signed, by its own clock.
    pub statement_time: Option<i64>,
    /// Entries that are held here and not final, and that the member is not known to have accepted.
    pub unaccepted_entry_count: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    /// Why the own log cannot be extended.
    pub unavailable: Option<Unavailable>,
    /// Whether some charger's quorums can contain this one, so that it publishes statements.
    pub is_voter: bool,
    /// The logs on which it cannot sign its votes, because the voted entries are unavailable.
    pub withheld_logs: Vec<ChargerId>,
    pub held_entry_count: u64,
    pub final_entry_count: u64,
    /// See [`LogStatus::applied`].
    pub applied_entry_count: u64,
    /// The final entries of applied logs that wait for something that they cite.
    pub waiting_entry_count: u64,
    /// If this stays above 0, the node gets fewer windows than the updates need.
    pub missing_entry_count: u32,
    pub recovering_log_count: usize,
    pub record_count: u32,
    pub convicted: Vec<ChargerId>,
    /// Those that hold up finality most come first.
    pub members: Vec<MemberStatus>,
    pub data_bytes: u64,
    pub statistics: Statistics,
}

impl Node {
    fn convert_minute(&self, minute: u32) -> i64 {
        self.replica.get_directory().get_roster().start_time + 60 * i64::from(minute)
    }

    pub fn get_log_status(&self, id: ChargerId) -> Option<LogStatus> {
        let log = self.replica.list_logs().get(id.to_index())?;
        let prefix = log.get_content().get_prefix();
        Some(LogStatus {
            state: self.replica.get_log_state(id),
            held: log.get_held(),
            archived: log.get_archived_length(),
            voted: log.get_length(VotePhase::Echoed),
            accepted: log.get_accepted(),
            finalized: log.get_finalized(),
            applied: log.get_applied(),
            missing_count: log.count_missing_entries(),
            is_stopped: log.get_ballot().is_stopped(),
            is_recovering: log.is_recovering(),
            last_entry_time: (prefix.get_length() > 0).then(|| self.convert_minute(prefix.get_minute())),
            rejection: log.get_rejection().as_ref().map(ToString::to_string),
        })
    }

    /// Returns the number of active logs whose next entry has an operation of a later release.
    pub fn count_unreadable_logs(&self) -> usize {
        let logs = ChargerId::enumerate(self.replica.list_logs()).filter(|&(id, _)| self.is_active(id));
        logs.filter(|(_, log)| log.get_rejection() == Some(&Rejection::Pending(Dependency::Release))).count()
    }

    pub fn get_status(&self) -> NodeStatus {
        let logs = self.replica.list_logs();
        let mut members = std::collections::BTreeMap::new();
        for committee in self.consensus.list_committees() {
            let valley = committee.get_valley();
            let batches = Vec::from_iter((0..self.replica.count_batches(valley)).map(|batch| {
                let held = self
                    .replica
                    .collect_lanes(valley, batch, |log| if log.get_ballot().is_stopped() { 0 } else { log.get_held() });
                (held, self.replica.collect_lanes(valley, batch, Log::get_finalized))
            }));
            for (charger, latest) in committee.list_members() {
                let status = members.entry(charger).or_insert(MemberStatus {
                    charger,
                    statement_time: None,
                    unaccepted_entry_count: 0,
                });
                status.statement_time =
                    status.statement_time.max(latest.map(|statement| self.convert_minute(statement.counter)));
                for (batch, (held, finalized)) in batches.iter().enumerate() {
                    let accepted = committee.get_backed_lengths(charger, VotePhase::Accepted, batch, &Lanes::default());
                    let counts =
                        combine_lanes(held, &combine_lanes(finalized, &accepted, u32::max), u32::saturating_sub);
                    status.unaccepted_entry_count += counts.into_iter().map(u64::from).sum::<u64>();
                }
            }
        }
        let mut members = Vec::from_iter(members.into_values());
        members.sort_by_key(|member| std::cmp::Reverse(member.unaccepted_entry_count));
        NodeStatus {
            unavailable: self.get_own_state().err(),
            is_voter: self.consensus.is_publishing(Scope::Primary, &self.replica, &self.store),
            withheld_logs: self.consensus.list_withheld_logs(),
            held_entry_count: logs.iter().map(|log| u64::from(log.get_held())).sum(),
            final_entry_count: logs.iter().map(|log| u64::from(log.get_finalized())).sum(),
            applied_entry_count: logs.iter().map(|log| u64::from(log.get_applied())).sum(),
            waiting_entry_count: logs.iter().map(|log| u64::from(log.get_finalized() - log.get_processed())).sum(),
            missing_entry_count: self.replica.count_lag_entries(),
            recovering_log_count: logs.iter().filter(|log| log.is_recovering()).count(),
            record_count: self.replica.get_held_records().iter().map(|run| (run.end - run.start) as u32).sum(),
            convicted: self.evidence.get_convictions().keys().copied().collect(),
            members,
            data_bytes: self.store.measure_data_bytes(&self.replica),
            statistics: self.get_statistics(),
        }
    }
}
