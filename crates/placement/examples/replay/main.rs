//! Replays a scenario's sales against escrow alone, to measure a placement policy in seconds.
//!
//! There is no ledger and no fault: a transfer takes a random delay around the measured time to
//! finality. Each wallet sees only the public atlas and its own driver's past rows.

mod report;
mod wallet;

use std::collections::BTreeMap;
use std::path::PathBuf;

use clap::Parser;
use cowbridge_placement::{Atlas, Forecast, Policy, Population, Site, TRANSFER_DELAY_S};
use cowbridge_scenario::{Contact, DAY_S, Scenario};
use rayon::prelude::*;

use report::Report;
use wallet::Wallet;

/// Measures the served share of a placement policy on scenarios, without a ledger.
#[derive(Parser)]
struct Arguments {
    /// Scenario directories.
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// Prices to try, in Wh of expected served energy per byte of the final ledger.
    #[arg(long, value_delimiter = ',', default_values_t = [Policy::default().byte_price])]
    byte_price: Vec<f64>,
    /// Give each wallet its driver's visit frequencies over the whole trace, the future included.
    #[arg(long)]
    oracle: bool,
    /// Ignore history.csv in the wallets: each driver is a newcomer who names only a home valley.
    #[arg(long)]
    newcomers: bool,
    /// Propose transfers only for plans.
    #[arg(long)]
    no_surplus_transfers: bool,
    /// Use the default population, as a cooperative without past traffic would, instead of fitting it to history.csv.
    #[arg(long)]
    default_population: bool,
    /// Median time from a transfer's entry until it is final at its destination.
    #[arg(long, default_value_t = (TRANSFER_DELAY_S / 3_600) as u32)]
    transfer_hours: u32,
    /// Also print the population, refusals by cause and planned stops by lead time.
    #[arg(long)]
    details: bool,
}

/// One row that concerns a driver. Rows of equal time are replayed in the order of the variants.
#[derive(Clone, Copy)]
enum Event {
    History { charger: u32, delivered_wh: u32 },
    Plan { charger: u32, amount_wh: u32 },
    Topup { amount_wh: u32 },
    Contact(Contact),
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    for directory in &arguments.scenarios {
        let scenario = Scenario::load(directory)?;
        let atlas = build_atlas(&scenario);
        let population = (!arguments.default_population).then(|| fit_population(&scenario, &atlas)).flatten();
        let atlas = atlas.with_population(population.unwrap_or_default());
        let events = group_events(&scenario);
        for &byte_price in &arguments.byte_price {
            anyhow::ensure!(
                byte_price.is_finite() && byte_price >= 0.0,
                "byte_price={byte_price} must be finite and non-negative"
            );
            let policy = Policy { byte_price };
            let report = (events.par_iter().enumerate())
                .map(|(driver, events)| Wallet::new(&atlas, policy, &arguments, driver as u64).replay_events(events))
                .reduce(Report::default, Report::merge);
            println!("{} byte_price={byte_price}: {}", directory.display(), report.format_summary());
            if arguments.details {
                print!("  {:.2?}\n{}", atlas.get_population(), report.format_details());
            }
        }
    }
    Ok(())
}

fn build_atlas(scenario: &Scenario) -> Atlas {
    let history_days = scenario.history.first().map_or(1.0, |visit| -visit.time as f32 / DAY_S as f32);
    let mut valleys = BTreeMap::new();
    let mut sites = Vec::new();
    for charger in &scenario.chargers {
        let valley_count = valleys.len() as u32;
        sites.push(Site {
            valley: *valleys.entry(&charger.valley).or_insert(valley_count),
            position: charger
                .latitude
                .zip(charger.longitude)
                .map(|(latitude, longitude)| (latitude as f32, longitude as f32)),
            daily_sessions: 0.0,
        });
    }
    for visit in &scenario.history {
        sites[visit.charger as usize].daily_sessions += 1.0 / history_days;
    }
    Atlas::new(sites)
}

fn fit_population(scenario: &Scenario, atlas: &Atlas) -> Option<Population> {
    let mut forecasts = vec![Forecast::default(); scenario.driver_ids.len()];
    for visit in &scenario.history {
        forecasts[visit.driver as usize].record_visit(visit.time, visit.charger, visit.delivered_wh);
    }
    Population::fit_histories(atlas, &forecasts)
}

/// Returns each driver's events in time order.
fn group_events(scenario: &Scenario) -> Vec<Vec<(i64, Event)>> {
    let history = scenario
        .history
        .iter()
        .map(|row| (row.driver, row.time, Event::History { charger: row.charger, delivered_wh: row.delivered_wh }));
    let plans = scenario
        .plans
        .iter()
        .map(|row| (row.driver, row.time, Event::Plan { charger: row.charger, amount_wh: row.amount_wh }));
    let topups = scenario.topups.iter().map(|row| (row.driver, row.time, Event::Topup { amount_wh: row.amount_wh }));
    let contacts = scenario.contacts.iter().map(|row| (row.driver, row.time, Event::Contact(*row)));
    let mut events = vec![Vec::new(); scenario.driver_ids.len()];
    for (driver, time, event) in history.chain(plans).chain(topups).chain(contacts) {
        events[driver as usize].push((time, event));
    }
    events.iter_mut().for_each(|events| events.sort_by_key(|&(time, _)| time));
    events
}
