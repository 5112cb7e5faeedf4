//! Gives the office's own planning its inputs, and keeps the slow part outside the daemon's lock.

use cowbridge_office::{Installation, Office, PlannerRoster, ValidatorPlanner};
use cowbridge_protocol::ChargerId;
use cowbridge_slices::{PlugIn, read_slices};
use cowbridge_treasury::{RecentSales, SessionStart, Treasury};

use crate::directory::SLICES_FILE;
use crate::{OfficeDirectory, OfficeService};

impl OfficeDirectory {
    pub(crate) fn read_installation(&self, office: &Office) -> anyhow::Result<Installation> {
        let (directory, policy) = (office.get_node().get_replica().get_directory(), office.get_node().get_policy());
        let unissued = directory.list_chargers().filter(|(_, info)| self.get_key_path(&info.key).exists());
        let roster = PlannerRoster::new(directory, Default::default());
        let mut founders = roster.list_chargers()[..directory.get_roster().list_chargers().count()].to_vec();
        // The file has the founding names. While records are missing, a founder's last known log can have another.
        for (founder, (_, info)) in founders.iter_mut().zip(directory.get_roster().list_chargers()) {
            founder.id.clone_from(&info.name);
        }
        cowbridge_scenario::insert_vacant_row(&mut founders);
        let path = Some(self.path.join(SLICES_FILE)).filter(|path| path.exists());
        let planned =
            path.map(|path| read_slices(&path, &founders)).transpose()?.map(|plan| plan.build_policy(ChargerId(0)));
        Ok(Installation {
            unissued_chargers: unissued.map(|(id, _)| id).collect(),
            has_planned_sets: planned.is_some_and(|planned| {
                let is_planned = |valley| planned.get_rule(valley).quorum_set == policy.get_rule(valley).quorum_set;
                founders.iter().all(|charger| is_planned(&charger.valley))
            }),
        })
    }
}

pub(crate) fn list_sessions(treasury: &Treasury, times: std::ops::Range<i64>) -> anyhow::Result<Vec<PlugIn>> {
    let convert =
        |SessionStart { start_time, driver, charger }| PlugIn { time_s: start_time, driver: driver.0, charger };
    Ok(RecentSales::new(treasury).list_session_starts(times)?.into_iter().map(convert).collect())
}

impl OfficeService {
    /// Plans while contacts and commands go on. The next round of duties publishes the result.
    pub(crate) fn plan_validators(&self) -> anyhow::Result<()> {
        let task = {
            let mut books = self.lock_books();
            books
                .require_all_records()
                .ok()
                .and_then(|()| ValidatorPlanner::new(&mut books.office).prepare_planning(self.get_time()))
        };
        if let Some(task) = task {
            let proposal = task.build_proposal(|times| list_sessions(&self.get_directory().open_treasury()?, times));
            ValidatorPlanner::new(&mut self.lock_books().office).submit_proposal(proposal)?;
            self.schedule_duties();
        }
        Ok(())
    }
}
