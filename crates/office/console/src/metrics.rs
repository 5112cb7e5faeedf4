//! `GET /metrics` for Prometheus, on a listener of its own. `docs/reference/monitoring.md` lists the metrics.
//!
//! It shows the daemon's latest health report, so a scrape never waits for the office.

use std::collections::BTreeSet;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use cowbridge_office::AlarmKind;
use cowbridge_office_service::OfficeService;
use cowbridge_office_service::health::HealthReport;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use strum::VariantArray;

use crate::server::serve_router;

const OPEN_METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the metrics until an error occurs.
pub fn serve_metrics(listener: TcpListener, service: Arc<OfficeService>) -> io::Result<()> {
    let respond = async move || ([(CONTENT_TYPE, OPEN_METRICS_TYPE)], encode_metrics(&service.get_latest_health()));
    serve_router(listener, Router::new().route("/metrics", get(respond)))
}

/// The library writes label values as they are.
fn escape_label_value(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n")
}

struct Metrics(Registry);

impl Metrics {
    fn add_gauge<const N: usize>(
        &mut self,
        (name, help): (&str, &str),
        label_names: [&'static str; N],
        samples: impl IntoIterator<Item = ([impl AsRef<str>; N], i64)>,
    ) {
        let family = Family::<Vec<(&'static str, String)>, Gauge>::default();
        for (label_values, value) in samples {
            let label_values = label_values.map(|value| escape_label_value(value.as_ref()));
            family.get_or_create(&label_names.into_iter().zip(label_values).collect()).set(value);
        }
        self.0.register(name, help, family);
    }

    fn add_alarms(&mut self, HealthReport { alarms, .. }: &HealthReport) {
        let count_alarms = |kind| alarms.iter().filter(|alarm| alarm.kind == kind).count() as i64;
        self.add_gauge(
            ("alarms", "Number of active alarms"),
            ["kind"],
            AlarmKind::VARIANTS.iter().map(|&kind| ([kind.to_string()], count_alarms(kind))),
        );
        self.add_gauge(
            ("alarm_active", "1 for each active alarm"),
            ["kind", "subject"],
            BTreeSet::from_iter(alarms.iter().map(|alarm| ([alarm.kind.to_string(), alarm.subject.clone()], 1))),
        );
    }

    fn add_valleys(&mut self, HealthReport { finality, validators, .. }: &HealthReport) {
        self.add_gauge(
            ("pending_entries", "Entries that the office holds and that are not final"),
            ["valley"],
            finality.iter().map(|row| ([&row.valley], row.pending_entry_count as i64)),
        );
        self.add_gauge(
            ("oldest_pending_entry_age_seconds", "Time since the oldest entry that is not final reached the office"),
            ["valley"],
            finality.iter().map(|row| ([&row.valley], row.oldest_entry.as_ref().map_or(0, |entry| entry.age_s))),
        );
        self.add_gauge(
            ("validator_slack", "Further validators that may fail, or -1 if the set is blocked"),
            ["valley"],
            validators.iter().map(|row| ([&row.valley], row.remaining_slack.map_or(-1, |slack| slack as i64))),
        );
        self.add_gauge(
            ("validator_silent", "1 for each silent validator"),
            ["valley", "charger"],
            validators.iter().flat_map(|row| row.silent.iter().map(|charger| ([&row.valley, charger], 1))),
        );
    }

    fn add_chargers(&mut self, HealthReport { chargers, .. }: &HealthReport) {
        self.add_gauge(
            ("charger_backlog_entries", "Entries that the charger has lacked for over a day, by its last report"),
            ["charger"],
            chargers.iter().map(|row| ([&row.charger], row.backlog_entry_count.into())),
        );
        self.add_gauge(
            ("charger_free_disk_bytes", "Free space for the charger's data directory, by its last report"),
            ["charger"],
            chargers.iter().filter_map(|row| Some(([&row.charger], i64::from(row.free_disk_mib?) << 20))),
        );
        self.add_gauge(
            ("charger_station_faults", "Stations that need a technician, by the charger's last report"),
            ["charger"],
            chargers.iter().map(|row| ([&row.charger], row.station_fault_count.into())),
        );
    }
}

fn encode_metrics(report: &HealthReport) -> String {
    let mut metrics = Metrics(Registry::with_prefix("cowbridge"));
    metrics.0.register("health_timestamp_seconds", "When these figures were taken", ConstGauge::new(report.time));
    if let Some(time) = report.last_contact_time {
        metrics.0.register(
            "last_contact_timestamp_seconds",
            "When a phone last brought updates",
            ConstGauge::new(time),
        );
    }
    metrics.add_alarms(report);
    metrics.add_valleys(report);
    metrics.add_chargers(report);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &metrics.0).expect("writing to a string cannot fail");
    text
}

#[cfg(test)]
mod tests {
    use cowbridge_office::ValleyFinality;

    use super::*;

    #[test]
    fn a_valley_name_stays_inside_its_label() {
        let row = ValleyFinality { valley: "Val \"d'Or\"\\\n".into(), pending_entry_count: 7, oldest_entry: None };
        let text = encode_metrics(&HealthReport { finality: vec![row], ..HealthReport::default() });
        assert!(text.contains(r#"cowbridge_pending_entries{valley="Val \"d'Or\"\\\n"} 7"#), "{text}");
    }
}
