//! The validators of one valley's logs: the configured set, and each published plan that the owner follows.
//!
//! A statement always declares its signer's configured set. Each party derives from it the signer's set under a plan,
//! by the substitution that the signer itself makes.

use std::collections::BTreeSet;
use std::sync::Arc;

use cowbridge_fba::{EchoRule, PlanFederation, PlanId, QuorumPolicy, QuorumRule, QuorumSet, Succession};
use cowbridge_protocol::{ChargerId, Statement, ValidatorPlans, ValleyIndex};

use crate::Replica;

/// A plan that the owner follows.
struct FollowedPlan {
    plan: PlanId,
    rule: QuorumRule,
    echo_rule: Option<Arc<EchoRule>>,
    is_open: bool,
    is_ratifier: bool,
    /// Whether `rule` names this node.
    is_validator: bool,
    is_nearby: bool,
    /// Whether `rule` serves several valleys.
    is_shared: bool,
}

pub(crate) struct Validators {
    valley: ValleyIndex,
    /// In ascending order, starting with the configured set.
    followed_plans: Vec<FollowedPlan>,
    /// The followed plans that are open, or not before the plan that some log has yet to leave.
    succession: Succession,
    follows_oversized_sets: bool,
    has_refused_plan: bool,
    /// Whether some log has a switch entry to a refused plan that the followed validators have yet to finalize here.
    awaits_last_entries: bool,
}

impl Validators {
    pub(super) fn new(
        valley: ValleyIndex,
        policy: &QuorumPolicy,
        replica: &Replica,
        follows_oversized_sets: bool,
    ) -> Self {
        let followed_plans = list_followed_plans(valley, policy, replica);
        let succession = build_succession(followed_plans.iter(), replica, follows_oversized_sets);
        Self {
            valley,
            followed_plans,
            succession,
            follows_oversized_sets,
            has_refused_plan: false,
            awaits_last_entries: false,
        }
    }

    /// Takes in new records. [`Self::select_plans`] must follow.
    pub(super) fn update_records(&mut self, policy: &QuorumPolicy, replica: &Replica) {
        self.followed_plans = list_followed_plans(self.valley, policy, replica);
        let valley = &replica.get_directory().get_valleys().get_valley(self.valley).name;
        let newest_plan = replica.get_directory().get_plans().list_plans(valley).next_back();
        let is_refused =
            newest_plan.map(|(number, _)| PlanId::Published(number)) > self.followed_plans.last().map(|last| last.plan);
        if !std::mem::replace(&mut self.has_refused_plan, is_refused) && is_refused {
            tracing::warn!(valley, "the configuration refuses the office's plan; this valley's logs will stall here");
        }
    }

    /// Returns whether the owner does not follow the newest plan.
    pub fn has_refused_plan(&self) -> bool {
        self.has_refused_plan
    }

    /// Brings the succession up to date. Returns whether it was rebuilt, which discards all declared sets.
    pub(super) fn select_plans(&mut self, replica: &Replica) -> bool {
        let last_plan = self.followed_plans[self.followed_plans.len() - 1].plan;
        self.awaits_last_entries = self.has_refused_plan
            && self.list_logs_under(last_plan, replica).any(|log| replica.get_terms(log).get_last_plan() > last_plan);
        let logs = &replica.get_directory().get_valleys().get_valley(self.valley).logs;
        let oldest_plan = std::cell::LazyCell::new(|| {
            logs.iter()
                .filter(|&&log| !is_concluded(log, replica))
                .map(|&log| replica.get_confirmed_plan(log))
                .min()
                .unwrap_or(PlanId::PENDING)
        });
        let needed_plans =
            self.followed_plans.iter().filter(|followed| followed.is_open || followed.plan >= *oldest_plan);
        let old_plans = self.succession.list_plans().iter().map(|old| (old.plan, old.is_open, old.is_ratifier));
        let has_changed = !old_plans.eq(needed_plans.clone().map(|new| (new.plan, new.is_open, new.is_ratifier)));
        if has_changed {
            self.succession = build_succession(needed_plans, replica, self.follows_oversized_sets);
        }
        has_changed
    }

    /// Lists the logs for which the term of `plan` has not ended in a final switch entry.
    fn list_logs_under(&self, plan: PlanId, replica: &Replica) -> impl Iterator<Item = ChargerId> {
        let logs = replica.get_directory().get_valleys().get_valley(self.valley).logs.iter().copied();
        logs.filter(move |&log| is_under_plan(log, plan, replica))
    }

