//! The office's records that change the validators of a valley's logs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_fba::{EchoRule, PlanId, QuorumSet};
use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::{ChargerId, Claim, Hash, RecordNumber, Statement};

/// New validators for the logs of one valley. Each log adopts them with a `SwitchPlan` operation.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ValidatorPlan {
    pub valley: String,
    /// Identifies the office's configured set for `valley`, which this plan replaces wherever an owner's set contains it.
    pub founding_set_hash: Hash,
    /// Whether the validators are all in and near `valley`. Otherwise every charger relays the authorizations.
    pub is_regional: bool,
    pub threshold: u32,
    pub validators: Vec<ChargerId>,
}

impl ValidatorPlan {
    /// The hash ignores the order in which a configuration file lists the members.
    pub fn hash_quorum_set(set: &QuorumSet) -> Hash {
        let inner_hashes = BTreeSet::from_iter(set.inner_sets.iter().map(Self::hash_quorum_set));
        blake3::hash(&encode(&(set.threshold, set.count_members(), BTreeSet::from_iter(&set.validators), inner_hashes)))
            .into()
    }

    pub fn build_quorum_set(&self) -> QuorumSet {
        QuorumSet::new_flat(self.threshold, self.validators.iter().copied())
    }

    /// Returns what `configured_set` becomes under this plan, or `None` if it does not contain the office's set.
    pub fn apply_to(&self, configured_set: &QuorumSet) -> Option<QuorumSet> {
        configured_set
            .replace_sets(&|set| Self::hash_quorum_set(set) == self.founding_set_hash, &self.build_quorum_set())
    }
}

/// Closes every plan that precedes `plan` in its valley. See [`Succession`](cowbridge_fba::Succession).
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PlanClosure {
    pub plan: RecordNumber,
    /// The `plan` of each earlier closure in the valley, for a party that lacks their records.
    pub earlier_ratifiers: Vec<RecordNumber>,
    /// The logs whose credit the office has replaced. Nothing of them is ratified without their seal.
    pub sealed_logs: Vec<ChargerId>,
}

/// How the office chooses validators.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct ValidatorPolicy {
    /// Whether it publishes plans by itself.
    pub is_automatic: bool,
    /// The whole valleys that each set is to tolerate.
    pub valley_tolerance: u8,
}

/// Of each field, the value with the highest record number stands. `None` keeps it, even if a lost record has set it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ValidatorPolicyChange {
    pub is_automatic: Option<bool>,
    pub valley_tolerance: Option<u8>,
}

impl From<ValidatorPolicy> for ValidatorPolicyChange {
    fn from(policy: ValidatorPolicy) -> Self {
        Self { is_automatic: Some(policy.is_automatic), valley_tolerance: Some(policy.valley_tolerance) }
    }
}

/// The plan records that one party holds. They arrive in any order.
#[derive(Clone, Debug, Default)]
pub struct ValidatorPlans {
    plans: BTreeMap<RecordNumber, ValidatorPlan>,
    /// The keys of `plans`, by valley.
    plan_numbers: BTreeMap<String, BTreeSet<RecordNumber>>,
    echo_rules: BTreeMap<RecordNumber, Arc<EchoRule>>,
    /// By valley.
    founding_rules: Arc<BTreeMap<String, Arc<EchoRule>>>,
    /// By the plan that closes the earlier ones. `None` for a closure of release 0.2.0.
    closures: BTreeMap<RecordNumber, Option<PlanClosure>>,
    /// The plans whose closures the party has once held.
    guarded_closures: BTreeSet<RecordNumber>,
    /// The heads of each sealed log. They are empty until its seal has arrived.
    seals: BTreeMap<ChargerId, Vec<Claim>>,
    /// The plans that enrolments name.
    first_plans: BTreeMap<ChargerId, RecordNumber>,
    /// Whether any other log needs a start, even under the founding set.
    are_first_plans_deferred: bool,
    founding_starts: BTreeSet<ChargerId>,
    published_starts: BTreeMap<ChargerId, RecordNumber>,
    annulled_valleys: BTreeSet<String>,
    last_announcement_request: Option<RecordNumber>,
    record_count: usize,
}

