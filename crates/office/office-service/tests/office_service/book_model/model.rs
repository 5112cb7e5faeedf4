//! What each member and host is due, by the rules of `docs/reference/books.md`. It uses no code of the project.
//!
//! The generator records every event when it happens. An entry counts once it is in the [`Arrivals`].

use std::collections::{HashMap, HashSet};

/// A log and a sequence number.
pub type EntryKey = (u32, u32);

/// The entries that are final at the office, or that it has accepted.
#[derive(Default)]
pub struct Arrivals {
    pub payments: HashSet<EntryKey>,
    /// By the key of their payments.
    pub closes: HashSet<EntryKey>,
    /// By log.
    pub redemption_counts: HashMap<u32, usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    Purchase,
    /// Has the log, and the number of earlier redemptions there.
    Voucher(u32, usize),
    Gift,
    /// The make-good of a dispute.
    Dispute,
}

#[derive(Clone, Copy, Debug)]
pub struct Lot {
    pub energy_wh: i64,
    pub value_minor: i64,
    pub source: Source,
}

#[derive(Clone, Debug)]
pub struct Payment {
    pub reference: String,
    pub lot: Lot,
    /// What it has repaid of a debt, besides buying `lot`.
    pub repaid_minor: i64,
    pub is_collected: bool,
}

#[derive(Clone, Debug)]
pub struct Sale {
    pub key: EntryKey,
    pub member: usize,
    pub host: usize,
    pub paid_wh: i64,
    pub advanced_wh: i64,
    /// `None` until the charger has closed it.
    pub returned_wh: Option<i64>,
    pub price_minor_per_kwh: i64,
    pub payout_minor_per_kwh: i64,
}

