//! Steps that enrol, replace, remove and close phones. Each returns `None` if the state does not allow it.

use cowbridge_node::RecordLookup;
use cowbridge_office::PhoneTerms;
use cowbridge_office_service::accounts::{Block, CloseAccount, ReplacePhone, RotateKey};
use cowbridge_office_service::money::RefundAccount;
use cowbridge_office_service::phones::{AddPhone, ChangePhone, MonthlyLimit, RemovePhone};
use cowbridge_office_service::retirement::AcceptAuthorizedSales;
use rand::Rng;

use super::history::{History, Wallet};
use super::model::{Source, Standing};
use crate::recovery_codes::authorize_rotation;

pub const DRIVER_LIMIT_WH: i64 = 30_000;

impl History {
    pub fn enroll_member(&mut self, member: usize) {
        self.wallets.push(Wallet {
            member,
            phone: member,
            key: format!("M{member}"),
            first_sale_index: 0,
            sale_keys: Vec::new(),
        });
        self.collect_payments_of(member);
        self.wallets[member].key = format!("#{}", self.cooperative.phones[member].get_driver().unwrap());
    }

    /// Returns what the phone owes `charger` beyond the grants that have reached it, under any of its keys.
    pub fn read_uncovered_wh(&self, wallet: usize, charger: usize) -> i64 {
        let (driver, state) =
            (self.cooperative.phones[self.wallets[wallet].phone].get_driver().unwrap(), self.get_log_state(charger));
        let replica = self.cooperative.chargers[charger].get_node().get_replica();
        let Some(index) = state.find_account(driver) else { return 0 };
        let account = state.read_account(index, replica).unwrap();
        let totals = RecordLookup::new(replica).list_recent_grants(driver).flat_map(|(_, grant)| grant.totals_wh);
        let total_wh = totals.filter(|total| total.0 == state.get_log()).map(|total| total.1).max().unwrap_or(0);
        let credit_wh = account.escrow_wh + total_wh.saturating_sub(account.deposited_wh);
        state.get_advances().get_debt_wh(driver).saturating_sub(credit_wh).into()
    }

    /// Returns what the phone has borrowed in the log of `charger` since the last decision on its key.
    pub fn sum_advanced_wh(&self, wallet: usize, charger: usize) -> i64 {
        let Wallet { first_sale_index, ref sale_keys, .. } = self.wallets[wallet];
        let sales = self.model.sales[first_sale_index..].iter();
        let sales = sales.filter(|sale| sale_keys.contains(&sale.key) && sale.key.0 == self.get_log(charger).0);
        sales.map(|sale| (sale.advanced_wh - sale.returned_wh.unwrap_or(0)).max(0)).sum()
    }

    /// Returns the advances that the phone's key has taken and no credit covers, once all chargers agree.
    fn sum_uncovered_wh(&mut self, wallet: usize) -> i64 {
        self.close_all_sessions();
        self.synchronize();
        let sum_at = |charger| self.sum_advanced_wh(wallet, charger).min(self.read_uncovered_wh(wallet, charger));
        self.list_running_chargers().into_iter().map(sum_at).sum()
    }

    /// Call it directly before a clerk revokes the phone's key.
    fn forgive_advances(&mut self, wallet: usize) {
        let uncovered_wh = self.sum_uncovered_wh(wallet);
        self.trace.push(format!("  wallet={wallet} uncovered_wh={uncovered_wh}"));
        self.model.members[self.wallets[wallet].member].forgiven_wh += (uncovered_wh - DRIVER_LIMIT_WH).max(0);
        self.wallets[wallet].first_sale_index = self.model.sales.len();
    }

    pub fn replace_phone(&mut self) -> Option<()> {
        let (wallet, phone) = (self.choose_wallet()?, self.spare_phones.pop()?);
        self.forgive_advances(wallet);
        let (key, parts_wh) = (self.wallets[wallet].key.clone(), [(self.get_log(self.list_running_chargers()[0]), 1)]);
        if self.random.random() {
            self.run_command(|_| Block { member: key.clone() });
        }
        let answer =
            self.run_command(|it| ReplacePhone { member: key.clone(), request: it.build_request(phone, &parts_wh) });
        self.cooperative.phones[phone].apply_update(&answer.update).unwrap();
        self.wallets[wallet].phone = phone;
        self.synchronize();
        Some(())
    }

