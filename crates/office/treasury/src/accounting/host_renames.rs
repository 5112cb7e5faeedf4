//! Tells a corrected name from another host. `takes_earnings` can mean either, and only under a corrected name does a host
//! keep their rates and VAT number.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cowbridge_office::{HostEvent, HostEventKind};
use cowbridge_protocol::ChargerId;

use crate::accounting::host_schedules::find_rate;
use crate::{HostError, HostRates, Result, Treasury, compute_host_key};

const REASSIGNMENTS_SQL: &str = "WITH reassignments AS (
    SELECT charger, time, kind ->> '$.Reassignment.former_payee' AS former_payee, kind ->> '$.Reassignment.payee' AS payee
    FROM host_events WHERE kind -> '$.Reassignment' NOT NULL)";

#[derive(Clone, Copy, Eq, PartialEq)]
enum HostIdentity {
    Same,
    Different,
    Ambiguous,
}

#[derive(Clone, Copy)]
pub(crate) struct HostRenames<'a> {
    treasury: &'a Treasury,
}

impl<'a> HostRenames<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// `payee` has taken earnings of `former_payee`. They are the same host if `payee` is a new name, and has taken all
    /// chargers in service. The result depends on the state, and not on how the rows were divided into imports.
    fn compare_hosts(self, former_payee: &str, payee: &str) -> Result<HostIdentity> {
        let sql = format!(
            "{REASSIGNMENTS_SQL},
             taken AS MATERIALIZED (SELECT charger, time FROM reassignments WHERE former_payee = ?1 AND payee = ?2),
             last AS MATERIALIZED (
                 SELECT max(time) AS time, max(period) AS period FROM taken JOIN former_hosts USING (charger)
                 WHERE handover_time < time),
             hosts AS (SELECT charger, payee, standing FROM chargers JOIN sites USING (name))
             SELECT EXISTS (SELECT 1 FROM hosts WHERE payee = ?1 AND standing = 'good'
                            AND charger NOT IN (SELECT charger FROM retirements)),
                    EXISTS (SELECT 1 FROM former_hosts, last WHERE original_payee = ?2 AND handover_time < last.time)
                    OR EXISTS (SELECT 1 FROM hosts, last WHERE payee = ?2 AND charger NOT IN (SELECT charger FROM taken)
                               AND NOT EXISTS (SELECT 1 FROM former_hosts
                                               WHERE charger = hosts.charger AND handover_time > last.time)),
                    EXISTS (SELECT 1 FROM former_hosts, last WHERE original_payee = ?1 AND former_hosts.period = last.period
                            AND charger NOT IN (SELECT charger FROM taken))
                    OR EXISTS (SELECT 1 FROM host_statements, last WHERE payee = ?2 AND host_statements.period < last.period)"
        );
        let (has_charger_left, is_known_host, is_divided): (bool, bool, bool) =
            self.treasury.query_row(&sql, (former_payee, payee))?;
        Ok(match () {
            _ if compute_host_key(former_payee) == compute_host_key(payee) => HostIdentity::Same,
            _ if has_charger_left => HostIdentity::Different,
            _ if self.find_rename_chain(payee, former_payee)?.is_some() => HostIdentity::Same,
            // The chargers return in several imports, the first of which has reverted the renaming.
            _ if self.list_new_names(payee)?.iter().any(|name| name == former_payee) => HostIdentity::Ambiguous,
            _ if is_known_host => HostIdentity::Different,
            _ if is_divided => HostIdentity::Ambiguous,
            _ => HostIdentity::Same,
        })
    }

    /// Returns whether `former_payee` has a rate or a VAT number to pass on.
    fn has_own_terms(self, former_payee: &str) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM host_vat_numbers WHERE payee = ?)";
        Ok(HostRates::new(self.treasury).has_own_rate(former_payee)? || self.treasury.query_row(sql, [former_payee])?)
    }

    /// Returns the time of the last renaming of `former_payee` to `payee`, unless it has been reverted.
    fn find_rename_time(self, former_payee: &str, payee: &str) -> Result<Option<i64>> {
        let sql = "SELECT time, kind ->> '$.Rename.is_reverted' FROM host_rate_events
                   WHERE kind ->> '$.Rename.former_payee' = ? AND kind ->> '$.Rename.payee' = ? ORDER BY time DESC";
        let event = self.treasury.find_row::<(i64, bool)>(sql, (former_payee, payee))?;
        Ok(event.filter(|&(_, is_reverted)| !is_reverted).map(|(time, _)| time))
    }

    /// Applies a renaming or its reversal to the VAT numbers, and has the closed sales of a renamed host checked.
    pub fn apply_new_event(self, kind: &HostEventKind) -> Result<()> {
        match kind {
            HostEventKind::Rename { former_payee, payee, is_reverted: false } => {
                let sql =
                    "INSERT OR IGNORE INTO host_vat_numbers SELECT ?, vat_number FROM host_vat_numbers WHERE payee = ?";
                self.treasury.execute(sql, (payee, former_payee))?;
                let sql = "INSERT INTO unchecked_hosts SELECT payee FROM host_statements WHERE payee = ? LIMIT 1";
                self.treasury.execute(sql, [payee]).map(drop)
            }
            HostEventKind::Rename { former_payee, payee, is_reverted: true } => {
                let sql = "DELETE FROM host_vat_numbers
                           WHERE payee = ? AND vat_number = (SELECT vat_number FROM host_vat_numbers WHERE payee = ?)";
                self.treasury.execute(sql, (payee, former_payee)).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Returns the names from `former_payee` to `payee`, if renamings that stand connect the two.
    fn find_rename_chain(self, former_payee: &str, payee: &str) -> Result<Option<Vec<String>>> {
        let (mut chains, mut names) = (VecDeque::from([vec![former_payee.to_owned()]]), BTreeSet::new());
        while let Some(chain) = chains.pop_front() {
            let name = &chain[chain.len() - 1];
            if name == payee {
                return Ok(Some(chain));
            }
            for next_name in self.list_new_names(name)? {
                if self.find_rename_time(name, &next_name)?.is_some() && names.insert(next_name.clone()) {
                    chains.push_back([&chain[..], &[next_name]].concat());
                }
            }
        }
        Ok(None)
    }

    /// Includes those of reverted renamings.
    fn list_new_names(self, former_payee: &str) -> Result<Vec<String>> {
        let sql = "SELECT DISTINCT kind ->> '$.Rename.payee' FROM host_rate_events WHERE kind ->> '$.Rename.former_payee' = ?";
        self.treasury.query_rows(sql, [former_payee])
    }

    fn append_rename(self, former_payee: &str, payee: &str, is_reverted: bool, time: i64) -> Result<()> {
        let kind = HostEventKind::Rename { former_payee: former_payee.into(), payee: payee.into(), is_reverted };
        HostRates::new(self.treasury).append_event(kind, time)
    }

    /// Takes from the later `names` what renamings have passed on from the first. Returns `false`, and changes nothing,
    /// if a closed period has paid one of them since.
    fn revert_renames(self, names: &[String], time: i64) -> Result<bool> {
        let sql = format!(
            "{REASSIGNMENTS_SQL}
             SELECT EXISTS (SELECT 1 FROM rate_corrections WHERE payee = ?2)
                    OR EXISTS (SELECT 1 FROM host_statements WHERE payee = ?2 AND period >= (
                        SELECT max(period) FROM reassignments JOIN former_hosts USING (charger)
                        WHERE former_payee = ?1 AND reassignments.payee = ?2 AND handover_time < time))"
        );
        for pair in names.windows(2) {
            if self.treasury.query_row(&sql, (&pair[0], &pair[1]))? {
                return Ok(false);
            }
        }
        names.windows(2).rev().try_for_each(|pair| self.append_rename(&pair[0], &pair[1], true, time))?;
        // The later names are still one host's.
        names.windows(2).skip(1).try_for_each(|pair| self.append_rename(&pair[0], &pair[1], false, time))?;
        Ok(true)
    }

    /// Appends an event for each host that an import has renamed. `events` are those of the import, and `answers` has
    /// the payee and the cell `is_renamed` of each row that has one.
    pub fn rename_hosts(
        self,
        events: &BTreeMap<ChargerId, Vec<HostEvent>>,
        answers: &BTreeMap<ChargerId, (String, bool)>,
        time: i64,
    ) -> Result<BTreeSet<String>> {
        let (mut pairs, mut renamed_payees) = (BTreeMap::new(), BTreeSet::new());
        for event in events.values().flatten() {
            if let HostEventKind::Reassignment { former_payee, payee, .. } = &event.kind {
                pairs.insert((former_payee.clone(), payee.clone()), None);
            }
        }
        for (&charger, (payee, is_renamed)) in answers {
            let sql = format!(
                "{REASSIGNMENTS_SQL} SELECT former_payee FROM reassignments WHERE charger = ? AND payee = ? ORDER BY time DESC"
            );
            match self.treasury.find_row::<String>(&sql, (charger, payee))? {
                Some(former_payee) => {
                    let other_answer = pairs.insert((former_payee, payee.clone()), Some(*is_renamed)).flatten();
                    if other_answer == Some(!is_renamed) {
                        return Err(HostError::ConflictingRename(payee.clone()).into());
                    }
                }
                None if *is_renamed => return Err(HostError::NothingRenamed(payee.clone()).into()),
                None => {}
            }
            self.treasury.execute("DELETE FROM host_rate_doubts WHERE charger = ? AND subject = 'name'", [charger])?;
        }
        for ((former_payee, payee), answer) in pairs {
            if !self.has_own_terms(&former_payee)? {
                continue;
            }
            let is_renamed = match (answer, self.compare_hosts(&former_payee, &payee)?) {
                (None, HostIdentity::Ambiguous) => {
                    return Err(HostError::AmbiguousRename { former_payee, payee }.into());
                }
                (answer, identity) => answer.unwrap_or(identity == HostIdentity::Same),
            };
            let mistaken_names = self.find_rename_chain(&payee, &former_payee)?;
            if answer == Some(false)
                && self.find_rename_time(&former_payee, &payee)?.is_some()
                && !self.revert_renames(&[former_payee.clone(), payee.clone()], time)?
            {
                return Err(HostError::ClosedRename { former_payee, payee }.into());
            }
            let sql = "SELECT max(time) FROM host_events WHERE kind ->> '$.Reassignment.payee' = ?";
            let reassignment_time: i64 = self.treasury.query_row(sql, [&payee])?;
            if is_renamed && self.find_rename_time(&former_payee, &payee)? < Some(reassignment_time) {
                self.append_rename(&former_payee, &payee, false, time.max(reassignment_time))?;
                renamed_payees.insert(payee);
            }
            // A host who gets any charger's earnings back leaves nothing with the mistaken name.
            if let Some(names) = mistaken_names {
                self.revert_renames(&names, time)?;
            }
        }
        Ok(renamed_payees)
    }

    /// Asks about each possible renaming under release 0.5.0 after which the new name lacks a rate or a VAT number. That
    /// release has not stored whether the treasurer intended this.
    pub fn store_legacy_doubts(self) -> Result<()> {
        let sql = format!(
            "{REASSIGNMENTS_SQL}
             SELECT former_payee, payee, charger, max(time), former_payee IN (SELECT payee FROM host_vat_numbers)
                                                             AND payee NOT IN (SELECT payee FROM host_vat_numbers)
             FROM reassignments JOIN chargers USING (charger) JOIN sites USING (name, payee) GROUP BY 1, 2"
        );
        for (former_payee, payee, charger, time, lacks_vat_number) in
            self.treasury.query_rows::<(String, String, ChargerId, i64, bool)>(&sql, [])?
        {
            let rates = HostRates::new(self.treasury);
            let schedule = rates.load_schedule(&payee)?;
            let lacks_rate = (rates.list_current_rates(&former_payee, time)?.into_iter())
                .any(|(start_time, rate)| rate.is_some() && find_rate(&schedule, start_time).is_none());
            let missing_terms = match (lacks_rate, lacks_vat_number) {
                (true, true) => "own rate and VAT number",
                (true, false) => "own rate",
                (false, true) => "VAT number",
                (false, false) => continue,
            };
            let sql =
                "SELECT EXISTS (SELECT 1 FROM former_hosts WHERE original_payee = ?1 AND payee = ?1 AND period > (
                           SELECT max(period) FROM former_hosts WHERE charger = ?2 AND handover_time < ?3))";
            let has_stayed: bool = self.treasury.query_row(sql, (&former_payee, charger, time))?;
            if !has_stayed && self.compare_hosts(&former_payee, &payee)? != HostIdentity::Different {
                let message = format!(
                    "{payee} has taken the earnings of {former_payee}, but not that host's {missing_terms}. Import this \
                     charger with is_renamed=yes if only the name was corrected, or else with is_renamed=no"
                );
                let sql = "INSERT OR IGNORE INTO host_rate_doubts VALUES (?, 'name', ?)";
                self.treasury.execute(sql, (charger, message))?;
            }
        }
        Ok(())
    }
}
