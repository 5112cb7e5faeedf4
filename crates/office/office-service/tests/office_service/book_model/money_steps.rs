//! Steps that bring credit or take money back. Each returns `None` if the state does not allow it.

use cowbridge_office_service::accounts::{Collect, TopUp};
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::disputes::{FindDispute, OpenDispute, ResolveDispute};
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_office_service::money::{ChargeBack, MakeGood, MarkPaid, RefundPayment, VoidPayment};
use cowbridge_office_service::reports::ListPayables;
use cowbridge_office_service::vouchers::{DecideVouchers, IssueVouchers, PrintVouchers, SettleVouchers};
use cowbridge_treasury::{Correction, SessionKey, VoucherDecision};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::history::{History, MEMBER_COUNT};
use super::model::{Lot, Member, Payment, Source, Standing};
use crate::cooperative::build_file;

impl History {
    pub fn choose_energy_wh(&mut self) -> i64 {
        1_000 * self.random.random_range(1..=30)
    }

    fn build_lot(&self, energy_wh: i64, source: Source) -> Lot {
        Lot { energy_wh, value_minor: energy_wh * self.model.price_minor_per_kwh / 1_000, source }
    }

    pub fn import_payment(&mut self) -> Option<()> {
        let (wallet, energy_wh, reference) =
            (self.choose_wallet()?, self.choose_energy_wh(), self.allocate_reference());
        let (member, price_minor) = (self.wallets[wallet].member, self.model.price_minor_per_kwh);
        let amount_minor = self.model.members[member].debt_minor + energy_wh * price_minor / 1_000;
        let text = format!("reference,member_id,amount\n{reference},M{member},{:.2}", amount_minor as f64 / 100.0);
        self.run_command(|_| ImportPayments(build_file(&text)));
        self.model.members[member].receive_bank_payment(reference, amount_minor, price_minor);
        Some(())
    }

    pub fn collect_payments_of(&mut self, wallet: usize) {
        let (member, phone, charger) = (self.wallets[wallet].member, self.wallets[wallet].phone, self.choose_charger());
        let parts_wh = [(self.get_log(charger), 1)];
        let member_id = self.cooperative.phones[phone].get_driver().is_none().then(|| format!("M{member}"));
        let answer =
            self.run_command(|it| Collect { request: it.build_request(phone, &parts_wh), member: member_id.clone() });
        self.cooperative.phones[phone].apply_update(&answer.update).unwrap();
        self.model.members[member].collect_payments();
    }

    pub fn collect_payments(&mut self) -> Option<()> {
        self.choose_wallet().map(|wallet| self.collect_payments_of(wallet))
    }

    pub fn deliver_payments(&mut self) -> Option<()> {
        assert_eq!(self.run_command(|_| DeliverPayments).failures, [""; 0]);
        self.model.members.iter_mut().for_each(|member| member.collect_payments());
        Some(())
    }

    pub fn top_up_at(&mut self, wallet: usize, charger: usize, energy_wh: i64) {
        let (member, phone, reference) =
            (self.wallets[wallet].member, self.wallets[wallet].phone, self.allocate_reference());
        let (amount_wh, log) = (energy_wh as u32, self.get_log(charger));
        let answer = self.run_command(|cooperative| TopUp {
            request: cooperative.build_request(phone, &[(log, amount_wh)]),
            amount_wh,
            reference: reference.clone(),
        });
        self.cooperative.phones[phone].apply_update(&answer.update).unwrap();
        let lot = self.build_lot(energy_wh, Source::Purchase);
        self.model.members[member].lots.push(lot);
        self.model.members[member].payments.push(Payment { reference, lot, repaid_minor: 0, is_collected: true });
    }

