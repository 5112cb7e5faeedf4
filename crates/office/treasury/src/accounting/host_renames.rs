//! Tells a corrected name from another host. `takes_earnings` can mean either, and only under a corrected name does a host
//! keep their rates and VAT number.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_office::{HostEvent, HostEventKind};
use cowbridge_protocol::ChargerId;

use crate::{HostError, HostRates, Result, Treasury, compute_host_key};

const REASSIGNMENTS_SQL: &str = "WITH reassignments AS (
    SELECT charger, time, kind ->> '$.Reassignment.former_payee' AS former_payee, kind ->> '$.Reassignment.payee' AS payee
    FROM host_events WHERE kind -> '$.Reassignment' NOT NULL)";

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum HostIdentity {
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
    pub fn compare_hosts(self, former_payee: &str, payee: &str) -> Result<HostIdentity> {
        let sql = format!(
            "{REASSIGNMENTS_SQL},
             taken AS MATERIALIZED (SELECT charger, time FROM reassignments WHERE former_payee = ?1 AND payee = ?2),
             last AS MATERIALIZED (
                 SELECT max(time) AS time, max(period) AS period FROM taken JOIN former_hosts USING (charger)
                 WHERE handover_time < time),
             hosts AS (SELECT charger, payee, standing FROM chargers JOIN sites USING (name))
             SELECT EXISTS (SELECT 1 FROM hosts WHERE payee = ?1 AND standing = 'good'
                            AND charger NOT IN (SELECT charger FROM retirements)),
                    EXISTS (SELECT 1 FROM host_rate_events
                            WHERE kind ->> '$.Rename.former_payee' = ?2 AND kind ->> '$.Rename.payee' = ?1),
                    EXISTS (SELECT 1 FROM former_hosts, last WHERE original_payee = ?2 AND handover_time < last.time)
                    OR EXISTS (SELECT 1 FROM hosts, last WHERE payee = ?2 AND charger NOT IN (SELECT charger FROM taken)
                               AND NOT EXISTS (SELECT 1 FROM former_hosts
                                               WHERE charger = hosts.charger AND handover_time > last.time)),
                    EXISTS (SELECT 1 FROM former_hosts, last WHERE original_payee = ?1 AND former_hosts.period = last.period
                            AND charger NOT IN (SELECT charger FROM taken))
                    OR EXISTS (SELECT 1 FROM host_statements, last WHERE payee = ?2 AND host_statements.period < last.period)"
        );
        let (has_charger_left, is_reverted, is_known_host, is_divided): (bool, bool, bool, bool) =
            self.treasury.query_row(&sql, (former_payee, payee))?;
        Ok(match () {
            _ if compute_host_key(former_payee) == compute_host_key(payee) => HostIdentity::Same,
            _ if has_charger_left => HostIdentity::Different,
            _ if is_reverted => HostIdentity::Same,
            _ if is_known_host => HostIdentity::Different,
            _ if is_divided => HostIdentity::Ambiguous,
            _ => HostIdentity::Same,
        })
    }

    /// Returns whether `former_payee` has a rate or a VAT number to pass on.
    fn has_own_terms(self, former_payee: &str) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM host_vat_numbers WHERE payee = ?)";
        let schedule = HostRates::new(self.treasury).load_schedule(former_payee)?;
        Ok(schedule.iter().any(|(_, rate)| rate.is_some()) || self.treasury.query_row(sql, [former_payee])?)
    }

    pub fn copy_vat_number(self, former_payee: &str, payee: &str) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO host_vat_numbers SELECT ?, vat_number FROM host_vat_numbers WHERE payee = ?";
        self.treasury.execute(sql, (payee, former_payee)).map(drop)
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
            let kind = HostEventKind::Rename { former_payee, payee: payee.clone() };
            let sql = "SELECT EXISTS (SELECT 1 FROM host_rate_events WHERE kind = ?1 AND time >= (
                           SELECT max(time) FROM host_events WHERE kind ->> '$.Reassignment.payee' = ?2))";
            if is_renamed && !self.treasury.query_row::<bool>(sql, (serde_json::to_string(&kind)?, &payee))? {
                let sql = "SELECT max(?, max(time)) FROM host_events WHERE kind ->> '$.Reassignment.payee' = ?";
                HostRates::new(self.treasury).append_event(kind, self.treasury.query_row(sql, (time, &payee))?)?;
                renamed_payees.insert(payee);
            }
        }
        Ok(renamed_payees)
    }

    /// Release 0.5.0 left the VAT number under the former name.
    pub fn copy_legacy_vat_numbers(self) -> Result<()> {
        let sql = format!("{REASSIGNMENTS_SQL} SELECT former_payee, payee FROM reassignments ORDER BY time");
        for (former_payee, payee) in self.treasury.query_rows::<(String, String)>(&sql, [])? {
            if self.has_own_terms(&former_payee)? && self.compare_hosts(&former_payee, &payee)? == HostIdentity::Same {
                self.copy_vat_number(&former_payee, &payee)?;
            }
        }
        Ok(())
    }
}
