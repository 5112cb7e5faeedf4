//! Steps that change prices, hosts and periods. Each returns `None` if the state does not allow it.

use cowbridge_office_service::host_rates::ImportHostRates;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::{ClosePeriod, CorrectPayout};
use cowbridge_office_service::{Actor, Execute};
use cowbridge_treasury::Correction;
use rand::Rng;

use super::history::{COURIER, HOST_COUNT, History};
use crate::cooperative::{CHARGER_COUNT, build_file, build_price};
use crate::tariffs::build_host_rate;

impl History {
    fn get_host_name(&self, host: usize) -> String {
        self.host_names[host].last().unwrap().clone()
    }

    pub fn change_price(&mut self) -> Option<()> {
        if self.has_price_changes {
            self.model.price_minor_per_kwh = self.random.random_range(40..80);
        }
        self.model.payout_minor_per_kwh = self.random.random_range(10..40);
        let [price, payout] = [self.model.price_minor_per_kwh, self.model.payout_minor_per_kwh].map(|it| it as u32);
        self.run_command(|_| build_price(price, payout));
        Some(())
    }

    pub fn change_host_rate(&mut self) -> Option<()> {
        let charger = self.choose_charger();
        let host = self.charger_hosts[charger];
        let (name, rate) = (self.get_host_name(host), self.random.random_range(10..45));
        let rate = Some(rate).filter(|&rate| rate < 40);
        if let Some(rate) = rate.filter(|_| self.random.random_bool(0.3)) {
            let text = format!("payee,payout_per_kwh\n{name},0.{rate}");
            self.run_command(|_| ImportHostRates { file: build_file(&text), effective_time: None, allows_loss: false });
        } else {
            self.run_command(|_| build_host_rate(&name, rate));
        }
        self.model.hosts[host].rate_minor_per_kwh = rate.map(i64::from);
        Some(())
    }

    pub fn hand_over_charger(&mut self) -> Option<()> {
        let charger = self.choose_charger();
        let host = (self.charger_hosts[charger] + self.random.random_range(1..HOST_COUNT)) % HOST_COUNT;
        let (name, first_entry) = (self.get_host_name(host), self.get_log_state(charger).get_length());
        let text = format!("charger_id,payee,first_entry\nC{charger},{name},{first_entry}");
        self.trace.push(format!("  charger={charger} host={host} first_entry={first_entry}"));
        self.run_command(|_| ImportChargers(build_file(&text)));
        self.charger_hosts[charger] = host;
        Some(())
    }

    /// Corrects a host's name at all their chargers, in one import or one charger at a time.
    pub fn rename_host(&mut self) -> Option<()> {
        let charger = self.choose_charger();
        let host = self.charger_hosts[charger];
        let name = format!("Host {host} name {}", self.host_names[host].len());
        self.host_names[host].push(name.clone());
        let chargers = Vec::from_iter((0..CHARGER_COUNT).filter(|&charger| self.charger_hosts[charger] == host));
        self.trace.push(format!("  host={host} chargers={chargers:?}"));
        for chargers in chargers.chunks(if self.random.random_bool(0.7) { 1 } else { CHARGER_COUNT }) {
            let build_import = |answer: &str| {
                let rows =
                    String::from_iter(chargers.iter().map(|charger| format!("C{charger},{name},yes,{answer}\n")));
                ImportChargers(build_file(&format!("charger_id,payee,takes_earnings,is_renamed\n{rows}")))
            };
            if let Err(error) = self.try_command(|_| build_import("")) {
                assert!(error.message.contains("is_renamed"), "{error}");
                self.run_command(|_| build_import("yes"));
            }
            self.cooperative.advance_time(120);
        }
        Some(())
    }

    pub fn correct_payout(&mut self) -> Option<()> {
        let (charger, amount_minor) = (self.choose_charger(), self.random.random_range(1..500));
        let correction = Correction { reference: self.allocate_reference(), reason: "snow".into() };
        self.run_command(|_| CorrectPayout {
            charger: format!("C{charger}"),
            amount_minor,
            correction: correction.clone(),
        });
        self.model.hosts[self.charger_hosts[charger]].correction_minor += i64::from(amount_minor);
        Some(())
    }

    /// An abandonment renames its log on the statements, so this gives each log the name of its charger.
    pub fn export_period(&self, period: u32) -> String {
        self.ended_logs.keys().fold(self.cooperative.export_period(period), |text, &log| {
            let [name, charger] = [self.format_log(log), format!("C{}", self.log_chargers[&log])];
            text.replace(&format!(r#""charger":"{name}""#), &format!(r#""charger":"{charger}""#))
        })
    }

    pub fn close_period(&mut self) -> Option<()> {
        let period = self.closed_periods.len() as u32 + 1;
        let build_close = |_: &_| ClosePeriod { allows_stale_ledger: true, expected_period: Some(period) };
        if self.destroyed_charger.is_some() {
            // `Cooperative::call` would audit the close at the destroyed charger too. An open late sale prevents it.
            self.cooperative.service.as_ref().unwrap().call(Actor::Shell, build_close(&self.cooperative)).ok()?;
            self.trace.push(format!("  period={period}"));
        } else {
            // The audits need the office's records.
            self.carry_updates(COURIER, &[], 1);
            self.list_running_chargers()
                .into_iter()
                .for_each(|charger| _ = self.cooperative.plug_in(COURIER, charger, 0));
            self.run_command(build_close);
        }
        self.closed_periods.push(self.export_period(period));
        Some(())
    }
}
