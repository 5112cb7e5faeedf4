//! Random histories. After each step money and energy balance, and closed periods are byte for byte the same.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_office_service::money::*;
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::reports::ListPayables;
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::{ErrorKind, ServiceError};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{Account, Correction};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::{CHARGER_COUNT, Cooperative, build_file, build_price};

const MEMBER_COUNT: usize = 6;
const STEP_COUNT: u32 = 150;
/// The environment variable `SEED_COUNT` overrides it.
const DEFAULT_SEED_COUNT: u64 = 8;
const FORKED_CHARGER: usize = 5;

/// The bank's own view, which no fault at the office changes.
#[derive(Clone, Default)]
struct BankModel {
    /// The member and the amount, by reference.
    payments: BTreeMap<String, (usize, i64)>,
    reversed_references: BTreeSet<String>,
    paid_out_minor: i64,
}

struct History {
    cooperative: Cooperative,
    random: ChaCha8Rng,
    has_mirror: bool,
    bank: BankModel,
    /// The charger, sequence number and payment.
    open_sessions: Vec<(usize, u32, u32)>,
    closed_periods: Vec<String>,
    /// Follows a closure by one step.
    due_refund: Option<RefundAccount>,
}

/// A random request may break a rule, but must not fail in any other way.
#[track_caller]
fn allow_refusal<T>(result: Result<T, ServiceError>) -> Option<T> {
    result.inspect_err(|error| assert_eq!(error.kind, ErrorKind::Refused, "{error}")).ok()
}

impl History {
    fn import_payment(&self, reference: &str, (member, amount_minor): (usize, i64)) -> bool {
        let text = format!("reference,member_id,amount\n{reference},M{member},{:.2}", amount_minor as f64 / 100.0);
        allow_refusal(self.cooperative.try_call(ImportPayments(build_file(&text)))).is_some()
    }

    fn run_step(&mut self, step: u32) {
        let Self { cooperative, random, bank, due_refund, .. } = self;
        due_refund.take().and_then(|refund| allow_refusal(cooperative.try_call(refund)));
        let (member, reference, amount_wh) =
            (random.random_range(0..MEMBER_COUNT), format!("R{step}"), random.random_range(1_000..40_000));
        let charger = if random.random_bool(0.8) { member } else { random.random_range(0..CHARGER_COUNT) };
        let (member_id, parts_wh) = (format!("M{member}"), [(ChargerId::from_index(charger), amount_wh)]);
        let old_reference = bank.payments.keys().choose(random).cloned().unwrap_or_default();
        match random.random_range(0..100) {
            0..16 => {
                let payment = (member, random.random_range(1..4_000));
                if self.import_payment(&reference, payment) {
                    self.bank.payments.insert(reference, payment);
                }
            }
            16..28 => _ = allow_refusal(cooperative.try_collect(member, ChargerId::from_index(charger))),
            28..31 => _ = allow_refusal(cooperative.try_top_up(member, &parts_wh, &reference)),
            31..32 => _ = allow_refusal(cooperative.try_call(DeliverPayments)),
            32..50 if cooperative.phones[member].get_driver().is_some() => {
                self.open_sessions.extend(
                    cooperative
                        .plug_in(member, charger, amount_wh)
                        .map(|terms| (charger, terms.sequence, terms.paid_wh)),
                );
            }
            50..59 if !self.open_sessions.is_empty() => {
                let (charger, sequence, paid_wh) =
                    self.open_sessions.swap_remove(random.random_range(0..self.open_sessions.len()));
                cooperative.close_session(charger, sequence, random.random_range(0..=paid_wh));
            }
            59..63 => {
                let effective_time = Some(cooperative.advance_time(0) + random.random_range(-5_000..5_000));
                let price = build_price(random.random_range(31..99), random.random_range(0..31));
                cooperative.call(SetPrice {
                    effective_time,
                    vat_basis_points: Some(random.random_range(0..2_500)),
                    ..price
                });
            }
            63..68 => {
                let result = match random.random() {
                    true => cooperative.try_call(VoidPayment { reference: old_reference.clone() }),
                    false => cooperative.try_call(ChargeBack { reference: old_reference.clone() }),
                };
                bank.reversed_references.extend(allow_refusal(result).map(|_| old_reference));
            }
            68..70 => _ = allow_refusal(cooperative.try_call(RefundPayment { reference: old_reference })),
            70..72 => {
                let correction = Correction { reference, reason: "outage".into() };
                cooperative.call(CorrectPayout {
                    charger: format!("C{charger}"),
                    amount_minor: -99,
                    correction: correction.clone(),
                });
                allow_refusal(cooperative.try_call(MakeGood { member: member_id, amount_wh, correction }));
            }
            72..75 if step > STEP_COUNT / 2 => {
                allow_refusal(cooperative.try_call(Block { member: member_id.clone() }));
                allow_refusal(cooperative.try_call(CloseAccount { member: member_id.clone(), waiting_days: 0 }));
                *due_refund = Some(RefundAccount { member: member_id, is_forfeited: random.random() });
            }
            75..77 => {
                allow_refusal(cooperative.try_collect(FORKED_CHARGER, ChargerId(0)));
                allow_refusal(cooperative.try_top_up(
                    FORKED_CHARGER,
                    &[(ChargerId::from_index(FORKED_CHARGER), 50_000)],
                    &reference,
                ));
                cooperative.plug_in(FORKED_CHARGER, FORKED_CHARGER, 5_000);
                cooperative.spread_updates();
                allow_refusal(cooperative.try_top_up(
                    FORKED_CHARGER,
                    &[(ChargerId::from_index(FORKED_CHARGER), 5_000)],
                    &format!("F{step}"),
                ));
                cooperative.fork_log(FORKED_CHARGER, FORKED_CHARGER);
            }
            77..82 => self.close_period(step),
            82..84 => cooperative.lose_commits(|cooperative| {
                _ = allow_refusal(cooperative.try_collect(member, ChargerId::from_index(charger)))
            }),
            84..85 => cooperative.back_up_office(),
            85..86 => _ = cooperative.restore_office("office/data", &["backup"]),
            86..88 => self.replace_machine(),
            _ => {
                cooperative.spread_updates();
                cooperative.call(Resume { writes_off_unmatched: true });
            }
        }
    }