    /// It forgives nothing. With at most one limit uncovered, it changes no later decision either.
    pub fn rotate_key(&mut self) -> Option<()> {
        let wallet = self.choose_wallet()?;
        (self.sum_uncovered_wh(wallet) <= DRIVER_LIMIT_WH).then_some(())?;
        let phones = [self.wallets[wallet].phone, self.spare_phones.pop()?];
        let [old_key, new_key] = phones.map(|phone| self.cooperative.phones[phone].get_public_key());
        let request = serde_json::to_string(&authorize_rotation(&self.cooperative, old_key, new_key)).unwrap();
        self.run_command(|_| serde_json::from_str::<RotateKey>(&request).unwrap());
        self.wallets[wallet].phone = phones[1];
        self.collect_payments_of(wallet);
        self.synchronize();
        Some(())
    }

    /// Only member 0 gets further phones, and only the others leave.
    pub fn add_phone(&mut self) -> Option<()> {
        (!self.has_price_changes).then_some(())?;
        let (phone, charger) = (self.spare_phones.pop()?, self.choose_charger());
        let (terms, parts_wh) =
            (PhoneTerms { name: format!("Van {phone}"), monthly_limit_minor: None }, [(self.get_log(charger), 1)]);
        let answer = self.run_command(|it| AddPhone {
            member: "M0".into(),
            terms: terms.clone(),
            request: it.build_request(phone, &parts_wh),
        });
        self.cooperative.phones[phone].apply_update(&answer.update).unwrap();
        let key = format!("#{}", answer.summary.driver);
        if self.random.random() {
            let limit = Some(MonthlyLimit { amount_minor: Some(100_000) });
            self.run_command(|_| ChangePhone { phone: key.clone(), name: None, limit });
        }
        self.wallets.push(Wallet { member: 0, phone, key, first_sale_index: 0, sale_keys: Vec::new() });
        Some(())
    }

    /// The credit of a closed phone returns only once its late sales are decided.
    fn accept_late_sales(&mut self) {
        if self.destroyed_charger.is_some() {
            _ = self.try_command(|_| AcceptAuthorizedSales);
        }
    }

    pub fn remove_phone(&mut self) -> Option<()> {
        let wallet = self.wallets.iter().rposition(|wallet| wallet.member == 0).filter(|&wallet| wallet > 0)?;
        self.forgive_advances(wallet);
        let key = self.wallets.remove(wallet).key;
        self.run_command(|_| RemovePhone { phone: key.clone() });
        self.synchronize();
        self.accept_late_sales();
        self.pass_days(32);
        (0..2).for_each(|_| self.synchronize());
        Some(())
    }

    pub fn close_account(&mut self) -> Option<()> {
        let wallet = self.choose_wallet().filter(|&wallet| self.wallets[wallet].member > 0)?;
        // The model has no make-goods for credit in doubt, whose place among the lots decides which gifts are spent.
        let owner = &self.model.members[self.wallets[wallet].member];
        let mut lots = owner.lots.iter().chain(owner.payments.iter().map(|payment| &payment.lot));
        (self.destroyed_charger.is_none() || lots.all(|lot| lot.source != Source::Gift)).then_some(())?;
        // See `debt_of_a_leaver_cancels_the_unpaid_refund_of_a_payment`.
        self.pay_payables();
        self.refund_leaver(wallet);
        Some(())
    }

    pub fn refund_leaver(&mut self, wallet: usize) {
        self.collect_payments_of(wallet);
        self.forgive_advances(wallet);
        let (Wallet { member, key, .. }, is_forfeited) = (self.wallets.remove(wallet), self.random.random_bool(0.2));
        self.run_command(|_| Block { member: key.clone() });
        self.run_command(|_| CloseAccount { member: key.clone(), waiting_days: 0 });
        self.accept_late_sales();
        self.run_command(|_| RefundAccount { member: key.clone(), is_forfeited });
        self.model.members[member].standing = if is_forfeited { Standing::Forfeited } else { Standing::Refunded };
    }
}
