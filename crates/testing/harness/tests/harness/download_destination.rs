//! What a short download omits or defers for the valley that the phone names, and when a phone names one.

use std::ops::Range;
use std::sync::LazyLock;

use cowbridge_fba::{QuorumRule, QuorumSet};
use cowbridge_harness::{
    Branch, Cooperative, Founding, ScriptedCharger, ScriptedPhone, UniformDraft, run_prepared_contact,
};
use cowbridge_phone::{Phone, PhoneContact, PlugIn};
use cowbridge_protocol::{ChargerId, ChargerInfo, Claim, DriverId, SegmentWriter};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, LogPosition, LogSet, Message, Refusal, Summary};

/// Valleys of five chargers, with their longitudes. Valleys 0 and 1 validate valley 0, and valley 2 all the others.
const LONGITUDES: [f32; 15] = [9.0, 9.1, 9.15, 9.2, 9.3, 9.4, 9.5, 9.6, 9.7, 8.9, 8.8, 8.7, 8.6, 8.5, 8.4];
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
    let describe_charger = |id: ChargerId| ChargerInfo {
        valley: format!("valley-{}", id.0 / 5),
        position: Some((47.0, LONGITUDES[id.to_index() / 5])),
        daily_sessions: 100.0,
        ..Founding::describe_charger(id)
    };
    Founding::from_chargers(ChargerId::range(0..DISTANT_LOGS.end).map(describe_charger).collect())
});
/// They fill the downloads.
const DISTANT_LOGS: Range<u32> = 15..75;
const SOURCE: ChargerId = ChargerId(0);
const LOG: ChargerId = ChargerId(4);
/// Validators of `LOG`, in valleys 0 and 1.
const LOCAL_VALIDATOR: ChargerId = ChargerId(1);
const REMOTE_VALIDATOR: ChargerId = ChargerId(6);
/// In valley 2.
const NON_VALIDATOR: ChargerId = ChargerId(11);
/// It is not enrolled, so its phone stays anonymous.
const ANONYMOUS_DRIVER: DriverId = DriverId(99);
const ENTRY_COUNT: u32 = 30;
const SHORT_WINDOW_BYTES: u32 = 12_000;

fn build_quorum_set() -> QuorumSet {
    QuorumSet::new_flat(7, ChargerId::range(0..10))
}

struct Scenario {
    cooperative: Cooperative,
    /// Indexed by log.
    branches: Vec<Branch>,
}

impl Scenario {
    fn new() -> Self {
        let mut cooperative = Cooperative::new(&FOUNDING);
        for charger in [SOURCE, LOCAL_VALIDATOR, REMOTE_VALIDATOR] {
            let machine = &mut cooperative.machines[charger];
            for valley in 0..LONGITUDES.len() {
                let set =
                    if valley == 0 { build_quorum_set() } else { QuorumSet::new_flat(4, ChargerId::range(10..15)) };
                machine.policy.valley_rules.insert(format!("valley-{valley}"), QuorumRule::new(set));
            }
            machine.restart(0);
        }
        cooperative.run_relay_contact(SOURCE);
        let branches = ChargerId::range(0..DISTANT_LOGS.end).map(|log| Branch::new(&FOUNDING, log)).collect();
        Self { cooperative, branches }
    }

    /// Advances the clock by 6 h, and gives `SOURCE` the `messages` and then a summary with `destination`.
    fn upload_messages(&mut self, mut messages: Vec<Message>, destination: Option<ChargerId>, window_bytes: u32) {
        self.cooperative.time += 6 * 3_600;
        let charger = &mut self.cooperative.machines[SOURCE].charger;
        let mut phone = ScriptedPhone::connect(&FOUNDING, charger, window_bytes, self.cooperative.time).unwrap();
        phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
        messages
            .push(Message::Summary(Summary { destination, ..Summary::default() }.encode(Some(&Summary::default()))));
        phone.exchange(charger, &messages).unwrap();
        phone.disconnect(charger);
    }

