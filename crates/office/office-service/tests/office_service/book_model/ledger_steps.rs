//! Steps at the chargers, and faults. Each returns `None` if the state does not allow it.

use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::abandonment::AbandonLogs;
use cowbridge_office_service::allowance::{RevokeAllowances, SignAllowances};
use cowbridge_office_service::backup::{BackUp, SetMirror};
use cowbridge_office_service::money::MakeGoodAll;
use cowbridge_office_service::outages::DeclareOutage;
use cowbridge_office_service::retirement::{AcceptAuthorizedSales, DecideLateSales, ScheduleRetirement};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_treasury::DAY_S;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::history::{COURIER, History};
use super::model::Sale;
use super::phone_steps::DRIVER_LIMIT_WH;
use crate::abandonments::build_decision;
use crate::cooperative::Cooperative;

impl History {
    /// A copy of the wallet pays if `is_copy`. It knows none of the sales of other copies, and so can borrow again.
    pub fn start_session_at(&mut self, wallet: usize, charger: usize, energy_wh: i64, is_copy: bool) -> Option<&Sale> {
        let (member, phone, host) =
            (self.wallets[wallet].member, self.wallets[wallet].phone, self.charger_hosts[charger]);
        let original = is_copy.then(|| self.cooperative.clear_relay_cache(phone));
        let terms = self.cooperative.plug_in(phone, charger, energy_wh as u32);
        original.into_iter().for_each(|original| self.cooperative.phones[phone] = original);
        let (terms, model) = (terms?, &mut self.model);
        let sale = Sale {
            key: (terms.charger.0, terms.sequence),
            member,
            host,
            paid_wh: terms.paid_wh.into(),
            advanced_wh: terms.advanced_wh.into(),
            returned_wh: None,
            price_minor_per_kwh: model.price_minor_per_kwh,
            payout_minor_per_kwh: model.hosts[host].rate_minor_per_kwh.unwrap_or(model.payout_minor_per_kwh),
        };
        self.trace.push(format!("  wallet={wallet} {sale:?}"));
        self.wallets[wallet].sale_keys.push(sale.key);
        self.open_sessions.push((charger, model.sales.len()));
        Some(model.sales.push_mut(sale))
    }

    pub fn close_last_session(&mut self, returned_percent: i64) -> Option<()> {
        let (charger, index) = self.open_sessions.pop()?;
        let sale = &mut self.model.sales[index];
        let returned_wh = *sale.returned_wh.insert(sale.paid_wh * returned_percent / 100_000 * 1_000);
        self.trace.push(format!("  key={:?} returned_wh={returned_wh}", sale.key));
        self.cooperative.close_session(charger, sale.key.1, (sale.paid_wh - returned_wh) as u32);
        Some(())
    }

    pub fn close_session(&mut self) -> Option<()> {
        self.open_sessions.shuffle(&mut self.random);
        let returned_percent = self.random.random_range(-100..=100).max(0);
        self.close_last_session(returned_percent)
    }

    pub fn close_all_sessions(&mut self) {
        while self.close_session().is_some() {}
    }

    pub fn start_session(&mut self) -> Option<()> {
        let (wallet, charger, energy_wh) = (self.choose_wallet()?, self.choose_charger(), self.choose_energy_wh());
        let is_copy = self.random.random();
        self.start_session_at(wallet, charger, energy_wh, is_copy).map(drop)
    }

    /// Copies of one wallet charge at several chargers. The member may repay each advance where it was taken.
    pub fn borrow_energy(&mut self) -> Option<()> {
        let (wallet, is_repaid) = (self.choose_wallet()?, self.random.random());
        for &charger in self.list_running_chargers().choose_multiple(&mut self.random, 3) {
            let Some(advanced_wh) =
                self.start_session_at(wallet, charger, DRIVER_LIMIT_WH, true).map(|it| it.advanced_wh)
            else {
                continue;
            };
            self.close_last_session(0);
            if is_repaid && advanced_wh > 0 {
                self.add_credit_at(wallet, charger, (advanced_wh + 999) / 1_000 * 1_000);
                self.cooperative.advance_time(120);
            }
        }
        Some(())
    }

