//! What `slices plan` and `office init` tell the planner, apart from the roster and the history.

use std::path::PathBuf;

use cowbridge_scenario::DAY_S;

#[derive(clap::Args)]
pub struct PlannerArguments {
    /// The roads that may close, with the columns road and valley, and optionally closes, opens, yearly and
    /// tolerated_liars. It has one row for each valley behind a road
    #[arg(long, value_name = "FILE")]
    pub roads: Option<PathBuf>,
    /// The days between two times that a driver's phone reaches the office over the internet, on average
    #[arg(long, value_name = "DAYS", value_parser = crate::units::parse_day_count)]
    online_interval_days: Option<f64>,
}

impl PlannerArguments {
    pub fn get_online_interval_s(&self) -> Option<i64> {
        self.online_interval_days.map(|day_count| (day_count * DAY_S as f64) as i64)
    }
}
