//! How far each valley's logs have come in a change of validators.

use cowbridge_fba::{PlanId, QuorumSet};
use cowbridge_protocol::ChargerId;

use super::Committee;
use crate::Replica;
use crate::evidence::EvidenceStore;
use crate::replica::LANE_COUNT;

#[derive(Clone, Debug)]
pub struct PlanStatus {
    pub valley: String,
    /// The newest plan that this node follows.
    pub plan: PlanId,
    /// This node's set under `plan`.
    pub quorum_set: QuorumSet,
    /// See [`Federation::build_stop_set`](cowbridge_fba::Federation::build_stop_set).
    pub stop_set: QuorumSet,
    pub has_echo_rule: bool,
    /// Whether the office has published a newer plan than `plan`.
    pub has_refused_plan: bool,
    pub has_earlier_open_plan: bool,
    /// The active logs whose switch to `plan` is not final here.
    pub unswitched_logs: Vec<ChargerId>,
    /// Whether a quorum of `plan` claims to have accepted all that is final here, so that no node needs the earlier
    /// validators to catch up.
    pub is_handed_over: bool,
}

impl PlanStatus {
    pub(crate) fn new(committee: &Committee, replica: &Replica, evidence: &EvidenceStore) -> Self {
        let (index, succession) = (committee.get_valley(), committee.get_succession());
        let (valley, plan) = (replica.get_directory().get_valleys().get_valley(index), succession.get_newest().plan);
        let (federation, quorum_set) = (committee.get_federation(), committee.get_federation().get_own_set());
        // A log that has switched needs only its switch entry accepted: a busy log's last entries never are.
        let get_handover_length = |log| {
            replica.get_final_length(log).min(
                replica.get_terms(log).list_terms().find(|term| term.0 == plan).map_or(u32::MAX, |term| term.1.start),
            )
        };
        let has_heard_quorum = federation.find_quorum_lengths(|_| [1]) == [1];
        let is_handed_over = has_heard_quorum
            && valley.logs.chunks(LANE_COUNT).enumerate().all(|(batch, logs)| {
                logs.iter().zip(committee.find_claimed_quorum_lengths(federation, batch, replica)).all(
                    |(&log, length)| length >= get_handover_length(log) || replica.get_directory().is_abandoned(log),
                )
            });
        let has_earlier_open_plan = succession.list_plans().iter().any(|other| other.is_open && other.plan < plan);
        let is_unswitched = |&log: &ChargerId| evidence.is_active(log, replica) && replica.get_final_plan(log) < plan;
        Self {
            valley: valley.name.clone(),
            plan,
            quorum_set: quorum_set.clone(),
            stop_set: federation.build_stop_set(),
            has_echo_rule: federation.get_echo_rule().is_some(),
            has_refused_plan: committee.get_validators().has_refused_plan(),
            has_earlier_open_plan,
            unswitched_logs: valley.logs.iter().copied().filter(is_unswitched).collect(),
            is_handed_over,
        }
    }
}
