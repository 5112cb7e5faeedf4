//! A swarm on vouchers: shared codes, cloned phones, cut contacts, power cuts, lost data directories, a charger that
//! forks its log, its replacement, blocks and office restores. `COWBRIDGE_SWARM_SEEDS` selects the seeds.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use cowbridge_audit::{Metrics, check_record};
use cowbridge_harness::{Cooperative, DRIVER_COUNT, Founding, Machine, OPENING_WH, VOUCHER_WH, run_contact};
use cowbridge_office::{Balances, ChargerLifecycle, LedgerDuty, RecordRecovery, VoucherIssuer};
use cowbridge_protocol::{ChargerId, DriverId, VoucherHash, VoucherTicket};
use cowbridge_scenario::{DAY_S, Fault, FaultKind};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::VoucherResult;
use cowbridge_testbed::{OfficeCommand, OfficeCommandKind};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::replay::Replay;
use crate::swarm::{check_seeds, draw_replay, read_seeds};

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(6));
const HONEST: ChargerId = ChargerId(4);
/// It may run as two machines. `HONEST` replaces it.
const TAMPERED: ChargerId = ChargerId(5);
const HONEST_CHARGERS: [ChargerId; 5] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), HONEST];
const STEP_COUNT: usize = 80;

struct Swarm {
    cooperative: Cooperative,
    random: ChaCha8Rng,
    twin: Option<Machine>,
    tickets: Vec<VoucherTicket>,
    /// What `HONEST` has confirmed to a phone.
    confirmed: BTreeSet<(VoucherHash, DriverId)>,
    is_replaced: bool,
    metrics: Metrics,
}

impl Swarm {
    fn draw_phone(&mut self) -> DriverId {
        DriverId::from_index(self.random.random_range(0..self.cooperative.phones.len()))
    }

    /// Adds a random voucher to a random phone, which then visits a charger that may know it.
    fn present_voucher(&mut self) {
        let (index, mut ticket) = (self.draw_phone(), self.tickets.choose(&mut self.random).unwrap().clone());
        let charger = if self.is_replaced && self.random.random() { HONEST } else { ticket.page.as_ref().unwrap().0 };
        ticket.page.take_if(|_| self.random.random_ratio(1, 4));
        let byte_limit = if self.random.random_ratio(1, 3) { self.random.random_range(0..3_000) } else { usize::MAX };
        let plug_in = self.cooperative.plan_plug_in(self.random.random_range(1..20) * 1_000);
        let twin = self.twin.as_mut().filter(|_| charger == TAMPERED && self.random.random());
        let (phone, machine) =
            (&mut self.cooperative.phones[index], twin.unwrap_or(&mut self.cooperative.machines[charger]));
        phone.add_voucher(ticket).unwrap();
        for voucher in run_contact(phone, &mut machine.charger, plug_in, byte_limit).outcome.vouchers {
            match voucher.answer.unwrap().result {
                VoucherResult::Redeemed { .. } if charger == HONEST => {
                    self.confirmed
                        .insert((FOUNDING.hash_voucher(HONEST, &voucher.ticket), phone.get_driver().unwrap()));
                    self.metrics.add("reissued", (voucher.ticket.page.is_some_and(|page| page.0 == TAMPERED)).into());
                }
                VoucherResult::AlreadyUsed => self.metrics.add("already_used", 1),
                VoucherResult::Blocked => self.metrics.add("blocked", 1),
                _ => {}
            }
        }
        if machine.get_node().get_own_state().is_ok() {
            machine.close_sessions(plug_in.time);
        }
    }

    /// The office resumes as soon as it knows of no missing record, which may be before its records are back.
    fn run_office(&mut self) {
        self.cooperative.send_courier_to_office();
        let (office, time) = (&mut self.cooperative.office, self.cooperative.time);
        if RecordRecovery::new(office).accept_records(time).is_ok() && office.find_hold(false).is_none() {
            office.run_duty(LedgerDuty::Replacements, time).unwrap();
        }
    }

