//! One cooperative, its model, and the comparison of both.

use std::collections::{BTreeSet, HashMap};

use cowbridge_ledger::{LogState, PostingKind};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::lookup::ListChargers;
use cowbridge_office_service::reports::{ListPayables, ListPayouts, ListStrandedCredit};
use cowbridge_office_service::retirement::ListLateSales;
use cowbridge_office_service::vouchers::ListVouchers;
use cowbridge_office_service::{Call, ErrorKind, ServiceError};
use cowbridge_protocol::{ChargerId, Claim};
use cowbridge_treasury::LateSaleState;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::coverage::find_exclusion;
use super::model::{Arrivals, EntryKey, Host, Member, Model};
use crate::cooperative::{CHARGER_COUNT, Cooperative};

pub const MEMBER_COUNT: usize = 3;
pub const HOST_COUNT: usize = 3;
/// The members' first phones, and spare ones.
const PHONE_COUNT: usize = 12;
pub const COURIER: usize = PHONE_COUNT;

/// A phone that is enrolled and not revoked.
pub struct Wallet {
    pub member: usize,
    /// An index into [`Cooperative::phones`].
    pub phone: usize,
    /// Names it in a command.
    pub key: String,
    /// The first of [`Model::sales`] that no decision on its key has covered.
    pub first_sale_index: usize,
    pub sale_keys: Vec<EntryKey>,
}

pub struct History {
    pub cooperative: Cooperative,
    pub model: Model,
    /// Selects the events.
    pub random: ChaCha8Rng,
    /// Selects the arrivals, and the commands that are killed or repeated.
    pub order: ChaCha8Rng,
    /// A make-good for credit in doubt and a phone's share have the price of their day, and the day depends on the
    /// arrivals. So a history has either changes of the members' price, or destroyed chargers and further phones.
    pub has_price_changes: bool,
    pub wallets: Vec<Wallet>,
    pub spare_phones: Vec<usize>,
    /// By host, the newest one last.
    pub host_names: Vec<Vec<String>>,
    pub charger_hosts: [usize; CHARGER_COUNT],
    /// The charger, and an index into [`Model::sales`].
    pub open_sessions: Vec<(usize, usize)>,
    /// By log.
    pub redemption_counts: HashMap<u32, usize>,
    /// The charger of each log.
    pub log_chargers: HashMap<u32, usize>,
    /// The abandoned logs that have ended, each with its length.
    pub ended_logs: HashMap<u32, u32>,
    pub destroyed_charger: Option<usize>,
    /// Its first voucher is the last one that the destroyed charger has redeemed.
    pub late_voucher_batch: Option<String>,
    /// No command is killed under a mirror, so only some histories start one.
    pub allows_mirror: bool,
    pub has_mirror: bool,
    /// The export of each.
    pub closed_periods: Vec<String>,
    pub action_names: BTreeSet<&'static str>,
    /// One line for each event so far.
    pub trace: Vec<String>,
    reference_count: u32,
}

impl History {
    /// Two consecutive seeds start with the same events, in other orders of arrival.
    pub fn new(seed: u64) -> Self {
        let [random, order] = [seed / 2, !seed].map(ChaCha8Rng::seed_from_u64);
        let members = Vec::from_iter((0..MEMBER_COUNT).map(|_| Member::default()));
        let hosts = Vec::from_iter((0..HOST_COUNT).map(|_| Host::default()));
        Self {
            cooperative: Cooperative::new(PHONE_COUNT),
            model: Model { price_minor_per_kwh: 40, payout_minor_per_kwh: 30, members, hosts, sales: Vec::new() },
            has_price_changes: seed / 2 % 2 == 1,
            allows_mirror: seed / 2 % 3 == 2,
            random,
            order,
            wallets: Vec::new(),
            spare_phones: Vec::from_iter(MEMBER_COUNT..PHONE_COUNT),
            host_names: (0..HOST_COUNT).map(|host| vec![format!("Member host {host}")]).collect(),
            charger_hosts: std::array::from_fn(|charger| charger / 2),
            open_sessions: Vec::new(),
            redemption_counts: HashMap::new(),
            log_chargers: (0..CHARGER_COUNT).map(|charger| (charger as u32, charger)).collect(),
            ended_logs: HashMap::new(),
            destroyed_charger: None,
            late_voucher_batch: None,
            has_mirror: false,
            closed_periods: Vec::new(),
            action_names: BTreeSet::new(),
            trace: Vec::new(),
            reference_count: 0,
        }
    }

