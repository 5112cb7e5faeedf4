//! Draws the actions of one seed. They do not depend on the state of the run, so any of them can be removed.

use cowbridge_node::SNAPSHOT_INTERVAL_ROUNDS;
use cowbridge_protocol::ChargerId;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The chargers that run, by valley. Chargers 0 to 3 are the founding validators of every valley.
pub const VALLEYS: [&[ChargerId]; 4] = [
    &[ChargerId(0), ChargerId(1), ChargerId(2)],
    &[ChargerId(3), ChargerId(4), ChargerId(5)],
    &[ChargerId(6), ChargerId(7), ChargerId(8), ChargerId(9)],
    &[ChargerId(10)],
];
pub const CHARGER_COUNT: u32 = 11;
/// Most actions concern this valley, so that they interact.
pub const BUSY_VALLEY: usize = 1;
/// An origin in the busy valley, and a validator of any plan that names it.
pub const TAMPERED: ChargerId = ChargerId(3);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Party {
    Office,
    /// An index into the machines, which for a founding charger is its identifier.
    Charger(ChargerId),
}

#[derive(Clone, Debug)]
pub enum Action {
    /// A phone with an empty cache visits `route` that many times, and is never seen again.
    Gossip {
        route: Vec<Party>,
        tour_count: usize,
    },
    /// A phone passes on the log of `origin`, and none of its statements.
    CarryEntries {
        origin: ChargerId,
        destination: ChargerId,
    },
    Sell {
        charger: ChargerId,
        requested_wh: u32,
    },
    Transfer {
        source: ChargerId,
        destination: ChargerId,
    },
    /// Appends entries up to the next block boundary.
    FillBlock(ChargerId),
    CutPower(ChargerId),
    BackUpData(ChargerId),
    /// Restarts with the last backup of the data directory, or with an empty one.
    LoseData(ChargerId),
    /// Replaces the tampered charger's idle twin by a copy of the running one.
    CopyTwin,
    /// Runs the idle twin instead. It signs an entry, and its statements retract the other's votes.
    SwapTwins,
    /// A quorum of the founding validators lies to a charger that has seen their plan closed.
    ForgeClosedQuorum(ChargerId),
    PublishPlan {
        valley: usize,
        validators: Vec<ChargerId>,
    },
    ForceClosure,
    Retire(ChargerId),
    /// Abandons the current logs of `chargers`, while `lost_validators` are reported destroyed. They are only cut off,
    /// and return.
    Abandon {
        chargers: Vec<ChargerId>,
        lost_validators: Vec<ChargerId>,
    },
    /// The new charger signs an entry, which a phone takes to `neighbor`.
    Enroll {
        valley: usize,
        neighbor: ChargerId,
    },
    BackUpOffice,
    RestoreOffice,
    /// The treasurer stops waiting for lost records.
    ResumeOffice,
    /// Installs a charger of the roster. Until then it takes part in nothing.
    IssueKey(ChargerId),
    /// Lets the chargers prune all that the office holds.
    SignWatermark,
    /// Advances the time by that many rounds of checkpoints.
    PassRounds(u32),
}