    fn run_step(&mut self) {
        let (charger, time) = (*[HONEST, TAMPERED].choose(&mut self.random).unwrap(), self.cooperative.time);
        match self.random.random_range(0..40) {
            0..2 if VoucherIssuer::new(&mut self.cooperative.office).check_charger(charger).is_ok() => {
                self.tickets.extend(self.cooperative.issue_vouchers(charger, 3));
            }
            2..4 => {
                let source = self.draw_phone();
                self.cooperative.clone_phone(source);
            }
            4 if self.twin.is_none() => self.twin = Some(self.cooperative.machines[TAMPERED].duplicate().unwrap()),
            5 => self.cooperative.machines[charger].restart(self.random.random()),
            6 if self.random.random() => {
                self.cooperative.gossip_among(&HONEST_CHARGERS);
                self.cooperative.machines[HONEST].replace_data_disk(MemoryDisk::new());
            }
            7 if self.random.random() => {
                self.cooperative.restore_office();
                self.metrics.add("restores", 1);
            }
            8 => {
                let ticket = self.tickets.choose(&mut self.random).unwrap();
                let hashes = [HONEST, TAMPERED].map(|charger| (charger, FOUNDING.hash_voucher(charger, ticket)));
                VoucherIssuer::new(&mut self.cooperative.office).block_vouchers(&hashes, time).unwrap();
            }
            9 if !self.is_replaced => {
                let mut lifecycle = ChargerLifecycle::new(&mut self.cooperative.office);
                self.is_replaced = lifecycle.sign_succession(TAMPERED, HONEST, time).is_ok()
                    && lifecycle.retire_charger(TAMPERED, time).is_ok();
            }
            10..15 => self.run_office(),
            15..18 => self.cooperative.gossip_among(&HONEST_CHARGERS),
            18..22 => _ = self.cooperative.run_relay_contact(ChargerId(self.random.random_range(0..6))),
            22..25 => {
                let phone = self.draw_phone();
                self.cooperative.plug_in(phone, ChargerId(self.random.random_range(0..4)), 0, usize::MAX);
            }
            _ => self.present_voucher(),
        }
    }

    fn check_final_ledger(&mut self) {
        for _ in 0..3 {
            self.cooperative.run_relay_contact(TAMPERED);
            self.cooperative.gossip_among(&HONEST_CHARGERS);
            self.run_office();
        }
        let list_redemptions = |machine: &Machine| [HONEST, TAMPERED].map(|log| machine.list_final_redemptions(log));
        let [(honest_count, honest), (tampered_count, tampered)] = list_redemptions(&self.cooperative.machines[0]);
        assert_eq!((honest_count, tampered_count), (honest.len(), tampered.len()), "each posting is another voucher");
        assert!(
            self.confirmed.iter().all(|redemption| honest.contains(redemption)),
            "a confirmed redemption is not final"
        );
        for charger in HONEST_CHARGERS {
            let machine = &self.cooperative.machines[charger];
            let [(_, honest), (_, tampered)] = list_redemptions(machine);
            for ticket in &self.tickets {
                let is_redeemed = |log, redemptions: &[(VoucherHash, DriverId)]| {
                    redemptions.iter().any(|&(hash, _)| hash == FOUNDING.hash_voucher(log, ticket))
                };
                assert!(
                    !(is_redeemed(HONEST, &honest) && is_redeemed(TAMPERED, &tampered)),
                    "a voucher is redeemed twice"
                );
            }
            let convicted = machine.get_node().get_status().convicted;
            assert!(convicted.iter().all(|&log| log == TAMPERED && self.twin.is_some()), "convicted={convicted:?}");
            self.metrics.add("convictions", convicted.len() as u64);
        }
        let balances = Balances::new(&mut self.cooperative.office).list_balances().unwrap();
        assert!(balances.iter().all(|balance| balance.is_balanced()), "{balances:?}");
        let redeemed_wh = (honest_count + tampered_count) as i64 * i64::from(VOUCHER_WH);
        let spent_wh: i64 = balances.iter().map(|balance| balance.spent_wh).sum();
        let granted_wh: i64 = balances.iter().map(|balance| balance.granted_wh).sum();
        let issued_wh = i64::from(6 * DRIVER_COUNT * OPENING_WH) + redeemed_wh;
        // Only two copies of the office can replace the same credit twice, which the books show as surplus credit.
        let has_restore = self.metrics.counters.contains_key("restores");
        assert!(
            granted_wh == issued_wh || has_restore && granted_wh > issued_wh,
            "granted_wh={granted_wh}, issued_wh={issued_wh}"
        );
        assert!(spent_wh <= granted_wh);
        self.metrics.add("redemptions", (honest_count + tampered_count) as u64);
    }
}