    pub fn allocate_reference(&mut self) -> String {
        self.reference_count += 1;
        format!("R{}", self.reference_count)
    }

    pub fn list_running_chargers(&self) -> Vec<usize> {
        (0..CHARGER_COUNT).filter(|&charger| Some(charger) != self.destroyed_charger).collect()
    }

    pub fn choose_charger(&mut self) -> usize {
        *self.list_running_chargers().choose(&mut self.random).unwrap()
    }

    pub fn choose_wallet(&mut self) -> Option<usize> {
        (0..self.wallets.len()).choose(&mut self.random)
    }

    /// Returns the log in which `charger` sells.
    pub fn get_log(&self, charger: usize) -> ChargerId {
        self.cooperative.chargers[charger].get_id()
    }

    pub fn format_log(&self, log: u32) -> String {
        let replica = self.cooperative.chargers[self.log_chargers[&log]].get_node().get_replica();
        replica.get_directory().format_charger(ChargerId(log))
    }

    pub fn get_log_state(&self, charger: usize) -> &LogState {
        self.cooperative.chargers[charger].get_node().get_replica().get_checked_state(self.get_log(charger)).unwrap()
    }

    /// Runs a command once.
    pub fn try_once<C: Call>(&mut self, build_command: impl Fn(&Cooperative) -> C) -> Result<C::Output, ServiceError> {
        let action = build_command(&self.cooperative).into();
        assert_eq!(find_exclusion(&action), None, "action={}", action.get_name());
        let result = self.cooperative.try_call(build_command(&self.cooperative));
        let text = String::from_iter(serde_json::to_string(&action).unwrap().chars().take(120));
        self.trace.push(format!("  {text} {:?}", result.as_ref().err().map(|error| &error.message)));
        self.action_names.insert(action.get_name());
        result.inspect_err(|error| assert_eq!(error.kind, ErrorKind::Refused, "{error}"))
    }

    /// Runs a command that may be repeated, also after a kill between its signatures and its commit. Returns the first
    /// result. The repetition may be refused.
    pub fn try_command<C: Call>(
        &mut self,
        build_command: impl Fn(&Cooperative) -> C,
    ) -> Result<C::Output, ServiceError> {
        let result = match self.order.random_range(0..8) {
            // The mirror's commit precedes the treasury's, so the fixture's rollback is no kill.
            0 if !self.has_mirror => {
                let mut result = None;
                self.cooperative
                    .lose_commits(|cooperative| result = Some(cooperative.try_call(build_command(cooperative))));
                self.trace.push("  the next command repeats a killed one".into());
                result.unwrap()
            }
            1 => self.try_once(&build_command),
            _ => return self.try_once(build_command),
        };
        let repetition = self.try_once(build_command);
        result.or(repetition)
    }

    #[track_caller]
    pub fn run_command<C: Call>(&mut self, build_command: impl Fn(&Cooperative) -> C) -> C::Output {
        self.try_command(build_command).unwrap()
    }

    /// Sends `phone` to each of `chargers` and then to the office, `round_count` times.
    pub fn carry_updates(&mut self, phone: usize, chargers: &[usize], round_count: usize) {
        for _ in 0..round_count {
            chargers.iter().for_each(|&charger| _ = self.cooperative.plug_in(phone, charger, 0));
            self.cooperative.visit_office(phone);
        }
    }

    pub fn run_duties(&mut self) {
        let line_count = self.trace.len();
        assert_eq!(self.run_command(|_| RunDuties).failures, []);
        self.trace.truncate(line_count);
    }

    /// Makes everything final everywhere, including what the duties sign in response.
    pub fn synchronize(&mut self) {
        self.trace.push("  synchronize".into());
        self.carry_updates(COURIER, &self.list_running_chargers(), 4);
        self.run_duties();
        self.carry_updates(COURIER, &self.list_running_chargers(), 4);
    }