    /// Gives `SOURCE` another [`ENTRY_COUNT`] entries of each of `logs`. Only those of `LOG` have authorizations.
    fn deliver_logs(&mut self, logs: Range<u32>) {
        let extend_branch = |log: ChargerId| {
            (0..ENTRY_COUNT).for_each(|_| self.branches[log].append_payment(DriverId(1), 100, DriverId(1)));
            let authorized_start = if log == LOG { 0 } else { u32::MAX };
            let blocks = Vec::from_iter(self.branches[log].list_blocks().map(|it| it.narrow(0, authorized_start)));
            Message::Segments(SegmentWriter::encode_all(&blocks))
        };
        let messages = ChargerId::range(logs).map(extend_branch).collect();
        self.upload_messages(messages, None, DEFAULT_WINDOW_BYTES);
    }

    /// Gives `SOURCE` statements in which `signers` claim to have echoed `length` entries of the logs of valley 0, on a
    /// branch that does not exist.
    fn deliver_claims(&mut self, signers: Range<u32>, length: u32) {
        let (quorum_set, claims) = (&build_quorum_set(), &[[Some(Claim { length, hash: [1; 32] })]; 5]);
        let sign_claims = |signer| {
            let draft = UniformDraft { signer, counter: 1, quorum_set, claims, explicit_logs: &[] };
            Message::Statement(FOUNDING.sign_statement(&draft).as_bytes().to_vec())
        };
        self.upload_messages(ChargerId::range(signers).map(sign_claims).collect(), None, DEFAULT_WINDOW_BYTES);
    }

    fn visit_charger(&mut self, phone: &mut Phone, id: ChargerId, window_bytes: u32, prepare: fn(&mut PhoneContact)) {
        let plug_in = PlugIn { window_bytes, ..self.cooperative.plan_plug_in(0) };
        let exchange =
            run_prepared_contact(phone, &mut self.cooperative.machines[id].charger, plug_in, usize::MAX, prepare);
        assert!(exchange.outcome.is_synced, "charger={id}: {exchange:?}");
    }

    /// Authenticates at `SOURCE`, takes a short download, and brings it to `charger`.
    fn carry_download(&mut self, phone: &mut Phone, charger: ChargerId) {
        self.visit_charger(phone, SOURCE, SHORT_WINDOW_BYTES, PhoneContact::request_report);
        self.visit_charger(phone, charger, DEFAULT_WINDOW_BYTES, |_| ());
    }

    /// Returns the first entry of `log` whose authorizations `charger` holds, or the log's length.
    fn get_authorized_start(&self, charger: ChargerId, log: ChargerId) -> u32 {
        let replica = self.cooperative.machines[charger].get_node().get_replica();
        replica.read_segment(log, 0).expect("the entries travel in any case").get_authorized_start()
    }
}

/// Returns the phone of a driver who has visited `SOURCE` 30 times, and `other` `visit_count` times in between.
fn create_commuter_phone(driver: DriverId, other: ChargerId, visit_count: i64) -> Phone {
    let mut phone = FOUNDING.create_phone(driver, &MemoryDisk::new());
    let list_visits =
        |day| (day >= 30 - visit_count).then_some((0, other, 1_000)).into_iter().chain([(0, SOURCE, 1_000)]);
    phone.learn_history((0..30).flat_map(list_visits)).unwrap();
    phone
}

fn create_phone(destination: ChargerId) -> Phone {
    create_commuter_phone(DriverId(0), destination, 30)
}

/// Returns a scenario in which `SOURCE` has more than a short download holds, and `signers` have claimed `length`.
fn prepare_full_download(signers: Range<u32>, length: u32) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.deliver_logs(DISTANT_LOGS);
    scenario.deliver_claims(signers, length);
    scenario.cooperative.time += 12 * 3_600;
    scenario.deliver_logs(LOG.0..LOG.0 + 1);
    scenario
}

#[test]
fn short_download_has_only_the_authorizations_that_the_destination_may_lack() {
    for (destination, signers, expected_start) in [
        (NON_VALIDATOR, 0..0, ENTRY_COUNT),
        (REMOTE_VALIDATOR, 0..0, 0),
        (REMOTE_VALIDATOR, 7..10, 0),
        (REMOTE_VALIDATOR, 6..10, 20),
        (REMOTE_VALIDATOR, 1..5, 0),
        // `SOURCE` is the fourth validator of its valley.
        (LOCAL_VALIDATOR, 2..5, 20),
        (LOCAL_VALIDATOR, 3..10, 0),
    ] {
        let mut scenario = prepare_full_download(signers.clone(), 20);
        scenario.carry_download(&mut create_phone(destination), LOCAL_VALIDATOR);
        let start = scenario.get_authorized_start(LOCAL_VALIDATOR, LOG);
        assert_eq!(start, expected_start, "destination={destination} signers={signers:?}");
    }
}