impl Sale {
    fn compute_billed_wh(&self, arrivals: &Arrivals) -> i64 {
        let returned_wh = self.returned_wh.filter(|_| arrivals.closes.contains(&self.key)).unwrap_or(0);
        if arrivals.payments.contains(&self.key) { self.paid_wh - returned_wh } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Standing {
    #[default]
    Open,
    Refunded,
    Forfeited,
}

#[derive(Debug, Default)]
pub struct Member {
    /// In the order in which they were collected or redeemed.
    pub lots: Vec<Lot>,
    /// Those that are neither reversed nor refunded.
    pub payments: Vec<Payment>,
    pub debt_minor: i64,
    pub forgiven_wh: i64,
    /// The refunds of uncollected payments, less all refunds that the bank has paid.
    pub claim_minor: i64,
    pub standing: Standing,
}

impl Member {
    /// A bank payment repays the debt before it buys energy.
    pub fn receive_bank_payment(&mut self, reference: String, amount_minor: i64, price_minor_per_kwh: i64) {
        let repaid_minor = self.debt_minor.min(amount_minor);
        let value_minor = amount_minor - repaid_minor;
        let lot = Lot { energy_wh: 1_000 * value_minor / price_minor_per_kwh, value_minor, source: Source::Purchase };
        self.debt_minor -= repaid_minor;
        self.payments.push(Payment { reference, lot, repaid_minor, is_collected: false });
    }

    pub fn add_make_good(&mut self, lot: Lot) {
        self.payments.push(Payment { reference: String::new(), lot, repaid_minor: 0, is_collected: false });
    }

    pub fn collect_payments(&mut self) {
        for payment in self.payments.iter_mut().filter(|payment| !payment.is_collected) {
            payment.is_collected = true;
            self.lots.push(payment.lot);
        }
    }

    /// Collected credit stays spendable, so the member owes it.
    pub fn reverse_payment(&mut self, index: usize) {
        let Payment { lot, repaid_minor, is_collected, .. } = self.payments.remove(index);
        self.debt_minor += repaid_minor + if is_collected { lot.value_minor } else { 0 };
    }
}

#[derive(Debug, Default)]
pub struct Host {
    pub rate_minor_per_kwh: Option<i64>,
    pub correction_minor: i64,
}

#[derive(Debug, Default)]
pub struct Model {
    pub price_minor_per_kwh: i64,
    pub payout_minor_per_kwh: i64,
    pub members: Vec<Member>,
    pub hosts: Vec<Host>,
    /// In the order of their start.
    pub sales: Vec<Sale>,
}

/// Spends `used_wh` from the oldest of `lots`. Returns the value of the rest, and the energy that `lots` lack.
fn spend_oldest(lots: impl Iterator<Item = Lot>, mut used_wh: i64) -> (f64, i64) {
    let mut rest_minor = 0.0;
    for lot in lots.filter(|lot| lot.energy_wh > 0) {
        let spent_wh = used_wh.clamp(0, lot.energy_wh);
        used_wh -= spent_wh;
        rest_minor += (lot.value_minor * (lot.energy_wh - spent_wh)) as f64 / lot.energy_wh as f64;
    }
    (rest_minor, used_wh)
}

impl Model {
    /// Returns what the cooperative owes the member in credit and money, less what they owe. It is not rounded.
    pub fn compute_net_minor(&self, index: usize, arrivals: &Arrivals) -> f64 {
        let (member, sales) = (&self.members[index], self.sales.iter().filter(|sale| sale.member == index));
        let used_wh = sales.clone().map(|sale| sale.compute_billed_wh(arrivals)).sum::<i64>() - member.forgiven_wh;
        let lots = member.lots.iter().copied().filter(|lot| match lot.source {
            Source::Voucher(log, index) => arrivals.redemption_counts.get(&log).is_some_and(|&count| index < count),
            _ => true,
        });
        if member.standing != Standing::Open {
            // Gifts lapse, a dispute undoes spending, and the cooperative bears what the credit does not cover.
            let (disputes, lots): (Vec<_>, Vec<_>) = lots.partition(|lot| lot.source == Source::Dispute);
            let remove_gift = |lot: Lot| if lot.source == Source::Gift { Lot { value_minor: 0, ..lot } } else { lot };
            let used_wh = used_wh - disputes.iter().map(|lot| lot.energy_wh).sum::<i64>();
            let bought_minor = spend_oldest(lots.into_iter().map(remove_gift), used_wh).0;
            let max_minor = if member.standing == Standing::Refunded { f64::MAX } else { member.debt_minor as f64 };
            return (bought_minor.min(max_minor) + (member.claim_minor - member.debt_minor) as f64).max(0.0);
        }
        let (mut credit_minor, mut overdraft_wh) = spend_oldest(lots, used_wh);
        for sale in sales.rev() {
            let part_wh = overdraft_wh.min(sale.compute_billed_wh(arrivals));
            overdraft_wh -= part_wh;
            credit_minor -= (part_wh * sale.price_minor_per_kwh) as f64 / 1_000.0;
        }
        let uncollected = member.payments.iter().filter(|payment| !payment.is_collected);
        let uncollected_minor: i64 = uncollected.map(|payment| payment.lot.value_minor).sum();
        credit_minor + (uncollected_minor + member.claim_minor - member.debt_minor) as f64
    }

    /// It is not rounded.
    pub fn compute_earnings_minor(&self, host: usize, arrivals: &Arrivals) -> f64 {
        let sales = self.sales.iter().filter(|sale| sale.host == host);
        let earnings = sales.map(|sale| sale.compute_billed_wh(arrivals) * sale.payout_minor_per_kwh);
        earnings.sum::<i64>() as f64 / 1_000.0 + self.hosts[host].correction_minor as f64
    }

    /// Returns a bound on the books' rounding. Few sales pay a part of a kWh, and each can add one minor unit.
    pub fn compute_tolerance_minor(&self) -> f64 {
        0.99 + self.sales.iter().filter(|sale| sale.paid_wh % 1_000 != 0).count() as f64
    }
}
