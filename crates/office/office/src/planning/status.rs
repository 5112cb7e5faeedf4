//! One status per charger, from which every decision about validators follows. See
//! `journal/decisions/validators/validator-status.md`.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{ChargerId, LedgerFormat, OutageCause, Scope, SoftwareVersion};

use super::roads::Roads;
use crate::{ChargerActivity, Destinations, FinalityMonitor, Fleet, MonitoredPlan, Office, PendingLogs};

/// Validators of earlier releases sign nothing while they have no entry to back.
const FIRST_IDLE_SIGNING_VERSION: SoftwareVersion = SoftwareVersion([0, 4, 0]);

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Service {
    Active,
    /// It has a retirement notice, or is a successor whose replacement was withdrawn.
    Retiring,
    /// It has a notice, and somebody has seen it destroyed.
    Destroyed,
    /// Retired or convicted. A retired charger votes until a key change excludes it.
    Stopped,
}

/// Why a charger cannot vote even if it runs.
#[derive(Clone, Copy, Eq, PartialEq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub(crate) enum Disqualification {
    Stolen,
    Convicted,
    /// By a change of the ledger key.
    #[strum(to_string = "retired")]
    Excluded,
    #[strum(to_string = "not installed")]
    Unissued,
    /// Its release cannot read the active format.
    #[strum(to_string = "outdated release")]
    Outdated,
}

/// What records, evidence, notices and reports say about a charger.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub service: Service,
    pub disqualification: Option<Disqualification>,
    pub signs_while_idle: bool,
    /// Somebody has seen it destroyed. That outlasts the abandonment of its log, which stops it.
    pub is_destroyed: bool,
    /// Release 0.1.0 puts no report into its entries. Later ones omit it only from an entry that selects a key.
    is_unreported: bool,
}

impl Standing {
    /// `charger` is any of its logs.
    pub fn new(office: &Office, charger: ChargerId) -> Self {
        let (node, replica) = (&office.node, office.node.get_replica());
        let voter = replica.get_directory().get_voter(charger);
        let id = replica.get_directory().find_current_log(voter);
        let (directory, report) = (replica.get_directory(), Fleet::new(office).find_charger_report(id).map(|it| it.0));
        let is_destroyed = office.books.destroyed_chargers.contains(&id);
        let service = match id {
            _ if !node.is_active(id) => Service::Stopped,
            _ if is_destroyed => Service::Destroyed,
            _ if !Destinations::new(office).can_hold_credit(id) => Service::Retiring,
            _ => Service::Active,
        };
        let disqualification = match id {
            _ if office.registry.is_stolen(id) => Some(Disqualification::Stolen),
            _ if node.find_conviction(id).is_some() => Some(Disqualification::Convicted),
            _ if directory.get_key_changes().is_excluded(voter) => Some(Disqualification::Excluded),
            _ if PendingLogs::new(office).is_unissued(id) => Some(Disqualification::Unissued),
            _ => report.filter(|it| it.format < directory.get_active_format()).map(|_| Disqualification::Outdated),
        };
        Self {
            service,
            disqualification,
            is_destroyed,
            signs_while_idle: report.is_none_or(|report| report.software_version >= FIRST_IDLE_SIGNING_VERSION),
            is_unreported: report.is_none()
                && directory.get_active_format() > LedgerFormat::BASE
                && replica.get_checked_state(id).is_some_and(|state| state.get_length() > 0)
                && replica.get_selected_key(id).is_none(),
        }
    }

    pub fn can_vote(self) -> bool {
        self.disqualification.is_none()
    }

    /// Returns whether it can vote, and is neither retired nor about to be.
    pub fn is_eligible(self) -> bool {
        self.service == Service::Active && self.can_vote()
    }
}

/// When its signatures have reached the office. The limits are the charger's own [`cowbridge_node::Timeouts`].
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Signatures {
    Current,
    /// It has signed nothing yet, or other chargers' signatures have arrived for a timeout without one of its own.
    Overdue,
    /// They have done so for the longer period of a silence.
    Missing,
}

/// Whether a validator takes part in the voting of one valley.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Presence {
    Confirmed,
    /// Its signatures are overdue, and nothing else speaks against it.
    Unconfirmed,
    /// Its signatures are overdue, and it is silent in another valley.
    SilentElsewhere,
    /// Its votes are missing, and a closed road explains that.
    CutOff,
    Silent,
}