#[test]
fn own_log_keeps_its_authorizations_for_any_destination() {
    let mut scenario = prepare_full_download(1..10, 1_000);
    scenario.cooperative.buy_energy(DriverId(1), SOURCE, 1_000).unwrap();
    scenario.carry_download(&mut create_phone(NON_VALIDATOR), LOCAL_VALIDATOR);
    assert_eq!([SOURCE, LOG].map(|log| scenario.get_authorized_start(LOCAL_VALIDATOR, log)), [0, ENTRY_COUNT]);
}

#[test]
fn download_that_fits_has_all_authorizations() {
    let mut scenario = Scenario::new();
    scenario.deliver_logs(LOG.0..LOG.0 + 1);
    scenario.carry_download(&mut create_phone(NON_VALIDATOR), LOCAL_VALIDATOR);
    assert_eq!(scenario.get_authorized_start(LOCAL_VALIDATOR, LOG), 0);
}

/// A phone of release 0.5.0 names no destination either.
#[test]
fn anonymous_phone_gets_all_authorizations() {
    let (mut scenario, mut phone) =
        (prepare_full_download(1..10, 1_000), create_commuter_phone(ANONYMOUS_DRIVER, NON_VALIDATOR, 30));
    scenario.visit_charger(&mut phone, SOURCE, SHORT_WINDOW_BYTES, |_| ());
    scenario.visit_charger(&mut phone, LOCAL_VALIDATOR, DEFAULT_WINDOW_BYTES, |_| ());
    assert_eq!(scenario.get_authorized_start(LOCAL_VALIDATOR, LOG), 0);
}

/// Returns after how many half days the only phone, whose driver names `destination`, has brought `REMOTE_VALIDATOR` the
/// first authorizations of `LOG`.
fn count_delayed_trips(mut scenario: Scenario, destination: ChargerId) -> Option<usize> {
    let mut phone = create_phone(destination);
    (0..12).position(|_| {
        scenario.carry_download(&mut phone, REMOTE_VALIDATOR);
        scenario.deliver_logs(DISTANT_LOGS);
        scenario.deliver_logs(LOG.0..LOG.0 + 1);
        scenario.get_authorized_start(REMOTE_VALIDATOR, LOG) == 0
    })
}

#[test]
fn validators_that_lie_about_their_echoes_delay_an_honest_one_only_until_the_log_is_overdue() {
    let mut scenario = prepare_full_download(7..10, 1_000);
    assert_eq!(count_delayed_trips(scenario, REMOTE_VALIDATOR), Some(0), "three liars of five delay nothing");
    scenario = prepare_full_download(7..10, 1_000);
    scenario.deliver_claims(5..6, 1_000);
    let trip_count = count_delayed_trips(scenario, REMOTE_VALIDATOR);
    assert!(matches!(trip_count, Some(1..=9)), "trip_count={trip_count:?}");
}

#[test]
fn authorizations_reach_validators_beyond_the_destination_once_the_log_is_overdue() {
    let trip_count = count_delayed_trips(prepare_full_download(0..0, 0), NON_VALIDATOR);
    assert!(matches!(trip_count, Some(1..=9)), "trip_count={trip_count:?}");
}

#[test]
fn commuter_takes_fewer_valleys_from_the_side_of_the_destination() {
    // The distant valleys 3 to 8 lie beyond valley 1, and 9 to 14 on the other side.
    let count_eastern_logs = |destination| {
        let mut scenario = prepare_full_download(0..0, 0);
        scenario.carry_download(&mut create_phone(destination), LOCAL_VALIDATOR);
        let replica = scenario.cooperative.machines[LOCAL_VALIDATOR].get_node().get_replica();
        ChargerId::range(15..45).filter(|&log| replica.get_held_length(log) > 0).count()
    };
    let counts = [REMOTE_VALIDATOR, ChargerId(45)].map(count_eastern_logs);
    assert!(counts[0] < counts[1], "counts={counts:?}");
}