    fn close_period(&mut self, step: u32) {
        let cooperative = &self.cooperative;
        let Some(books) = allow_refusal(cooperative.try_call(ClosePeriod::default())) else { return };
        self.closed_periods.push(cooperative.export_period(books.period));
        let payables = Vec::from_iter(cooperative.call(ListPayables).into_iter().filter(|_| self.random.random()));
        cooperative.call(MarkPaid {
            ids: payables.iter().map(|payable| payable.id).collect(),
            reference: format!("ORDER-{}", books.period),
        });
        self.bank.paid_out_minor += payables.iter().map(|payable| payable.amount_minor).sum::<i64>();
        if self.random.random() {
            allow_refusal(
                cooperative.try_call(ReleasePayout {
                    charger: format!("C{FORKED_CHARGER}"),
                    is_forfeited: self.random.random(),
                }),
            );
        }
        cooperative.import_names(&format!("Name{step}"));
        cooperative.back_up_office();
    }

    /// Without a mirror, the treasurer enters the bank's statements again.
    fn replace_machine(&mut self) {
        if self.has_mirror {
            self.cooperative.restore_office("office", &["backup", "mirror"]);
            return;
        }
        self.cooperative.restore_office("office", &["backup"]);
        self.bank.payments.iter().for_each(|(reference, &payment)| assert!(self.import_payment(reference, payment)));
        for reference in self.bank.reversed_references.iter().cloned() {
            allow_refusal(self.cooperative.try_call(ChargeBack { reference }));
        }
    }
}

/// Returns the accounts that have had a balance.
fn check_history(seed: u64) -> BTreeSet<&'static str> {
    let (cooperative, random, has_mirror) =
        (Cooperative::new(MEMBER_COUNT), ChaCha8Rng::seed_from_u64(seed), seed.is_multiple_of(2));
    if has_mirror {
        cooperative.start_mirror();
    }
    if seed % 4 < 2 {
        cooperative.call(SignAllowances {
            cap_wh: 200_000,
            driver_limit_wh: None,
            reserve_percent: None,
            chargers: Vec::new(),
        });
    }
    cooperative.back_up_office();
    let (bank, open_sessions, closed_periods, due_refund) = Default::default();
    let (mut history, mut used_accounts) =
        (History { cooperative, random, has_mirror, bank, open_sessions, closed_periods, due_refund }, BTreeSet::new());
    for step in 0..STEP_COUNT {
        history.run_step(step);
        let (books, bank) = (history.cooperative.reconcile_books(), &history.bank);
        assert_eq!(books.discrepancies, [], "seed={seed} step={step} caveats={:?}", books.caveats);
        let payments = bank.payments.iter().filter(|(reference, _)| !bank.reversed_references.contains(*reference));
        let expected_minor = payments.map(|(_, (_, amount_minor))| amount_minor).sum::<i64>() - bank.paid_out_minor;
        assert_eq!(books.accounts[Account::Bank as usize].closing_minor, expected_minor, "seed={seed} step={step}");
        // The periods take turns, and the last step checks all.
        let is_due = |period: u32| step + 1 == STEP_COUNT || period - 1 == step % history.closed_periods.len() as u32;
        for (period, expected) in (1..).zip(&history.closed_periods).filter(|&(period, _)| is_due(period)) {
            assert_eq!(&history.cooperative.export_period(period), expected, "seed={seed} step={step} period={period}");
        }
        used_accounts
            .extend(books.accounts.iter().filter(|row| row.closing_minor != 0).map(|row| row.account.get_name()));
    }
    used_accounts
}

#[test]
fn books_balance_and_closed_periods_never_change() {
    use Account::*;
    let seed_count = std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let used_accounts: BTreeSet<_> = (0..seed_count).into_par_iter().flat_map(check_history).collect();
    for account in [Cash, Chargebacks, WrittenOffCredit, RefundsOwed, WithheldPayouts, Vat, MakeGoods] {
        assert!(used_accounts.contains(account.get_name()), "no history uses account={account:?}");
    }
}
