//! The treasurer's weekly `office backup` in a replay. It writes no file, and signs the watermarks that let chargers prune.

use cowbridge_office::{Office, WATERMARK_DELAY_S, Watermarks};
use cowbridge_protocol::BackupWatermark;
use cowbridge_scenario::{FaultKind, Scenario};

pub(crate) struct Backups {
    /// At least the age of any backup that the scenario restores, because that must include the last watermark.
    interval_s: i64,
    due_time: i64,
    /// It gets its watermark at the next backup.
    newest_backup: Option<BackupWatermark>,
}

impl Backups {
    pub fn new(scenario: &Scenario) -> Self {
        let ages_s = scenario.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::RestoreOffice { age_s } => Some(age_s),
            _ => None,
        });
        let interval_s = ages_s.fold(WATERMARK_DELAY_S as i64, i64::max);
        Self { interval_s, due_time: interval_s, newest_backup: None }
    }

    /// Call it after a restore, which may lack part of that backup.
    pub fn discard_newest_backup(&mut self) {
        self.newest_backup = None;
    }

    pub fn run_due_backup(&mut self, office: &mut Office, time: i64) -> anyhow::Result<()> {
        if time < self.due_time || !office.has_prunable_entries() {
            return Ok(());
        }
        self.due_time = time + self.interval_s;
        let backup = office.describe_backup(office.get_node().get_replica(), time);
        if let Some(watermark) = self.newest_backup.replace(backup) {
            Watermarks::new(office).publish_watermark(watermark, time)?;
        }
        Ok(())
    }
}