#[derive(Clone, Copy)]
pub(crate) struct ValidatorStatus {
    pub standing: Standing,
    pub signatures: Signatures,
    pub activity: Option<ChargerActivity>,
    /// It is silent in some valley, or a plan has dropped it for that and it has yet to be readmitted.
    pub is_lagging: bool,
    /// It is on the side of a declared road that the office no longer hears.
    pub is_behind_closed_road: bool,
    is_valley_reachable: bool,
    /// The office hears only one valley, and not that of this charger.
    is_beyond_isolation: bool,
}

impl ValidatorStatus {
    pub fn is_running(self) -> bool {
        self.signatures == Signatures::Current && !self.has_failed()
    }

    pub fn has_failed(self) -> bool {
        self.is_lagging || self.standing.service == Service::Stopped
    }

    /// Returns whether it is known not to vote any more.
    pub fn is_gone(self) -> bool {
        !self.standing.can_vote()
            || self.standing.is_destroyed
            || self.standing.service == Service::Stopped && self.signatures == Signatures::Missing
    }

    /// Returns whether its signatures are missing, and its release does not explain that.
    pub fn is_absent(self) -> bool {
        self.signatures == Signatures::Missing
            && (self.standing.signs_while_idle || self.standing.service == Service::Stopped)
    }
}

/// Remembers silent validators after a plan has dropped them. One that still sells would otherwise be chosen again.
#[derive(Default)]
pub(super) struct Readmissions {
    /// By charger and valley. It counts as lagging until a signature of it arrives after this time.
    times: BTreeMap<(ChargerId, String), i64>,
}

impl Readmissions {
    pub fn update_times(&mut self, monitor: &FinalityMonitor, valleys: &[&MonitoredPlan]) {
        let activities = monitor.get_charger_activities();
        self.times.retain(|(id, valley), &mut time| {
            let is_member = |it: &&MonitoredPlan| it.valley == *valley && it.quorum_set.collect_nodes().contains(id);
            !valleys.iter().any(is_member) && activities.get(id).is_some_and(|it| it.signature_time <= time)
        });
        for valley in valleys {
            for (&id, activity) in valley.silent_validators.iter().filter_map(|id| activities.get_key_value(id)) {
                let is_selling = activity.overdue_time.is_none();
                let exclusion_s = if is_selling { monitor.get_typical_timeouts().get_plan_life_s() } else { 0 };
                self.times.insert((id, valley.valley.clone()), activity.signature_time + exclusion_s);
            }
        }
    }
}

pub(crate) struct ValidatorStatuses<'a> {
    office: &'a Office,
    statuses: BTreeMap<ChargerId, ValidatorStatus>,
    /// The one valley that the office still hears, if it has lost two or more others. One closed road is then likelier
    /// than a failure of all those chargers.
    pub only_heard_valley: Option<&'a str>,
    /// The declared roads of which the office hears only one side, each with the valleys on the other.
    pub closed_roads: Vec<(String, BTreeSet<&'a str>)>,
}