    /// Makes the wallet plan a stop that needs credit from `source`.
    fn transfer_credit_from(&mut self, wallet: usize, source: usize, energy_wh: i64) -> Option<()> {
        let destination = Some(self.choose_charger()).filter(|&charger| charger != source)?;
        let (phone, log, time) =
            (self.wallets[wallet].phone, self.get_log(destination), self.cooperative.advance_time(0));
        self.trace.push(format!("  wallet={wallet} source={source} destination={destination} energy_wh={energy_wh}"));
        self.cooperative.phones[phone].plan_stop(log, energy_wh as u32, None, time).ok()?;
        self.cooperative.plug_in(phone, source, 0);
        self.cooperative.phones[phone].cancel_plan(log).ok().map(drop)
    }

    pub fn transfer_credit(&mut self) -> Option<()> {
        let (wallet, source, energy_wh) = (self.choose_wallet()?, self.choose_charger(), self.choose_energy_wh());
        self.transfer_credit_from(wallet, source, 2 * energy_wh)
    }

    /// Lets the courier or a member's phone make a few rounds, perhaps without one charger.
    pub fn deliver_updates(&mut self) {
        let phone = self.wallets.iter().map(|wallet| wallet.phone).chain([COURIER; 4]).choose(&mut self.order).unwrap();
        let (mut chargers, round_count) = (self.list_running_chargers(), self.order.random_range(1..=4));
        chargers.shuffle(&mut self.order);
        chargers.truncate(chargers.len() - self.order.random_range(0..2));
        self.trace.push(format!("  phone={phone} chargers={chargers:?} round_count={round_count}"));
        self.carry_updates(phone, &chargers, round_count);
    }

    /// The duties would deliver uncollected payments, and the chargers would close open sessions.
    pub fn pass_days(&mut self, day_count: i64) {
        self.close_all_sessions();
        self.deliver_payments();
        self.cooperative.advance_time(day_count * DAY_S);
    }

    pub fn pass_time(&mut self) -> Option<()> {
        let (day_count, charger) = (self.random.random_range(1..15), self.choose_charger());
        if self.random.random() {
            let end_time = self.cooperative.advance_time(0) + day_count * DAY_S;
            self.run_command(|_| DeclareOutage { charger: format!("C{charger}"), start_time: None, end_time });
        }
        self.pass_days(day_count);
        Some(())
    }

    pub fn sign_allowances(&mut self) {
        let driver_limit_wh = Some(DRIVER_LIMIT_WH as u32);
        let reserve_percent = Some(if self.random.random() { 0 } else { 20 });
        self.run_command(|_| SignAllowances {
            cap_wh: 500_000,
            driver_limit_wh,
            reserve_percent,
            chargers: Vec::new(),
        });
    }

    pub fn renew_allowances(&mut self) -> Option<()> {
        let charger = self.choose_charger();
        self.run_command(|_| RevokeAllowances { chargers: vec![format!("C{charger}")] });
        self.sign_allowances();
        Some(())
    }

    fn find_wallet(&self, driver: DriverId) -> Option<usize> {
        self.wallets.iter().position(|wallet| self.cooperative.phones[wallet.phone].get_driver() == Some(driver))
    }

    /// Returns a charger that is owed nothing under a revoked key. The office chooses where it writes such advances off.
    fn choose_stoppable_charger(&mut self) -> Option<usize> {
        let is_stoppable = |&charger: &usize| {
            self.get_log_state(charger).get_advances().list_debts().all(|(driver, debt_wh)| {
                self.find_wallet(driver).is_some_and(|it| i64::from(debt_wh) <= self.sum_advanced_wh(it, charger))
            })
        };
        let chargers = Vec::from_iter(self.list_running_chargers().into_iter().filter(is_stoppable));
        chargers.choose(&mut self.random).copied()
    }

    fn read_escrow_wh(&self, wallet: usize, charger: usize) -> i64 {
        let (driver, state) =
            (self.cooperative.phones[self.wallets[wallet].phone].get_driver(), self.get_log_state(charger));
        let replica = self.cooperative.chargers[charger].get_node().get_replica();
        state.read_account(state.find_account(driver.unwrap()).unwrap(), replica).unwrap().escrow_wh.into()
    }

    /// The cooperative bears what a stopped log is owed.
    fn forgive_debts(&mut self, charger: usize, log: ChargerId) {
        let state = self.cooperative.chargers[charger].get_node().get_replica().get_checked_state(log).unwrap();
        for (driver, debt_wh) in state.get_advances().list_debts() {
            let member = self.wallets[self.find_wallet(driver).unwrap()].member;
            self.trace.push(format!("  member={member} debt_wh={debt_wh}"));
            self.model.members[member].forgiven_wh += i64::from(debt_wh);
        }
    }