    /// Records the set in `statement`. Returns whether it is a change.
    pub(super) fn declare_quorum_set(
        &mut self,
        statement: &Statement,
        declared_set: &QuorumSet,
        plans: &ValidatorPlans,
    ) -> bool {
        declare_quorum_set(&mut self.succession, statement, declared_set, plans)
    }

    /// Under an open plan, a node awaits the signer's statement instead. Returns whether that is a change.
    pub(super) fn declare_checkpoint_signer(&mut self, plan: PlanId, signer: ChargerId) -> bool {
        self.succession.find_plan(plan).is_some_and(|it| !it.is_open)
            && self.succession.declare_checkpoint_signer(plan, signer)
    }

    /// Returns whether that is a change.
    pub(super) fn follow_oversized_sets(&mut self, follows_them: bool) -> bool {
        self.succession
            .list_federations_mut()
            .for_each(|(_, federation)| _ = federation.follow_oversized_sets(follows_them));
        std::mem::replace(&mut self.follows_oversized_sets, follows_them) != follows_them
    }

    pub fn get_succession(&self) -> &Succession {
        &self.succession
    }

    pub fn get_configured_set(&self) -> &QuorumSet {
        &self.followed_plans[0].rule.quorum_set
    }

    pub(super) fn collect_members(&self) -> BTreeSet<ChargerId> {
        self.succession.list_federations().flat_map(|federation| federation.get_members()).copied().collect()
    }

    /// Returns the nodes that the own sets of the counted plans name.
    pub fn collect_named_nodes(&self) -> BTreeSet<ChargerId> {
        self.succession.list_federations().flat_map(|federation| federation.get_own_set().collect_nodes()).collect()
    }

    /// Returns whether the authorizations travel only in the valley itself and in those of its validators.
    pub fn is_regional(&self) -> bool {
        !self.followed_plans.iter().any(|it| it.is_shared && self.succession.find_plan(it.plan).is_some())
    }

    fn find_last_validated_plan(&self) -> Option<&FollowedPlan> {
        self.followed_plans.iter().rfind(|followed| followed.is_validator)
    }

    pub(super) fn is_validator(&self) -> bool {
        self.find_last_validated_plan().is_some_and(|followed| self.succession.find_plan(followed.plan).is_some())
    }

    pub(super) fn has_been_validator(&self) -> bool {
        self.find_last_validated_plan().is_some()
    }

    /// Returns the last plan that names the node, if that one is closed.
    pub(super) fn find_last_closed_duty(&self) -> Option<PlanId> {
        self.find_last_validated_plan().filter(|followed| !followed.is_open).map(|followed| followed.plan)
    }

    /// Returns whether the node lies on the way from the valley's logs to validators that still vote on them.
    pub(super) fn is_nearby(&self, replica: &Replica) -> bool {
        let awaits_votes = |id| {
            let log = replica.get_log(id);
            !log.get_ballot().is_stopped() && log.get_held() > log.get_finalized()
        };
        let mut nearby_plans = self.followed_plans.iter().filter(|followed| followed.is_nearby);
        nearby_plans.any(|followed| followed.is_open || self.list_logs_under(followed.plan, replica).any(awaits_votes))
    }

    /// Returns whether to request the secondary statements of `member`. A validator that a plan names needs no request:
    /// it covers the valley once it holds the record.
    pub(super) fn needs_secondary_scope(&self, member: ChargerId, omits_valley: bool, plans: &ValidatorPlans) -> bool {
        // Otherwise one owner who refuses a plan would keep all former validators publishing on all valleys.
        if self.has_refused_plan {
            return self.awaits_last_entries;
        }
        let PlanFederation { plan, federation, .. } = self.succession.get_newest();
        let Some(plan) = plans.find_plan(*plan) else { return omits_valley };
        let may_omit_logs = omits_valley || self.succession.list_plans().iter().any(|plan| !plan.is_open);
        may_omit_logs && federation.is_member(member) && !plan.validators.contains(&member)
    }
}

/// Records the set in `statement` under each plan of `succession`. Returns whether it is a change.
pub(super) fn declare_quorum_set(
    succession: &mut Succession,
    statement: &Statement,
    declared_set: &QuorumSet,
    plans: &ValidatorPlans,
) -> bool {
    succession.list_federations_mut().fold(false, |has_changed, (plan, federation)| {
        let planned_set = plans.find_plan(plan).and_then(|plan| plan.apply_to(declared_set));
        // A signer of an earlier version knows no echo rule, and counts as silent under one.
        let follows_rule = statement.is_version_3 || federation.get_echo_rule().is_none();
        let quorum_set = planned_set.as_ref().unwrap_or(declared_set);
        (follows_rule && federation.declare_quorum_set(statement.signer, quorum_set)) | has_changed
    })
}

