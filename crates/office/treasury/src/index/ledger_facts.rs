//! What the office has learned from the ledger and must not forget when a restore gives it an older one.

use cowbridge_office::{FinalityMonitor, LedgerKeyChanger, Office};
use cowbridge_protocol::ChargerId;
use cowbridge_protocol::codec::{decode, encode};
use serde_bytes::ByteBuf;

use crate::{Result, Treasury};

#[derive(Clone, Copy)]
pub struct LedgerFacts<'a> {
    treasury: &'a Treasury,
}

impl<'a> LedgerFacts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Stores new convictions, the ledger key that each log has selected, and changed plan consents.
    pub fn store_facts(self, office: &Office) -> Result<()> {
        let node = office.get_node();
        let stored: Vec<ChargerId> = self.treasury.query_rows("SELECT charger FROM convictions", [])?;
        for (charger, evidence) in node.get_evidence().iter().filter(|(charger, _)| !stored.contains(charger)) {
            self.treasury.execute("INSERT INTO convictions VALUES (?, ?)", (charger, encode(evidence)))?;
        }
        let replica = node.get_replica();
        for charger in replica.list_log_ids() {
            let Some(id) = replica.get_selected_key(charger) else { continue };
            let sql = "INSERT INTO selected_keys VALUES (?1, ?2, ?3)
                       ON CONFLICT DO UPDATE SET (log_length, key_id) = (?2, ?3) WHERE log_length < ?2 AND key_id != ?3";
            self.treasury.execute(sql, (charger, replica.get_held_length(charger), encode(&id)))?;
        }
        self.store_plan_consents(office.get_monitor())
    }

    fn store_plan_consents(self, monitor: &FinalityMonitor) -> Result<()> {
        let mut chargers: Vec<ChargerId> = self.treasury.query_rows("SELECT charger FROM plan_consents", [])?;
        chargers.extend(monitor.get_plan_consents().keys());
        for charger in chargers {
            let Some(minute) = monitor.get_charger_activities().get(&charger).and_then(|it| it.statement_minute) else {
                continue;
            };
            let consent = monitor.get_plan_consents().get(&charger).copied().unwrap_or_default();
            let sql = "INSERT INTO plan_consents VALUES (?1, ?2, ?3)
                       ON CONFLICT DO UPDATE SET (statement_minute, consent) = (?2, ?3) WHERE statement_minute <= ?2 AND consent != ?3";
            self.treasury.execute(sql, (charger, minute, encode(&consent)))?;
        }
        Ok(())
    }

    pub fn restore_facts(self, office: &mut Office) -> Result<()> {
        for (charger, minute, consent) in
            self.treasury.query_rows::<(ChargerId, u32, ByteBuf)>("SELECT * FROM plan_consents", [])?
        {
            office.restore_plan_consent(charger, minute, decode(&consent)?);
        }
        for (charger, bytes) in self.treasury.query_rows::<(ChargerId, ByteBuf)>("SELECT * FROM convictions", [])? {
            office.get_node_mut().restore_conviction(charger, decode(&bytes)?);
        }
        for (charger, log_length, id) in
            self.treasury.query_rows::<(ChargerId, u32, ByteBuf)>("SELECT * FROM selected_keys", [])?
        {
            LedgerKeyChanger::new(office).restore_selection(charger, log_length, decode(&id)?);
        }
        Ok(())
    }
}