impl ValidatorPlans {
    pub(crate) fn insert_plan(&mut self, number: RecordNumber, plan: &ValidatorPlan) {
        let quorum_set = plan.build_quorum_set();
        if quorum_set.validate().is_ok() && Statement::check_quorum_set(&quorum_set).is_ok() {
            if let Some(replaced) = self.plans.insert(number, plan.clone()) {
                self.plan_numbers.entry(replaced.valley).or_default().remove(&number);
            }
            self.plan_numbers.entry(plan.valley.clone()).or_default().insert(number);
            self.record_count += 1;
        }
    }

    pub(crate) fn insert_echo_plan(&mut self, number: RecordNumber, plan: &ValidatorPlan, fault_count: u32) {
        if let Ok(rule) = EchoRule::new(plan.build_quorum_set(), fault_count) {
            self.echo_rules.insert(number, rule.into());
            self.insert_plan(number, plan);
        }
    }

    pub(crate) fn insert_founding_rule(&mut self, valley: &str, planned_set: QuorumSet) {
        if !self.founding_rules.contains_key(valley)
            && let Some(rule) = EchoRule::with_full_tolerance(&planned_set)
        {
            Arc::make_mut(&mut self.founding_rules).insert(valley.into(), rule.into());
        }
    }

    pub(crate) fn insert_version_2_closure(&mut self, plan: RecordNumber) {
        self.closures.entry(plan).or_default();
        self.record_count += 1;
    }

    pub(crate) fn insert_closure(&mut self, closure: &PlanClosure) {
        closure.sealed_logs.iter().for_each(|&log| self.insert_seal(log, &[]));
        self.closures.insert(closure.plan, Some(closure.clone()));
        self.record_count += 1;
    }

    pub(crate) fn insert_guarded_closure(&mut self, plan: RecordNumber) {
        self.guarded_closures.insert(plan);
    }

    pub(crate) fn insert_seal(&mut self, log: ChargerId, heads: &[Claim]) {
        self.seals.entry(log).or_default().extend(heads);
        self.record_count += 1;
    }

    pub(crate) fn set_first_plan(&mut self, charger: ChargerId, plan: Option<RecordNumber>) {
        self.first_plans.remove(&charger);
        self.first_plans.extend(plan.map(|plan| (charger, plan)));
    }

    pub(crate) fn defer_first_plans(&mut self) {
        self.are_first_plans_deferred = true;
    }

    pub(crate) fn insert_announcement_request(&mut self, number: RecordNumber) {
        self.last_announcement_request = self.last_announcement_request.max(Some(number));
    }

    pub(crate) fn insert_annulment(&mut self, valleys: &[String]) {
        self.annulled_valleys.extend(valleys.iter().cloned());
        self.record_count += 1;
    }

    /// A log has two starts only if the treasurer has vouched for something false. The lowest plan then stands, so that
    /// all parties end with the same terms.
    pub(crate) fn insert_start(&mut self, plan: PlanId, logs: &[ChargerId]) {
        for &log in logs {
            if let PlanId::Published(number) = plan {
                self.published_starts.entry(log).and_modify(|first| *first = number.min(*first)).or_insert(number);
            } else {
                self.founding_starts.insert(log);
            }
        }
        self.record_count += 1;
    }

    /// Rises with each plan, closure, seal, annulment or start.
    pub fn count_records(&self) -> usize {
        self.record_count
    }

    pub fn find_plan(&self, plan: PlanId) -> Option<&ValidatorPlan> {
        let PlanId::Published(number) = plan else { return None };
        self.plans.get(&number)
    }

    /// Lists the published plans of `valley` in ascending order.
    pub fn list_plans(&self, valley: &str) -> impl DoubleEndedIterator<Item = (RecordNumber, &ValidatorPlan)> {
        self.plan_numbers.get(valley).into_iter().flatten().map(|&number| (number, &self.plans[&number]))
    }