impl<'a> ValidatorStatuses<'a> {
    /// Only silence in `valleys` makes a charger lag.
    pub fn new<'b>(office: &'a Office, valleys: impl IntoIterator<Item = &'b MonitoredPlan>) -> Self {
        let directory = office.node.get_replica().get_directory();
        let started = valleys.into_iter().filter(|it| !PendingLogs::new(office).is_awaiting_first_plan(it));
        let silent = started.flat_map(|valley| valley.silent_validators.iter().copied());
        let lagging = BTreeSet::from_iter(silent.chain(office.planning.readmissions.times.keys().map(|key| key.0)));
        let signatures = SignatureClassifier::new(office);
        let mut statuses = BTreeMap::new();
        for (id, _) in directory.list_chargers().filter(|&(id, _)| !directory.is_successor_log(id)) {
            let standing = Standing::new(office, id);
            let status = ValidatorStatus {
                standing,
                signatures: signatures.classify_charger(id),
                activity: office.monitor.get_charger_activities().get(&id).copied(),
                is_lagging: lagging.contains(&id) && standing.service != Service::Stopped,
                is_behind_closed_road: false,
                is_valley_reachable: false,
                is_beyond_isolation: false,
            };
            statuses.insert(id, status);
        }
        let mut table = Self { office, statuses, only_heard_valley: None, closed_roads: Vec::new() };
        table.assess_valleys();
        table
    }

    fn assess_valleys(&mut self) {
        let directory = self.office.node.get_replica().get_directory();
        let mut chargers_by_valley = BTreeMap::<&str, Vec<_>>::new();
        let voters = directory.list_chargers().filter(|(id, _)| self.statuses.contains_key(id));
        voters.for_each(|(id, info)| chargers_by_valley.entry(&info.valley).or_default().push(id));
        let count_signers = |(&valley, chargers): (&&'a str, &Vec<ChargerId>)| {
            let signers = chargers.iter().map(|&id| self.get_status(id)).filter(|status| {
                status.standing.service != Service::Stopped && status.activity.is_some_and(|it| it.has_signed())
            });
            let current_count = signers.clone().filter(|status| status.signatures == Signatures::Current).count();
            Some((valley, (current_count, signers.count()))).filter(|(_, counts)| counts.1 > 0)
        };
        let signer_counts = BTreeMap::from_iter(chargers_by_valley.iter().filter_map(count_signers));
        let heard = Vec::from_iter(signer_counts.iter().filter(|(_, counts)| counts.0 > 0));
        self.only_heard_valley = (heard.len() == 1 && signer_counts.len() > 2).then(|| *heard[0].0);
        self.closed_roads = Roads::new(self.office).find_unheard_sides(&signer_counts);
        for (valley, chargers) in chargers_by_valley {
            let is_reachable = self.is_valley_reachable(&chargers);
            let is_behind_closed_road = self.closed_roads.iter().any(|(_, valleys)| valleys.contains(valley));
            for id in chargers {
                self.statuses.entry(id).and_modify(|status| {
                    (status.is_valley_reachable, status.is_behind_closed_road) = (is_reachable, is_behind_closed_road);
                    status.is_beyond_isolation = self.only_heard_valley.is_some_and(|heard| heard != valley);
                });
            }
        }
    }

    /// A valley without an active charger may never be heard again, so it counts as reachable.
    ///
    /// A log that waits for its first plan gives validators nothing to back. It counts only if no other charger is to
    /// remain in the valley.
    fn is_valley_reachable(&self, chargers: &[ChargerId]) -> bool {
        let is_pending = |id| PendingLogs::new(self.office).is_pending(id);
        let statuses = chargers.iter().map(|&id| (is_pending(id), self.get_status(id)));
        let counts_pending_logs = !statuses.clone().any(|(is_pending, it)| !is_pending && it.standing.is_eligible());
        statuses
            .clone()
            .any(|(is_pending, it)| it.signatures == Signatures::Current && (counts_pending_logs || !is_pending))
            || statuses.clone().all(|(_, it)| it.standing.service == Service::Stopped)
    }

    /// `id` is any log of the charger. A plan can name a charger whose enrolment a restored office lacks.
    pub fn get_status(&self, id: ChargerId) -> ValidatorStatus {
        let id = self.office.node.get_replica().get_directory().get_voter(id);
        self.statuses.get(&id).copied().unwrap_or_else(|| ValidatorStatus {
            standing: Standing::new(self.office, id),
            signatures: Signatures::Overdue,
            activity: None,
            is_lagging: false,
            is_behind_closed_road: false,
            is_valley_reachable: false,
            is_beyond_isolation: false,
        })
    }

    /// No validator lags in a valley without new entries, so a retiring or retired one is judged by its signatures too.
    /// One that lags only in other valleys, as after a closure, still serves this one.
    pub fn get_presence(&self, id: ChargerId, valley: &MonitoredPlan) -> Presence {
        let (status, absent) = (self.get_status(id), &valley.absent_validators);
        let is_blocked = || !valley.quorum_set.is_satisfied_by(&|id| !absent.silent.contains(&id));
        if absent.silent.contains(&id) {
            let is_cut_off = status.is_behind_closed_road || status.is_beyond_isolation && is_blocked();
            if is_cut_off { Presence::CutOff } else { Presence::Silent }
        } else if status.standing.service != Service::Active && status.is_absent() && status.is_valley_reachable {
            Presence::Silent
        } else if status.signatures == Signatures::Current && !absent.unconfirmed.contains(&id) {
            Presence::Confirmed
        } else if status.is_lagging && !status.is_behind_closed_road {
            Presence::SilentElsewhere
        } else {
            Presence::Unconfirmed
        }
    }

    /// Returns whether the set of `valley` must do without `id` until somebody repairs it.
    pub fn is_lost(&self, id: ChargerId, valley: &MonitoredPlan) -> bool {
        matches!(self.get_presence(id, valley), Presence::Silent | Presence::SilentElsewhere)
    }

    /// Returns whether `id` is active, and known to vote in `valley`.
    pub fn is_voting(&self, id: ChargerId, valley: &MonitoredPlan) -> bool {
        self.get_presence(id, valley) == Presence::Confirmed && self.get_status(id).standing.service != Service::Stopped
    }

    pub fn collect_running_chargers(&self) -> BTreeSet<ChargerId> {
        self.statuses.iter().filter(|(_, status)| status.is_running()).map(|(&id, _)| id).collect()
    }

    /// Returns the chargers that a new plan may name.
    pub fn collect_candidates(&self) -> BTreeSet<ChargerId> {
        let is_candidate =
            |it: &ValidatorStatus| it.is_running() && it.standing.is_eligible() && !it.standing.is_unreported;
        let candidates = self.statuses.iter().filter(|(_, status)| is_candidate(status));
        candidates.map(|(&id, _)| id).filter(|&id| !self.expects_long_outage(id)).collect()
    }

    /// Returns whether a declared outage would make `id` silent before a later plan could take effect.
    fn expects_long_outage(&self, id: ChargerId) -> bool {
        let (node, timeouts) = (&self.office.node, self.office.monitor.get_typical_timeouts());
        let Some(time) = self.office.monitor.get_last_contact_time() else { return false };
        node.get_replica().get_directory().get_outages().list_outages(id).iter().any(|outage| {
            outage.cause == OutageCause::Declared
                && outage.start_time < time + timeouts.get_settling_s()
                && !outage.has_ended(outage.start_time.max(time) + timeouts.get_silence_s())
        })
    }
}

