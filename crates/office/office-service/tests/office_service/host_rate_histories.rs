//! Random handovers, renamings, rates and clock errors against a model of each sale's host and rate. Each close also
//! runs both audits.

use std::collections::BTreeMap;

use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_protocol::ChargerId;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_file, read_seed};
use crate::host_change_positions::plug_in_with_lags;
use crate::host_changes::read_next_entry;
use crate::tariffs::{HOUR_S, build_host_rate, list_payouts};

const HOST_COUNT: usize = 3;
const BASE_RATE: u32 = 30;
const SEED_COUNT: u64 = 8;

struct Sale {
    host: usize,
    date: i64,
    energy_kwh: u32,
}

struct History {
    cooperative: Cooperative,
    rng: ChaCha8Rng,
    /// By host, the newest one last.
    names: [Vec<String>; HOST_COUNT],
    /// By host, each with its start time.
    rates: [Vec<(i64, Option<u32>)>; HOST_COUNT],
    /// Of C4 and C5.
    hosts: [usize; 2],
    open_sales: Vec<Sale>,
    closed_count: u32,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(4), "A", "200.00");
        cooperative.buy_credit(0, ChargerId(5), "B", "200.00");
        cooperative.advance_time(12 * HOUR_S);
        let (names, rates) = (std::array::from_fn(|host| vec![format!("Host {host}")]), Default::default());
        cooperative.call(ImportChargers(build_file("charger_id,payee,first_entry\nC4,Host 0,0\nC5,Host 0,0")));
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { cooperative, rng, names, rates, hosts: [0; 2], open_sales: Vec::new(), closed_count: 0 }
    }

    fn get_name(&self, host: usize) -> &str {
        self.names[host].last().unwrap()
    }

    /// `index` is 0 for C4 and 1 for C5, whose clock may be wrong. A lag of 120 s repeats the date of the last sale.
    fn sell_energy(&mut self, index: usize) {
        let (energy_kwh, cooperative) = (self.rng.random_range(1..10), &mut self.cooperative);
        let lag_s = *[0, 120, 10 * HOUR_S, -10 * HOUR_S].choose(&mut self.rng).unwrap() * index as i64;
        let date = (cooperative.advance_time(0) + 60 - lag_s) / 60 * 60;
        if index == 0 {
            cooperative.charge_car(0, 4, 1_000 * energy_kwh);
        } else {
            let phone = cooperative.clear_relay_cache(0);
            plug_in_with_lags(cooperative, 0, 1_000 * energy_kwh, [lag_s, lag_s]);
            let sequence = read_next_entry(cooperative) - 1;
            cooperative.phones[0] = phone;
            cooperative.close_session(5, sequence, 1_000 * energy_kwh);
        }
        self.open_sales.push(Sale { host: self.hosts[index], date, energy_kwh });
    }

    fn set_rate(&mut self, host: usize) {
        let rate = Some(self.rng.random_range(10..40)).filter(|_| self.rng.random_bool(0.85));
        self.cooperative.call(build_host_rate(self.get_name(host), rate));
        self.rates[host].push((self.cooperative.advance_time(0) / 60 * 60, rate));
    }

    /// The new host may sell before the import, and those sales may be booked by then.
    fn hand_over_charger(&mut self, index: usize) {
        let replica = self.cooperative.chargers[4 + index].get_node().get_replica();
        let first_entry = replica.get_held_length(ChargerId(4 + index as u32));
        self.hosts[index] = (self.hosts[index] + self.rng.random_range(1..HOST_COUNT)) % HOST_COUNT;
        (0..self.rng.random_range(0..3)).for_each(|_| self.sell_energy(index));
        self.rng.random_bool(0.3).then(|| self.cooperative.spread_updates());
        let row = format!("C{},{},{first_entry}", 4 + index, self.get_name(self.hosts[index]));
        self.cooperative.call(ImportChargers(build_file(&format!("charger_id,payee,first_entry\n{row}"))));
    }

    /// Imports the rows together or one by one, and answers a refusal.
    fn rename_host(&mut self, host: usize) {
        self.names[host].push(format!("Host {host} name {}", self.names[host].len()));
        let indexes = Vec::from_iter((0..2).filter(|&index| self.hosts[index] == host));
        for indexes in indexes.chunks(self.rng.random_range(1..=2)) {
            let build_import = |answer| {
                let replica = |index: usize| self.cooperative.chargers[4 + index].get_node().get_replica();
                let rows = String::from_iter(indexes.iter().map(|&index| {
                    let first_entry = replica(index).get_held_length(ChargerId(4 + index as u32));
                    format!("C{},{},{first_entry},yes,{answer}\n", 4 + index, self.get_name(host))
                }));
                ImportChargers(build_file(&format!("charger_id,payee,first_entry,takes_earnings,is_renamed\n{rows}")))
            };
            if let Err(error) = self.cooperative.try_call(build_import("")) {
                assert!(error.message.contains("is_renamed"), "{}", error.message);
                self.cooperative.call(build_import("yes"));
            }
            self.sell_energy(indexes[0]);
        }
        // The tenures that stay under the former name get no later rate, so none of their sales may be dated later.
        self.cooperative.advance_time(11 * HOUR_S);
    }

    fn close_period(&mut self, seed: u64) {
        self.cooperative.spread_updates();
        self.cooperative.call(ClosePeriod::default());
        self.closed_count += 1;
        let (mut expected, mut actual) = (BTreeMap::<usize, i64>::new(), BTreeMap::new());
        for Sale { host, date, energy_kwh } in self.open_sales.drain(..) {
            let rate = self.rates[host].iter().rfind(|rate| rate.0 <= date).and_then(|rate| rate.1);
            *expected.entry(host).or_default() += i64::from(energy_kwh * rate.unwrap_or(BASE_RATE));
        }
        for (payee, _, amount_minor) in list_payouts(&self.cooperative, Some(self.closed_count)) {
            let host = self.names.iter().position(|names| names.contains(&payee)).unwrap();
            *actual.entry(host).or_default() += amount_minor;
        }
        assert_eq!(actual, expected, "seed={seed} period={}", self.closed_count);
    }
}

/// `COWBRIDGE_OFFICE_SEED` selects other histories.
#[test]
fn each_sale_earns_the_rate_of_its_host() {
    (SEED_COUNT * read_seed()..SEED_COUNT * (read_seed() + 1)).into_par_iter().for_each(|seed| {
        let mut history = History::new(seed);
        history.set_rate(0);
        for _ in 0..24 {
            let index = history.rng.random_range(0..2);
            match history.rng.random_range(0..16) {
                0..5 => history.sell_energy(index),
                5..8 => history.set_rate(history.hosts[index]),
                8..12 => history.hand_over_charger(index),
                12..14 => history.rename_host(history.hosts[index]),
                14 => _ = history.cooperative.spread_updates(),
                _ => history.close_period(seed),
            }
        }
        history.close_period(seed);
    });
}