    /// Returns the name of the batch.
    pub fn redeem_voucher_at(&mut self, wallet: usize, charger: usize, energy_wh: i64) -> String {
        let (member, phone, log) = (self.wallets[wallet].member, self.wallets[wallet].phone, self.get_log(charger).0);
        let redemption_count = self.redemption_counts.entry(log).or_default();
        let source = Source::Voucher(log, std::mem::replace(redemption_count, *redemption_count + 1));
        let lot = self.build_lot(energy_wh, source);
        let order = |_: &_| IssueVouchers {
            charger: format!("C{charger}"),
            seller: "Shop".into(),
            voucher_count: 2,
            value_minor: lot.value_minor as u32,
            commission_basis_points: 500,
        };
        let batch = self.run_command(order).batch.unwrap();
        let sheet = self.run_command(|_| PrintVouchers { batch: batch.clone(), numbers: None });
        self.cooperative.phones[phone].add_voucher(sheet.vouchers[0].url.parse().unwrap()).unwrap();
        self.cooperative.plug_in(phone, charger, 0);
        assert_eq!(self.get_log_state(charger).get_vouchers().list_redemptions().len(), self.redemption_counts[&log]);
        self.model.members[member].lots.push(lot);
        // What the seller owes is no concern of the driver.
        let decisions = [VoucherDecision::Block, VoucherDecision::Sell];
        for &decision in decisions.iter().skip(self.random.random_range(0..4)) {
            self.run_command(|_| DecideVouchers { batch: batch.clone(), numbers: Some("1".into()), decision });
        }
        if self.random.random_bool(0.2) {
            let reference = self.allocate_reference();
            self.run_command(|_| SettleVouchers {
                seller: "Shop".into(),
                amount_minor: 100,
                reference: reference.clone(),
            });
        }
        batch
    }

    /// Brings `energy_wh` to `charger`, by a voucher or by a top-up.
    pub fn add_credit_at(&mut self, wallet: usize, charger: usize, energy_wh: i64) {
        match self.random.random_bool(0.6) {
            true => _ = self.redeem_voucher_at(wallet, charger, energy_wh),
            false => self.top_up_at(wallet, charger, energy_wh),
        }
    }

    pub fn add_credit(&mut self) -> Option<()> {
        let (wallet, charger, energy_wh) = (self.choose_wallet()?, self.choose_charger(), self.choose_energy_wh());
        self.add_credit_at(wallet, charger, energy_wh);
        Some(())
    }

    /// A change of price lies between two purchases, and the member spends the credit that they had before both and a
    /// part of the first one.
    pub fn buy_credit_at_two_prices(&mut self) -> Option<()> {
        let (wallet, charger) = (self.choose_wallet().filter(|_| self.has_price_changes)?, self.choose_charger());
        let member = self.wallets[wallet].member;
        let sales = self.model.sales.iter().filter(|sale| sale.member == member);
        let credit_wh = self.model.members[member].lots.iter().map(|lot| lot.energy_wh).sum::<i64>()
            - sales.map(|sale| sale.paid_wh - sale.returned_wh.unwrap_or(0)).sum::<i64>();
        let energy_wh = credit_wh.max(0) / 1_000 * 1_000 + self.choose_energy_wh();
        self.add_credit_at(wallet, charger, energy_wh + 30_000);
        self.start_session_at(wallet, charger, energy_wh, false);
        self.change_price();
        self.cooperative.advance_time(120);
        let energy_wh = self.choose_energy_wh();
        self.add_credit_at(wallet, charger, energy_wh);
        Some(())
    }

    pub fn give_credit(&mut self) -> Option<()> {
        let (wallet, energy_wh, reference) =
            (self.choose_wallet()?, self.choose_energy_wh(), self.allocate_reference());
        // A gift to a removed phone lapses, and the model has no credit per phone.
        let member = Some(self.wallets[wallet].member).filter(|_| wallet == self.find_first_wallet(wallet))?;
        let correction = Correction { reference, reason: "outage".into() };
        let (key, amount_wh) = (self.wallets[wallet].key.clone(), energy_wh as u32);
        let outcome = self.run_command(|_| MakeGood { member: key.clone(), amount_wh, correction: correction.clone() });
        let lot = self.build_lot(energy_wh - outcome.compensated_wh, Source::Gift);
        self.model.members[member].add_make_good(lot);
        Some(())
    }

    /// Returns the first phone of the member who has `wallet`.
    pub fn find_first_wallet(&self, wallet: usize) -> usize {
        self.wallets.iter().position(|other| other.member == self.wallets[wallet].member).unwrap()
    }