fn run_seed(seed: u64) -> Metrics {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let tickets = [HONEST, TAMPERED].map(|charger| cooperative.issue_vouchers(charger, 6)).concat();
    (0..3).for_each(|_| _ = cooperative.add_phone());
    let (random, (twin, confirmed, is_replaced, metrics)) = (ChaCha8Rng::seed_from_u64(seed), Default::default());
    let mut swarm = Swarm { cooperative, random, twin, tickets, confirmed, is_replaced, metrics };
    (0..STEP_COUNT).for_each(|_| swarm.run_step());
    swarm.check_final_ledger();
    swarm.metrics
}

#[test]
fn no_voucher_is_redeemed_twice_in_the_final_ledger() {
    let seeds = Vec::from_iter(read_seeds(0..96));
    let results: Vec<_> = seeds.par_iter().map(|&seed| (seed, std::panic::catch_unwind(|| run_seed(seed)))).collect();
    let failed_seeds = Vec::from_iter(results.iter().filter(|(_, result)| result.is_err()).map(|(seed, _)| seed));
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
    let mut totals = Metrics::default();
    results.into_iter().for_each(|(_, result)| totals.merge(&result.unwrap()));
    println!("{:?}", totals.counters);
    for name in ["redemptions", "already_used", "blocked", "reissued", "convictions", "restores"] {
        let count = totals.counters.get(name).copied().unwrap_or(0);
        assert!(count >= seeds.len() as u64 / 20, "{name} took effect only {count} times");
    }
}

/// Returns a case of the main swarm in which each driver buys a voucher. In every third case, the office is restored.
fn draw_voucher_replay(seed: u64) -> Replay {
    let mut replay = draw_replay(seed);
    replay.office_commands.push(OfficeCommand { time: 0, kind: OfficeCommandKind::SellVouchers });
    if seed % 3 == 1 {
        let (time, kind) = (replay.scenario.get_last_sale_time() / 2, FaultKind::RestoreOffice { age_s: DAY_S / 2 });
        replay.scenario.faults.push(Fault { time, until: Some(time + DAY_S / 2), kind, target: 0 });
        replay.scenario.sort_by_time();
    }
    replay
}

#[test]
fn promises_hold_while_drivers_buy_vouchers() {
    check_seeds(&Vec::from_iter(read_seeds(0..24)), draw_voucher_replay);
}

/// An open bug, not traced.
#[test]
#[should_panic(expected = "sequence=33 of log=3 was final at time=1350000, but not at observer=3")]
fn entry_becomes_final_at_its_origin_within_the_drain() {
    check_seeds(&[95_004], draw_voucher_replay);
}

/// An open bug, not traced.
#[test]
#[should_panic(expected = "sequence=72 of log=6 was final at time=1495384, but not at observer=9")]
fn entry_becomes_final_at_every_observer_within_the_drain() {
    check_seeds(&[95_022], draw_voucher_replay);
}

#[test]
fn check_fails_if_a_run_redeems_a_voucher_twice() {
    let replay = draw_voucher_replay(2);
    let mut record = replay.run_checked(|_, _, _| {}).unwrap();
    let row =
        record.ledger.iter().find(|row| row.operation == "redeem_voucher").expect("a voucher is redeemed").clone();
    record.ledger.push(row);
    assert!(check_record(&replay.scenario, &record).list_failed_checks().contains(&"vouchers_single_use"));
}