/// Returns whether a charger can drop the closed plans of a retired log, until a further entry arrives. The office
/// cannot: it replaces credit there on the word of those plans. The decision proofs of an abandoned log need them too.
fn is_concluded(id: ChargerId, replica: &Replica) -> bool {
    let (directory, log) = (replica.get_directory(), replica.get_log(id));
    replica.get_voter().is_some()
        && directory.is_retired(id)
        && !directory.is_abandoned(id)
        && !directory.is_contested(id)
        && [log.get_held(), log.get_ballot().get_backed()] == [log.get_confirmed(); 2]
}

pub(super) fn has_dropped_plan(id: ChargerId, succession: Option<&Succession>, replica: &Replica) -> bool {
    is_concluded(id, replica)
        && succession.is_some_and(|succession| replica.get_confirmed_plan(id) < succession.list_plans()[0].plan)
}

fn is_under_plan(log: ChargerId, plan: PlanId, replica: &Replica) -> bool {
    replica
        .get_terms(log)
        .list_terms()
        .any(|(other, range)| other == plan && range.end > replica.get_log(log).get_confirmed())
}

fn list_followed_plans(valley: ValleyIndex, policy: &QuorumPolicy, replica: &Replica) -> Vec<FollowedPlan> {
    let (valleys, plans) = (replica.get_directory().get_valleys(), replica.get_directory().get_plans());
    let (name, own_valley) =
        (&valleys.get_valley(valley).name, replica.get_voter().and_then(|id| valleys.find_valley(id)));
    let configured_rule = policy.get_rule(name);
    // The members of one set for several valleys are spread out, and what they vote on has to cross the valleys
    // between. Online phones put the office between any two valleys.
    let follow = |plan, rule: QuorumRule, echo_rule, is_shared: bool| {
        let nodes = rule.quorum_set.collect_nodes();
        let is_nearby = is_shared
            || replica.get_voter().is_none()
            || own_valley == Some(valley)
            || nodes.iter().any(|&id| valleys.find_valley(id) == own_valley);
        FollowedPlan {
            plan,
            rule,
            echo_rule,
            is_open: true,
            is_ratifier: false,
            is_validator: replica.get_voter().is_some_and(|id| nodes.contains(&id)),
            is_nearby,
            is_shared,
        }
    };
    let mut followed_plans = vec![follow(
        PlanId::Founding,
        configured_rule.clone(),
        plans.find_founding_rule(name).cloned(),
        !policy.valley_rules.contains_key(name),
    )];
    for (number, plan) in
        plans.list_plans(name).filter(|(_, plan)| policy.plan_consent.allows_plan(&plan.build_quorum_set()))
    {
        if let Some(quorum_set) = plan.apply_to(&configured_rule.quorum_set) {
            let rule = QuorumRule { quorum_set: quorum_set.into(), ..*configured_rule };
            followed_plans.push(follow(
                PlanId::Published(number),
                rule,
                plans.find_echo_rule(number).cloned(),
                !plan.is_regional,
            ));
        }
    }
    // An owner who follows no open plan keeps the last one that they did follow.
    let first_open_plan = plans.find_first_open_plan(name).min(followed_plans[followed_plans.len() - 1].plan);
    followed_plans.iter_mut().for_each(|followed| followed.is_open = followed.plan >= first_open_plan);
    // An entry needs the ratification of all of them, so a node that does not follow one can count none.
    let ratifiers = Vec::from_iter(plans.collect_ratifiers(name).into_iter().map(PlanId::Published));
    if ratifiers.iter().all(|&plan| followed_plans.iter().any(|followed| followed.plan == plan)) {
        followed_plans.iter_mut().for_each(|followed| followed.is_ratifier = ratifiers.contains(&followed.plan));
    }
    followed_plans
}

fn build_succession<'a>(
    plans: impl Iterator<Item = &'a FollowedPlan>,
    replica: &Replica,
    follows_oversized_sets: bool,
) -> Succession {
    let build_plan = |followed: &FollowedPlan| {
        let mut federation = followed.rule.build_plan_federation(replica.get_voter(), followed.echo_rule.clone());
        federation.follow_oversized_sets(follows_oversized_sets);
        PlanFederation { plan: followed.plan, is_open: followed.is_open, is_ratifier: followed.is_ratifier, federation }
    };
    Succession::new(plans.map(build_plan).collect())
}