    /// Returns the plan of `valley` before which all are closed.
    pub fn find_first_open_plan(&self, valley: &str) -> PlanId {
        let mut numbers = self.list_plans(valley).map(|(number, _)| number);
        let closing_plan =
            numbers.rfind(|number| self.closures.contains_key(number) || self.guarded_closures.contains(number));
        closing_plan.map_or(PlanId::Founding, PlanId::Published)
    }

    /// Returns whether the party knows of the newest closure of `valley` only from its guard, and so not what it seals.
    pub fn lacks_closure_record(&self, valley: &str) -> bool {
        !self.guarded_closures.is_empty()
            && matches!(self.find_first_open_plan(valley), PlanId::Published(plan) if !self.closures.contains_key(&plan))
    }

    /// Returns the echo rule of the configured sets for `valley`.
    pub fn find_founding_rule(&self, valley: &str) -> Option<&Arc<EchoRule>> {
        self.founding_rules.get(valley)
    }

    pub fn find_echo_rule(&self, plan: RecordNumber) -> Option<&Arc<EchoRule>> {
        self.echo_rules.get(&plan)
    }

    /// Lists each plan that has closed the earlier ones of its valley, with that valley.
    pub fn list_closing_plans(&self) -> impl Iterator<Item = (&str, RecordNumber)> {
        self.closures.keys().filter_map(|&number| Some((&*self.plans.get(&number)?.valley, number)))
    }

    /// Returns the newest closure of `valley`, unless release 0.2.0 signed it.
    pub fn find_closure(&self, valley: &str) -> Option<&PlanClosure> {
        self.list_plans(valley).rev().find_map(|(number, _)| self.closures.get(&number))?.as_ref()
    }

    /// Returns the plans of `valley` that have closed earlier ones. Their own records may be missing.
    pub fn collect_ratifiers(&self, valley: &str) -> BTreeSet<RecordNumber> {
        let held =
            self.list_plans(valley).map(|(number, _)| number).filter(|number| self.closures.contains_key(number));
        held.chain(self.find_closure(valley).into_iter().flat_map(|closure| closure.earlier_ratifiers.clone()))
            .collect()
    }

    /// Returns the heads whose prefixes may be ratified, if `log` is sealed.
    pub fn find_seal(&self, log: ChargerId) -> Option<&[Claim]> {
        self.seals.get(&log).map(Vec::as_slice)
    }

    /// Returns the newest record that asks the chargers without a plan to announce themselves.
    pub fn find_announcement_request(&self) -> Option<RecordNumber> {
        self.last_announcement_request
    }

    /// Returns whether a log can wait for its first plan. Otherwise it begins under the founding set.
    pub fn are_first_plans_deferred(&self) -> bool {
        self.are_first_plans_deferred
    }

    pub fn is_annulled(&self, valley: &str) -> bool {
        self.annulled_valleys.contains(valley)
    }

    pub(crate) fn get_first_plan<'a>(&self, log: ChargerId, find_valley: impl Fn() -> Option<&'a str>) -> PlanId {
        let is_annulled =
            || !self.annulled_valleys.is_empty() && find_valley().is_some_and(|name| self.is_annulled(name));
        match (self.first_plans.get(&log), self.published_starts.get(&log)) {
            (Some(&number), _) => PlanId::Published(number),
            _ if self.founding_starts.contains(&log) && !is_annulled() => PlanId::Founding,
            (_, Some(&number)) => PlanId::Published(number),
            _ if self.are_first_plans_deferred || is_annulled() => PlanId::PENDING,
            _ => PlanId::Founding,
        }
    }

    /// Returns the plan that the enrolment of `log` names. Unlike the first plan, it depends on no other record.
    pub(crate) fn get_enrolled_plan(&self, log: ChargerId) -> PlanId {
        self.first_plans.get(&log).map_or(PlanId::Founding, |&number| PlanId::Published(number))
    }
}