/// Returns the summary with which `phone` answers that of a charger.
fn request_summary(phone: &mut Phone, charger: &Summary) -> Summary {
    let plug_in = PlugIn { time: 200_000, requested_wh: 0, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES };
    let (mut scripted, answers) =
        ScriptedCharger::connect_prepared(&FOUNDING, SOURCE, phone, plug_in, PhoneContact::request_report).unwrap();
    if matches!(answers.last(), Some(Message::Customer(_))) {
        scripted.exchange(phone, &[Message::Refusal(Refusal::OutOfService)]).unwrap();
    }
    let answers = scripted.exchange(phone, &[Message::Summary(charger.encode(None))]);
    let Some(Message::Summary(wire)) = answers.unwrap().pop() else { panic!("the phone sent no summary") };
    Summary::decode(*wire, Some(charger)).unwrap()
}

/// A charger of release 0.5.0 requests none.
#[test]
fn phone_names_a_valley_only_on_request_and_after_its_driver_has_authenticated() {
    for (is_authenticated, is_requested, visit_count, expected) in [
        (true, true, 30, Some(5)),
        (true, true, 4, Some(5)),
        (true, true, 1, Some(0)),
        (true, false, 30, None),
        (false, true, 30, None),
        (false, true, 0, None),
    ] {
        let charger =
            Summary { trimmed_valleys: LogSet::from_iter(is_requested.then_some(SOURCE)), ..Summary::default() };
        let driver = if is_authenticated { DriverId(0) } else { ANONYMOUS_DRIVER };
        let summary = request_summary(&mut create_commuter_phone(driver, REMOTE_VALIDATOR, visit_count), &charger);
        let case = format!("is_authenticated={is_authenticated} is_requested={is_requested} visit_count={visit_count}");
        assert_eq!(summary.destination, expected.map(ChargerId), "{case}");
    }
}

#[test]
fn phone_reports_a_gap_in_its_authorizations_only_where_the_download_is_not_trimmed() {
    let (mut scenario, mut phone) = (prepare_full_download(6..10, 20), create_phone(REMOTE_VALIDATOR));
    scenario.visit_charger(&mut phone, SOURCE, SHORT_WINDOW_BYTES, PhoneContact::request_report);
    for (trimmed_log, expected_end) in [(Some(SOURCE), ENTRY_COUNT), (Some(REMOTE_VALIDATOR), 0), (None, 0)] {
        let logs = vec![LogPosition { requests_authorizations: true, ..LogPosition::default() }; 5];
        let charger = Summary { logs, trimmed_valleys: LogSet::from_iter(trimmed_log), ..Summary::default() };
        let summary = request_summary(&mut phone, &charger);
        assert_eq!(summary.get_log(LOG).authorized_end, expected_end, "trimmed_log={trimmed_log:?}");
    }
}

#[test]
fn charger_requests_a_destination_only_in_a_short_window() {
    for (window_bytes, expected_logs) in [(SHORT_WINDOW_BYTES, &[0][..]), (DEFAULT_WINDOW_BYTES, &[])] {
        let mut scenario = prepare_full_download(0..0, 0);
        let (time, charger) = (scenario.cooperative.time, &mut scenario.cooperative.machines[SOURCE].charger);
        let mut phone = ScriptedPhone::connect(&FOUNDING, charger, window_bytes, time).unwrap();
        let answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]);
        let Some(Message::Summary(wire)) = answers.unwrap().pop() else { panic!("the charger sent no summary") };
        let expected = LogSet::from_iter(expected_logs.iter().copied().map(ChargerId));
        assert_eq!(Summary::decode(*wire, None).unwrap().trimmed_valleys, expected, "window_bytes={window_bytes}");
    }
}

#[test]
fn charger_stores_nothing_of_a_destination_and_tolerates_an_unknown_one() {
    let [expected, others @ ..] = [None, Some(5), Some(10), Some(9_999)].map(|destination| {
        let mut scenario = prepare_full_download(0..0, 0);
        scenario.upload_messages(Vec::new(), destination.map(ChargerId), SHORT_WINDOW_BYTES);
        scenario.deliver_logs(LOG.0..LOG.0 + 1);
        let machine = &scenario.cooperative.machines[SOURCE];
        let read_files = |disk: &MemoryDisk| Vec::from_iter(disk.list_files().iter().map(|it| disk.read(it).unwrap()));
        [&machine.data, &machine.secure].map(read_files)
    });
    assert!(others.iter().all(|files| *files == expected));
}