impl Action {
    /// Lists the chargers without which the action is skipped.
    pub fn list_required_chargers(&self) -> Vec<ChargerId> {
        match *self {
            Self::CarryEntries { origin: source, destination } | Self::Transfer { source, destination } => {
                vec![source, destination]
            }
            Self::Sell { charger, .. }
            | Self::FillBlock(charger)
            | Self::BackUpData(charger)
            | Self::ForgeClosedQuorum(charger) => vec![charger],
            Self::CopyTwin | Self::SwapTwins => vec![TAMPERED],
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Script {
    /// Whether authorizations travel only near a valley's validators from the start.
    pub is_regional: bool,
    /// Whether the office begins with all keys, and no log with a plan.
    pub is_rollout: bool,
    /// Whether each charger applies only the valleys that it must.
    pub follows_valleys: bool,
    /// The chargers that prune what they may, and start from any snapshot that they can.
    pub small_disk_chargers: Vec<ChargerId>,
    pub actions: Vec<Action>,
    /// The office and every honest founding charger, and perhaps the tampered one.
    pub drain_route: Vec<Party>,
}

struct Generator {
    rng: ChaCha8Rng,
    actions: Vec<Action>,
    /// Those of the most recent plan.
    validators: Vec<ChargerId>,
    /// Whether no closure has followed that plan.
    has_pending_plan: bool,
    /// That a charger loses its data just after it has signed an entry or a vote, when it has the most to lose.
    data_loss_probability: f64,
    /// The chargers in the order of their installation, of which `issued_count` are installed.
    issue_order: Vec<ChargerId>,
    issued_count: usize,
}

type DrawEvent = fn(&mut Generator);

/// Each kind of event with its greatest weight.
const EVENTS: [(DrawEvent, u32); 12] = [
    (Generator::draw_partition, 6),
    (Generator::draw_trip, 2),
    (Generator::draw_single_exchange, 4),
    (Generator::draw_sale, 6),
    (Generator::draw_transfers, 6),
    (Generator::draw_full_blocks, 1),
    (Generator::draw_disk_fault, 5),
    (Generator::draw_equivocation, 3),
    (Generator::draw_plan, 3),
    (Generator::draw_closure, 5),
    (Generator::draw_retirement, 2),
    (Generator::draw_office_change, 3),
];

/// The further events while chargers are being installed.
const ROLLOUT_EVENTS: [(DrawEvent, u32); 4] = [
    (Generator::draw_installations, 8),
    (Generator::draw_isolated_plan, 20),
    (Generator::draw_isolated_founders, 12),
    (Generator::draw_restore, 12),
];

const ABANDONMENT_EVENTS: [(DrawEvent, u32); 4] = [
    (Generator::draw_abandonment, 6),
    (Generator::draw_lost_quorum, 6),
    (Generator::draw_lost_set, 6),
    (Generator::draw_second_office, 3),
];

const AGING_EVENTS: [(DrawEvent, u32); 4] = [
    (Generator::draw_snapshot_interval, 2),
    (Generator::draw_closure, 4),
    (Generator::draw_disk_fault, 4),
    (Generator::draw_abandonment, 2),
];

/// Selects the events that a script has beyond [`EVENTS`].
#[derive(Clone, Copy, PartialEq)]
pub enum Theme {
    Operation,
    Rollout,
    Abandonment,
    Aging,
}

/// Each seed omits some kinds of event and weights the others anew, so that no kind always masks another.
pub fn draw_script(seed: u64, theme: Theme) -> Script {
    let (mut rng, is_rollout) = (ChaCha8Rng::seed_from_u64(seed), theme == Theme::Rollout);
    let events = EVENTS.map(|(draw, weight)| (draw, rng.random_range(1..=weight) * u32::from(rng.random_bool(0.65))));
    let further_events = match theme {
        Theme::Operation => &[][..],
        Theme::Rollout => &ROLLOUT_EVENTS,
        Theme::Abandonment => &ABANDONMENT_EVENTS,
        Theme::Aging => &AGING_EVENTS,
    };
    let events = [&events[..], further_events].concat();
    let data_loss_probability = *[0.0, 0.5, 1.0].choose(&mut rng).unwrap();
    let mut generator = Generator {
        rng,
        actions: Vec::new(),
        validators: ChargerId::range(0..4).collect(),
        has_pending_plan: false,
        data_loss_probability,
        issue_order: ChargerId::range(0..CHARGER_COUNT).collect(),
        issued_count: 0,
    };
    if is_rollout {
        generator.draw_pilot();
    }
    if generator.rng.random() {
        generator.draw_full_blocks();
    }
    let event_count = generator.rng.random_range(4..16);
    for index in 0..event_count {
        if theme == Theme::Aging && index == event_count / 3 {
            generator.draw_snapshot_interval();
        }
        if let Ok((draw_event, _)) = events.choose_weighted(&mut generator.rng, |event| event.1) {
            draw_event(&mut generator);
        }
    }
    let Generator { mut rng, actions, .. } = generator;
    let chargers = ChargerId::range(0..CHARGER_COUNT).filter(|&charger| charger != TAMPERED || rng.random());
    let mut drain_route = Vec::from_iter(chargers.map(Party::Charger).chain([Party::Office]));
    drain_route.shuffle(&mut rng);
    let (is_regional, follows_valleys) = (rng.random_bool(0.7), seed % 2 == 1);
    let small_disk_chargers =
        ChargerId::range(0..CHARGER_COUNT).filter(|_| theme == Theme::Aging && rng.random_bool(0.7)).collect();
    Script { is_regional, is_rollout, follows_valleys, small_disk_chargers, actions, drain_route }
}

impl Generator {
    fn draw_valley(&mut self) -> usize {
        if self.rng.random_bool(0.85) { BUSY_VALLEY } else { self.rng.random_range(0..VALLEYS.len()) }
    }

    fn draw_origin(&mut self) -> ChargerId {
        *VALLEYS[self.draw_valley()].choose(&mut self.rng).unwrap()
    }

    fn draw_charger(&mut self) -> ChargerId {
        ChargerId(self.rng.random_range(0..CHARGER_COUNT))
    }

    fn push_trip(&mut self, chargers: &[ChargerId]) {
        self.actions
            .push(Action::Gossip { route: chargers.iter().copied().map(Party::Charger).collect(), tour_count: 1 });
    }

    /// Lets `chargers` exchange updates among themselves, mostly until they have nothing more to tell.
    fn push_partition(&mut self, chargers: impl IntoIterator<Item = ChargerId>, has_office: bool) {
        let mut route =
            Vec::from_iter(chargers.into_iter().map(Party::Charger).chain(has_office.then_some(Party::Office)));
        route.shuffle(&mut self.rng);
        self.actions.push(Action::Gossip { route, tour_count: self.rng.random_range(2..=8).min(4) });
    }

    /// Updates of `source` reach none, some or all of the chargers, and none of theirs returns.
    fn draw_broadcast(&mut self, source: Party) {
        let probability = *[0.0, 0.3, 1.0, 1.0].choose(&mut self.rng).unwrap();
        for charger in ChargerId::range(0..CHARGER_COUNT).filter(|_| self.rng.random_bool(probability)) {
            self.actions.push(Action::Gossip { route: vec![source, Party::Charger(charger)], tour_count: 1 });
        }
    }

    /// Cuts the busy valley off, together with its founding or its newest validators.
    fn draw_isolated_valley(&mut self) {
        let validators = if self.rng.random_bool(0.7) { VALLEYS[0] } else { &self.validators };
        self.push_partition([validators, VALLEYS[BUSY_VALLEY]].concat(), false);
    }

    fn draw_partition(&mut self) {
        if self.rng.random() {
            return self.draw_isolated_valley();
        }
        let mut chargers = Vec::new();
        for valley in VALLEYS {
            let probability = if self.rng.random_bool(0.6) { 0.9 } else { 0.1 };
            chargers.extend(valley.iter().filter(|_| self.rng.random_bool(probability)));
        }
        let has_office = self.rng.random_bool(0.3);
        self.push_partition(chargers, has_office);
    }

    fn draw_trip(&mut self) {
        let chargers = [self.draw_origin(), self.draw_charger(), self.draw_charger()];
        self.push_trip(&chargers);
    }

    /// The validators vote without hearing each other, and one charger hears them all.
    fn draw_single_exchange(&mut self) {
        let origin = if self.rng.random() { TAMPERED } else { self.draw_origin() };
        let (observer, validators) = (self.draw_charger(), self.validators.clone());
        self.actions.push(Action::Sell { charger: origin, requested_wh: 500 });
        for destination in validators {
            self.actions.push(Action::CarryEntries { origin, destination });
            self.push_trip(&[destination, observer]);
        }
        if origin == TAMPERED && self.rng.random_bool(0.7) {
            self.actions.push(Action::SwapTwins);
            self.push_trip(&[TAMPERED, observer]);
        }
        if self.rng.random_bool(self.data_loss_probability) {
            let validator = *self.validators.choose(&mut self.rng).unwrap();
            self.push_data_loss(validator, origin);
        }
    }

    fn draw_sale(&mut self) {
        let (charger, next_charger) = (self.draw_origin(), self.draw_charger());
        self.actions.push(Action::Sell { charger, requested_wh: 500 });
        self.push_trip(&[charger, next_charger]);
        if self.rng.random_bool(self.data_loss_probability) {
            self.push_data_loss(charger, next_charger);
        }
    }

    /// A destination cites a transfer when it sells that credit.
    fn draw_transfers(&mut self) {
        let mut pairs = vec![(self.draw_origin(), self.draw_origin()), (self.draw_origin(), self.draw_origin())];
        pairs.extend(self.rng.random::<bool>().then_some((pairs[0].1, pairs[0].0)));
        pairs.retain(|(source, destination)| source != destination);
        self.actions.extend(pairs.iter().map(|&(source, destination)| Action::Transfer { source, destination }));
        if self.rng.random_bool(0.7) {
            let validators = if self.rng.random() { VALLEYS[0] } else { &self.validators };
            self.push_partition([validators, VALLEYS[BUSY_VALLEY]].concat(), false);
        }
        self.actions.extend(pairs.iter().map(|&(_, charger)| Action::Sell { charger, requested_wh: 60_000 }));
    }

    fn draw_full_blocks(&mut self) {
        self.actions.extend(VALLEYS[BUSY_VALLEY].iter().copied().map(Action::FillBlock));
        self.push_partition(ChargerId::range(0..CHARGER_COUNT), false);
    }

    /// Five weeks with backups pass, after which the valleys certify snapshots. A snapshot covers no record that has
    /// arrived since a validator's start.
    fn draw_snapshot_interval(&mut self) {
        let chargers = ChargerId::range(0..CHARGER_COUNT);
        let route = Vec::from_iter(chargers.clone().map(Party::Charger).chain([Party::Office]));
        self.actions.extend(chargers.clone().flat_map(|charger| [charger; 3]).map(Action::FillBlock));
        self.actions.push(Action::Gossip { route: route.clone(), tour_count: 4 });
        self.actions.extend([
            Action::SignWatermark,
            Action::BackUpOffice,
            Action::PassRounds(SNAPSHOT_INTERVAL_ROUNDS),
        ]);
        self.actions.extend(chargers.map(Action::CutPower));
        for _ in 0..9 {
            let (filler, route) = (Action::FillBlock(self.draw_origin()), route.clone());
            self.actions.extend([filler, Action::PassRounds(1), Action::Gossip { route, tour_count: 2 }]);
        }
    }

    /// The first visitor of `charger` comes from `source`, and decides what it recovers from.
    fn push_data_loss(&mut self, charger: ChargerId, source: ChargerId) {
        self.actions.extend([Action::LoseData(charger), Action::ForgeClosedQuorum(charger)]);
        self.push_trip(&[source, charger]);
        self.actions.push(Action::ForgeClosedQuorum(charger));
    }

    fn draw_disk_fault(&mut self) {
        let (charger, source) = (self.draw_charger(), self.draw_charger());
        match self.rng.random_range(0..4) {
            0 => self.actions.push(Action::CutPower(charger)),
            1 => self
                .actions
                .extend(ChargerId::range(0..CHARGER_COUNT).filter(|_| self.rng.random()).map(Action::BackUpData)),
            _ => self.push_data_loss(charger, source),
        }
    }

    fn draw_equivocation(&mut self) {
        self.actions.push(if self.rng.random_bool(0.3) { Action::CopyTwin } else { Action::SwapTwins });
        let victim = if self.rng.random() { Party::Office } else { Party::Charger(self.draw_charger()) };
        self.actions.push(Action::Gossip { route: vec![Party::Charger(TAMPERED), victim], tour_count: 1 });
    }

    fn draw_plan(&mut self) {
        let candidates = Vec::from_iter(ChargerId::range(
            if self.rng.random_bool(0.6) { VALLEYS[2][0].0 } else { 0 }..CHARGER_COUNT,
        ));
        self.validators = candidates.choose_multiple(&mut self.rng, 4).copied().collect();
        let valley = self.draw_valley();
        self.actions.push(Action::PublishPlan { valley, validators: self.validators.clone() });
        self.has_pending_plan = true;
        self.draw_broadcast(Party::Office);
    }

    /// The office closes a plan only after it has heard the new validators.
    fn draw_closure(&mut self) {
        if !self.has_pending_plan {
            self.draw_plan();
        }
        if self.rng.random() {
            self.draw_isolated_valley();
        }
        self.has_pending_plan = false;
        self.push_partition(self.validators.clone(), true);
        self.actions.extend(self.rng.random_bool(0.8).then_some(Action::ForceClosure));
        self.draw_broadcast(Party::Office);
    }

    fn draw_retirement(&mut self) {
        let charger = self.draw_origin();
        self.actions.push(Action::Retire(charger));
    }

    fn push_abandonment(&mut self, lost_validators: &[ChargerId]) -> Action {
        let chargers = if self.rng.random() { VALLEYS[BUSY_VALLEY].into() } else { vec![self.draw_origin()] };
        self.actions.push(Action::Abandon { chargers, lost_validators: lost_validators.into() });
        self.actions.last().unwrap().clone()
    }

    /// The chargers may go on selling before they hear of it, and lose their data just after their move.
    fn draw_abandonment(&mut self) {
        self.draw_sale();
        self.push_abandonment(&[]);
        self.draw_broadcast(Party::Office);
        self.draw_sale();
        self.push_partition(ChargerId::range(0..CHARGER_COUNT), true);
    }

    /// The founding validators decide one twin's branch among themselves. The others reissue the credit by the other's.
    fn draw_lost_quorum(&mut self) {
        self.validators = VALLEYS[2].into();
        self.actions.push(Action::PublishPlan { valley: BUSY_VALLEY, validators: self.validators.clone() });
        self.draw_transfers();
        self.actions.push(Action::CopyTwin);
        self.push_abandonment(&VALLEYS[0][..2]);
        let route = Vec::from_iter(ChargerId::range(2..CHARGER_COUNT).map(Party::Charger).chain([Party::Office]));
        self.actions.push(Action::Gossip { route, tour_count: self.rng.random_range(2..=7) });
        self.draw_sale();
        if self.rng.random() {
            self.actions.extend([Action::SwapTwins, Action::Sell { charger: TAMPERED, requested_wh: 60_000 }]);
            self.push_partition([0, 1, TAMPERED.0].map(ChargerId), false);
        }
    }

    /// The newest validators lose their quorum, so the decision plans others. The old quorum decides the idle twin's
    /// branch meanwhile, and may return before the office's seal reaches anybody.
    fn draw_lost_set(&mut self) {
        let chargers = Vec::from_iter(ChargerId::range(0..CHARGER_COUNT));
        self.actions.extend(chargers.iter().map(|&charger| Action::Sell { charger, requested_wh: 500 }));
        self.push_partition(chargers.clone(), true);
        let lost_count = self.rng.random_range(2..=3);
        let honest_validators = self.validators.iter().copied().filter(|&charger| charger != TAMPERED);
        let lost_validators = Vec::from_iter(honest_validators.take(lost_count));
        self.actions.extend([Action::CopyTwin, Action::Sell { charger: TAMPERED, requested_wh: 60_000 }]);
        self.push_partition([&lost_validators[..], &[TAMPERED]].concat(), false);
        self.actions.extend(self.rng.random_bool(0.8).then_some(Action::SwapTwins));
        self.push_abandonment(&lost_validators);
        let survivors = chargers.iter().copied().filter(|charger| !lost_validators.contains(charger));
        let route = Vec::from_iter(survivors.map(Party::Charger).chain([Party::Office]));
        self.actions.push(Action::Gossip { route, tour_count: self.rng.random_range(2..=7) });
        self.draw_sale();
        if self.rng.random_bool(0.7) {
            self.push_partition(chargers, false);
        }
    }

    /// The first copy's decision reaches a few chargers, and the second copy takes it again, under another plan.
    fn draw_second_office(&mut self) {
        self.actions.push(Action::BackUpOffice);
        let (abandonment, witness) = (self.push_abandonment(&[]), self.draw_charger());
        self.actions.push(Action::Gossip { route: vec![Party::Office, Party::Charger(witness)], tour_count: 2 });
        self.draw_restore();
        self.draw_plan();
        for _ in 0..2 {
            self.actions.extend([Action::ResumeOffice, abandonment.clone()]);
            self.push_partition(ChargerId::range(0..CHARGER_COUNT).filter(|&charger| charger != witness), true);
        }
    }

    /// Either the honest founding validators or the tampered one come last, and mostly after the first plan.
    fn draw_pilot(&mut self) {
        let is_tampered_late = self.rng.random_bool(0.4);
        self.issue_order.shuffle(&mut self.rng);
        self.issue_order.sort_by_key(|&charger| match charger {
            TAMPERED => 2 * u8::from(is_tampered_late),
            charger if charger < TAMPERED => 2 * u8::from(!is_tampered_late),
            _ => 1,
        });
        (0..4).for_each(|_| self.draw_installations());
        self.actions.extend(self.rng.random_bool(0.7).then_some(Action::BackUpOffice));
        if self.rng.random_bool(0.8) {
            self.draw_isolated_plan();
        }
        if is_tampered_late {
            (0..4).for_each(|_| self.draw_installations());
            self.draw_isolated_validators();
        } else if self.rng.random() {
            self.draw_restore();
        }
    }

    fn draw_installations(&mut self) {
        let end = self.issue_order.len().min(self.issued_count + self.rng.random_range(1..=4));
        self.actions.extend(self.issue_order[self.issued_count..end].iter().copied().map(Action::IssueKey));
        self.issued_count = end;
    }

    /// The plan shares as few honest validators with the previous one as it can.
    fn draw_isolated_plan(&mut self) {
        let issued = self.issue_order[..self.issued_count].iter().copied();
        let (former, mut candidates): (Vec<_>, Vec<_>) =
            issued.filter(|&charger| charger != TAMPERED).partition(|charger| self.validators.contains(charger));
        candidates.shuffle(&mut self.rng);
        let validators = Vec::from_iter([TAMPERED].into_iter().chain(candidates).chain(former).take(4));
        if validators.len() == 4 {
            self.validators = validators.clone();
            self.actions.push(Action::PublishPlan { valley: BUSY_VALLEY, validators });
            self.has_pending_plan = true;
            self.draw_isolated_validators();
        }
    }

    /// The other twin shows its branch to the newest validators, which hear of nobody else but the office.
    fn draw_isolated_validators(&mut self) {
        self.actions.push(Action::SwapTwins);
        self.push_partition(self.validators.clone(), true);
    }

    /// The founding validators get the other twin's entries, and none of its records.
    fn draw_isolated_founders(&mut self) {
        self.actions.push(Action::SwapTwins);
        self.actions.extend(
            ChargerId::range(0..TAMPERED.0).map(|destination| Action::CarryEntries { origin: TAMPERED, destination }),
        );
        self.push_partition(ChargerId::range(0..TAMPERED.0), false);
    }

    fn draw_restore(&mut self) {
        self.actions.extend([Action::RestoreOffice, Action::ResumeOffice]);
    }

    fn draw_office_change(&mut self) {
        match self.rng.random_range(0..4) {
            0 => self.actions.push(Action::BackUpOffice),
            1 => {}
            _ => self.actions.push(Action::RestoreOffice),
        }
        self.actions.push(Action::ResumeOffice);
        let enrollment = Action::Enroll { valley: self.draw_valley(), neighbor: self.draw_charger() };
        self.actions.extend(self.rng.random::<bool>().then_some(enrollment));
    }
}