    /// Takes only lengths and decisions from the office. The entries come from their own chargers.
    pub fn read_arrivals(&self) -> Arrivals {
        let (mut arrivals, late_sales) = (Arrivals::default(), self.cooperative.call(ListLateSales));
        let rows = self.cooperative.call(ListChargers);
        for (log, &charger) in self.log_chargers.iter().map(|(&log, charger)| (ChargerId(log), charger)) {
            let row = rows.iter().find(|row| row.name == self.format_log(log.0)).unwrap();
            let node = self.cooperative.chargers[charger].get_node();
            let length = self.ended_logs.get(&log.0).copied().unwrap_or(row.final_length);
            let claim = Claim { length, hash: node.get_replica().get_hash(log, length).unwrap() };
            assert!(node.replay_claim(&LogState::new(log), claim, |entry| {
                for posting in entry.postings {
                    match posting.kind {
                        PostingKind::Payment { .. } => _ = arrivals.payments.insert((log.0, entry.sequence)),
                        PostingKind::Close { payment_sequence, .. } => {
                            _ = arrivals.closes.insert((log.0, payment_sequence))
                        }
                        PostingKind::RedeemVoucher { .. } => *arrivals.redemption_counts.entry(log.0).or_default() += 1,
                        _ => {}
                    }
                }
            }));
            for sale in
                late_sales.iter().filter(|sale| sale.charger == row.name && sale.state == LateSaleState::Accepted)
            {
                arrivals.payments.insert((log.0, sale.sequence));
                arrivals.closes.extend(sale.delivered_wh.map(|_| (log.0, sale.sequence)));
            }
        }
        if let Some((charger, batch)) = self.destroyed_charger.zip(self.late_voucher_batch.clone())
            && self.cooperative.call(ListVouchers { batch })[0].redeemer.is_some()
        {
            let log = self.get_log(charger).0;
            arrivals.redemption_counts.insert(log, self.redemption_counts[&log]);
        }
        arrivals
    }

    /// Returns the member's net position by the office's reports. Credit in doubt is theirs until it is compensated.
    fn read_net_minor(&self, member: usize) -> i64 {
        let (statement, member_id) = (self.cooperative.get_statement(member, None), Some(format!("M{member}")));
        let drivers = Vec::from_iter(statement.phones.iter().map(|phone| phone.driver).chain(statement.member.driver));
        let stranded =
            self.cooperative.call(ListStrandedCredit).into_iter().filter(|row| drivers.contains(&row.driver));
        let doubt_wh: i64 = stranded.map(|row| (row.in_doubt_wh - row.compensated_wh).max(0)).sum();
        let payables = self.cooperative.call(ListPayables).into_iter().filter(|row| row.member_id == member_id);
        let closing = statement.closing;
        closing.credit_minor + closing.uncollected_minor - closing.debt_minor
            + doubt_wh * self.model.price_minor_per_kwh / 1_000
            + payables.map(|row| row.amount_minor).sum::<i64>()
    }

    /// Returns each host's earnings in all periods, under any of their names.
    fn read_earnings_minor(&self) -> Vec<i64> {
        let mut earnings_minor = vec![0; HOST_COUNT];
        for period in 1..=self.closed_periods.len() as u32 + 1 {
            for payout in self.cooperative.call(ListPayouts { period: Some(period) }).1 {
                let host =
                    self.host_names.iter().position(|names| names.iter().any(|it| Some(it) == payout.payee.as_ref()));
                earnings_minor[host.unwrap_or_else(|| panic!("{payout:?} has no host"))] += payout.payable_minor;
            }
        }
        earnings_minor
    }

    pub fn assert_books_equal_model(&mut self) {
        // The second run books what the first has signed.
        (0..2).for_each(|_| self.run_duties());
        let (arrivals, tolerance_minor) = (self.read_arrivals(), self.model.compute_tolerance_minor());
        for member in 0..MEMBER_COUNT {
            let (net_minor, expected_minor) =
                (self.read_net_minor(member), self.model.compute_net_minor(member, &arrivals));
            assert!(
                (net_minor as f64 - expected_minor).abs() < tolerance_minor,
                "member={member} net_minor={net_minor} expected_minor={expected_minor}\n{:?}\n{:?}",
                self.model.members[member],
                self.cooperative.get_statement(member, None)
            );
        }
        for (host, earnings_minor) in self.read_earnings_minor().into_iter().enumerate() {
            let expected_minor = self.model.compute_earnings_minor(host, &arrivals);
            assert!(
                (earnings_minor as f64 - expected_minor).abs() < tolerance_minor,
                "host={host} earnings_minor={earnings_minor} expected_minor={expected_minor}"
            );
        }
        assert_eq!(self.cooperative.reconcile_books().discrepancies, []);
    }
}