    /// Abandons the log of a running charger, whose last entries may not be final.
    pub fn abandon_log(&mut self) -> Option<()> {
        (self.ended_logs.len() < 2 && self.destroyed_charger.is_none()).then_some(())?;
        self.close_all_sessions();
        let charger = self.choose_stoppable_charger()?;
        let log = self.get_log(charger);
        // A repetition would abandon the successor log.
        self.try_once(|_| AbandonLogs { is_only_office: true, ..build_decision(Some(&format!("C{charger}"))) })
            .unwrap();
        self.carry_updates(COURIER, &[], 1);
        self.carry_updates(COURIER, &[charger], 1);
        (0..2).for_each(|_| self.synchronize());
        let length = self.cooperative.chargers[charger].get_node().get_replica().get_held_length(log);
        self.ended_logs.insert(log.0, length);
        self.forgive_debts(charger, log);
        assert_eq!(self.log_chargers.insert(self.get_log(charger).0, charger), None, "the charger has a new log");
        Some(())
    }

    /// A member buys or transfers credit at a charger. Some of the other chargers hear of that before it is destroyed
    /// and its log is abandoned, and the office does not.
    pub fn destroy_charger(&mut self) -> Option<()> {
        (!self.has_price_changes && self.destroyed_charger.is_none()).then_some(())?;
        let (wallet, charger) = (self.choose_wallet()?, self.choose_stoppable_charger()?);
        self.close_all_sessions();
        let (energy_wh, phone) = (self.choose_energy_wh(), self.wallets[wallet].phone);
        self.redeem_voucher_at(wallet, charger, 150_000);
        self.synchronize();
        // A late deposit would repay a covered debt only once it arrives, and the model has no deposits.
        let is_uncovered = |(driver, debt_wh): (DriverId, u32)| {
            self.find_wallet(driver).is_some_and(|it| self.read_uncovered_wh(it, charger) == i64::from(debt_wh))
        };
        self.get_log_state(charger).get_advances().list_debts().all(is_uncovered).then_some(())?;
        if self.random.random_bool(0.4) {
            self.late_voucher_batch = Some(self.redeem_voucher_at(wallet, charger, energy_wh));
        }
        if self.random.random_bool(0.3) {
            self.transfer_credit_from(wallet, charger, 5 * energy_wh);
        }
        // An advance would be forgiven only once it is booked.
        let escrow_wh = self.read_escrow_wh(wallet, charger);
        (escrow_wh > 0).then(|| self.start_session_at(wallet, charger, energy_wh.min(escrow_wh), false));
        self.close_session();
        let chargers = self.list_running_chargers().into_iter().cycle().skip(charger);
        chargers
            .take(*[1, 3, 20].choose(&mut self.order).unwrap())
            .for_each(|it| _ = self.cooperative.plug_in(phone, it, 0));
        self.destroyed_charger = Some(charger);
        self.forgive_debts(charger, self.get_log(charger));
        let name = format!("C{charger}");
        self.run_command(|_| ScheduleRetirement {
            charger: name.clone(),
            cause: RetirementCause::Destroyed,
            grace_days: 30,
        });
        self.run_command(|_| build_decision(Some(&name)));
        if self.order.random() {
            self.compensate_doubts();
        }
        Some(())
    }

    /// It returns the members' own credit, and so changes no position.
    pub fn compensate_doubts(&mut self) -> Option<()> {
        self.destroyed_charger?;
        self.run_command(|_| MakeGoodAll { reason: "flood".into() });
        Some(())
    }

    pub fn decide_late_sales(&mut self) -> Option<()> {
        let (charger, is_accepted) = (format!("C{}", self.destroyed_charger?), self.random.random());
        match self.random.random() {
            true => self.try_command(|_| AcceptAuthorizedSales),
            false => self.try_command(|_| DecideLateSales { charger: charger.clone(), sequence: None, is_accepted }),
        }
        .ok()
        .map(drop)
    }

    /// Starts a mirror, or loses the office and restores it from that.
    pub fn restore_office(&mut self) -> Option<()> {
        self.allows_mirror.then_some(())?;
        if self.has_mirror {
            self.cooperative.restore_office("office", &["backup", "mirror"]);
        } else {
            let build_backup =
                |it: &Cooperative, name| BackUp { output_directory: it.get_path(name), passphrase: None };
            self.try_once(|cooperative| build_backup(cooperative, "backup")).unwrap();
            self.try_once(|cooperative| SetMirror(Some(build_backup(cooperative, "mirror")))).unwrap();
            self.has_mirror = true;
        }
        Some(())
    }
}