struct SignatureClassifier<'a> {
    office: &'a Office,
    last_signature_time: Option<i64>,
    /// A validator that has never signed has owed a signature since its first plan, or else since the founding.
    first_plan_times: BTreeMap<ChargerId, i64>,
}

impl<'a> SignatureClassifier<'a> {
    fn new(office: &'a Office) -> Self {
        let (activities, directory) =
            (office.monitor.get_charger_activities(), office.node.get_replica().get_directory());
        let (valleys, mut first_plan_times) = (directory.get_valleys().list_valleys(), BTreeMap::new());
        for (number, plan) in valleys.flat_map(|(_, valley)| directory.get_plans().list_plans(&valley.name)) {
            let Some(&time) = office.registry.public_record_times.get(&number) else { continue };
            for &id in plan.validators.iter().filter(|id| !activities.contains_key(id)) {
                first_plan_times.entry(id).and_modify(|first| *first = time.min(*first)).or_insert(time);
            }
        }
        Self { office, last_signature_time: activities.values().map(|it| it.signature_time).max(), first_plan_times }
    }

    fn classify_charger(&self, id: ChargerId) -> Signatures {
        let (node, timeouts) = (&self.office.node, self.office.get_timeouts(id));
        let overdue_time = match self.office.monitor.get_charger_activities().get(&id) {
            Some(activity) => activity.overdue_time,
            // A first signature has no row until the next commit. One that may be old has an overdue row from the
            // start.
            None if has_signed(self.office, id) => None,
            None => {
                let start_time = node.get_replica().get_directory().get_roster().start_time;
                Some(self.first_plan_times.get(&id).unwrap_or(&start_time) + timeouts.signature_s)
            }
        };
        match overdue_time {
            None => Signatures::Current,
            Some(time) if self.last_signature_time >= Some(time + timeouts.get_delivery_s()) => Signatures::Missing,
            Some(_) => Signatures::Overdue,
        }
    }
}

/// Returns whether the office has held an entry or a statement of `charger`.
pub(crate) fn has_signed(office: &Office, charger: ChargerId) -> bool {
    office.node.get_replica().get_held_length(charger) > 0
        || office.node.get_statements().get_statement(charger, Scope::Primary).is_some()
        || office.monitor.get_charger_activities().get(&charger).is_some_and(ChargerActivity::has_signed)
}