    /// Voids, charges back or refunds a payment.
    pub fn reverse_payment(&mut self) -> Option<()> {
        if self.random.random_bool(0.6) {
            self.import_payment();
        }
        let has_uncollected = |owner: &Member| owner.payments.last().is_some_and(|payment| !payment.is_collected);
        let member =
            self.model.members.iter().position(has_uncollected).unwrap_or(self.random.random_range(0..MEMBER_COUNT));
        let owner = Some(&self.model.members[member]).filter(|owner| owner.standing == Standing::Open)?;
        let payments = owner.payments.iter().enumerate().filter(|(_, payment)| payment.lot.source == Source::Purchase);
        // Prefers an uncollected payment, which allows every kind of reversal.
        let uncollected = payments.clone().rfind(|(_, payment)| !payment.is_collected);
        let (index, payment) = uncollected.or_else(|| payments.choose(&mut self.random))?;
        let Payment { reference, lot, repaid_minor, is_collected } = payment.clone();
        match self.random.random_range(0..3) {
            // Both are refused once a shared balance has taken the payment.
            0 if !is_collected => _ = self.try_command(|_| VoidPayment { reference: reference.clone() }).ok()?,
            1 if !is_collected && repaid_minor == 0 => {
                self.try_command(|_| RefundPayment { reference: reference.clone() }).ok()?;
                self.model.members[member].claim_minor += lot.value_minor;
            }
            _ => _ = self.run_command(|_| ChargeBack { reference: reference.clone() }),
        }
        self.model.members[member].reverse_payment(index);
        Some(())
    }

    /// Returns a whole session of a first phone that has borrowed nothing.
    pub fn grant_dispute(&mut self) -> Option<()> {
        let (wallet, arrivals) = (self.choose_wallet()?, self.read_arrivals());
        let keys = &self.wallets[self.find_first_wallet(wallet)].sale_keys;
        let sales =
            self.model.sales.iter().filter(|sale| keys.contains(&sale.key) && arrivals.closes.contains(&sale.key));
        let sales = sales.filter(|sale| sale.advanced_wh == 0 && sale.returned_wh < Some(sale.paid_wh));
        let sale = sales.choose(&mut self.random)?.clone();
        let session = SessionKey { charger: self.format_log(sale.key.0), sequence: sale.key.1 };
        self.cooperative.call(FindDispute(session.clone())).is_none().then_some(())?;
        self.run_command(|_| OpenDispute { session: session.clone(), complaint: "no energy".into() });
        let energy_wh = sale.paid_wh - sale.returned_wh.unwrap();
        let made_good_wh = energy_wh as u32;
        // The make-good has the session's cost at that moment, which later arrivals can change.
        let value_minor =
            self.run_command(|_| ResolveDispute { session: session.clone(), made_good_wh, resolution: "true".into() });
        self.model.members[sale.member].add_make_good(Lot { energy_wh, value_minor, source: Source::Dispute });
        Some(())
    }

    pub fn pay_payables(&mut self) -> Option<()> {
        let (mut payables, reference) = (self.cooperative.call(ListPayables), self.allocate_reference());
        // A treasurer who pays by hand bears the sessions that arrive later.
        let arrivals = self.read_arrivals();
        let unbooked = self.model.sales.iter().filter(|sale| !arrivals.closes.contains(&sale.key));
        let leavers = unbooked.filter(|sale| self.model.members[sale.member].standing != Standing::Open);
        leavers.for_each(|sale| payables.retain(|row| row.member_id != Some(format!("M{}", sale.member))));
        let ids = Some(Vec::from_iter(payables.iter().map(|row| row.id))).filter(|ids| !ids.is_empty())?;
        self.run_command(|_| MarkPaid { ids: ids.clone(), reference: reference.clone() });
        for (index, member) in self.model.members.iter_mut().enumerate() {
            let refunds = payables.iter().filter(|row| row.member_id == Some(format!("M{index}")));
            member.claim_minor -= refunds.map(|row| row.amount_minor).sum::<i64>();
        }
        Some(())
    }
}
