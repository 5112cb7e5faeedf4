//! Chargers that are unavailable for a time.

use cowbridge_office::{Balances, ChargerOutages, OutageAnnouncer};
use cowbridge_phone::format_outage;
use cowbridge_protocol::{ChargerId, Outage};
use serde::{Deserialize, Serialize};

use crate::{Command, Context};

#[derive(Debug, Deserialize, Serialize)]
pub struct OutageRow {
    pub charger: String,
    pub outage: Outage,
}

impl OutageRow {
    /// Returns the outage and its effect on credit, as of `time`.
    pub fn format_state(&self, time: i64, format_time: impl Fn(i64) -> String) -> String {
        let effect = match self.outage.recall {
            Some(recall) if recall.execution_time > time => {
                format!("from {} on, it gets no credit and its credit is recalled", format_time(recall.execution_time))
            }
            Some(_) => "it gets no credit, and its credit is recalled if phones still reach it".into(),
            None => "it gets no credit meanwhile, and keeps what it has".into(),
        };
        format!("{}; {effect}", format_outage(&self.outage, format_time))
    }
}

/// Lists those that have not ended, the treasurer's and the detected ones.
#[derive(Deserialize, Serialize)]
pub struct ListOutages;

impl Command for ListOutages {
    type Output = Vec<OutageRow>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let office = &context.books.office;
        let directory = office.get_node().get_replica().get_directory();
        let outages = ChargerOutages::new(office).list_outages(context.time).into_iter();
        Ok(outages.map(|(charger, outage)| OutageRow { charger: directory.format_charger(charger), outage }).collect())
    }
}

/// Replaces the charger's declared outages that overlap it.
#[derive(Deserialize, Serialize)]
pub struct DeclareOutage {
    pub charger: String,
    /// `None` is now.
    pub start_time: Option<i64>,
    /// Exclusive.
    pub end_time: i64,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct OutageDeclaration {
    #[serde(flatten)]
    pub row: OutageRow,
    /// At the charger, by the final ledger.
    pub credit_wh: i64,
    pub driver_count: usize,
}

fn announce_outages(context: &mut Context, charger: ChargerId, outages: Vec<Outage>) -> anyhow::Result<()> {
    context.books.require_all_records()?;
    if !context.is_dry_run {
        OutageAnnouncer::new(&mut context.books.office).announce_outages(&[(charger, outages)], context.time)?;
    }
    Ok(())
}

impl Command for DeclareOutage {
    type Output = OutageDeclaration;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<OutageDeclaration> {
        let (charger, time) = (context.books.get_charger(&self.charger)?, context.time);
        let times = self.start_time.unwrap_or(time)..self.end_time;
        let outages = ChargerOutages::new(&context.books.office).draft_declaration(charger, times, time)?;
        let row = OutageRow { charger: self.charger, outage: *outages.last().expect("the draft ends with it") };
        let credits = Balances::new(&mut context.books.office).list_credit_at(charger)?;
        announce_outages(context, charger, outages)?;
        Ok(OutageDeclaration { row, credit_wh: credits.iter().map(|it| it.1).sum(), driver_count: credits.len() })
    }
}

/// Cancels declared outages, or ends one early.
#[derive(Deserialize, Serialize)]
pub struct CancelOutage {
    pub charger: String,
    /// Selects the outage that includes it. `None` selects all of the charger's.
    pub included_time: Option<i64>,
}

impl Command for CancelOutage {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let (charger, outages) =
            (context.books.get_charger(&self.charger)?, ChargerOutages::new(&context.books.office));
        let outages = outages.draft_cancellation(charger, self.included_time, context.time)?;
        announce_outages(context, charger, outages)
    }
}
