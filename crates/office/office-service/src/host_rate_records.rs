//! Signs the events of hosts' rates, and publishes each charger's present and scheduled rates for the audits.

use cowbridge_office::{TariffDrafts, TariffSigner, draft_host_payouts};
use cowbridge_protocol::PublicRecord;
use cowbridge_treasury::{HostRates, Tenures};

use crate::Context;
use crate::host_rates::round_to_entry_time;

/// Keeps a record at a few kilobytes.
const MAX_RECORD_EVENT_COUNT: usize = 64;

/// Applies the office's records, and the stored events, to the hosts and rates of the open period.
pub(crate) fn update_host_rates(context: &Context) -> anyhow::Result<()> {
    let (office, treasury) = (&context.books.office, &context.books.treasury);
    Tenures::new(treasury).apply_records(office)?;
    let rates = HostRates::new(treasury);
    rates.update_rates(office, context.time)?;
    if context.books.require_all_records().is_ok() {
        rates.adopt_legacy_rates(context.time)?;
    }
    Ok(())
}

/// Returns the records that give each charger its host's rates from now on. During a hold they wait for the duties.
pub(crate) fn draft_publication(context: &Context) -> anyhow::Result<Vec<PublicRecord>> {
    update_host_rates(context)?;
    if context.books.require_all_records().is_err() {
        return Ok(Vec::new());
    }
    let (rates, drafts) = (HostRates::new(&context.books.treasury), TariffDrafts::new(&context.books.office));
    let (present_time, mut changes) = (round_to_entry_time(context, context.time), Vec::new());
    for (charger, payee) in rates.take_unpublished_hosts()? {
        let schedule = rates.list_current_rates(&payee, present_time)?;
        if schedule != drafts.list_payout_schedule(charger, present_time) {
            changes.extend(schedule.into_iter().map(|(start_time, rate)| (start_time, rate, charger)));
        }
    }
    Ok(draft_host_payouts(changes))
}

/// Signs the new events and then the `records` of [`draft_publication`], unless this is a dry run.
pub(crate) fn sign_publication(context: &mut Context, records: Vec<PublicRecord>) -> anyhow::Result<()> {
    let (events, time) = (HostRates::new(&context.books.treasury).take_unsigned_events()?, context.time);
    if context.is_dry_run {
        return Ok(());
    }
    let office = &mut context.books.office;
    // The record must name a charger, although these events concern none.
    let roster = TariffDrafts::new(office).get_directory().get_roster();
    let (charger, _) = roster.list_chargers().next().expect("a roster has a charger");
    events.chunks(MAX_RECORD_EVENT_COUNT).try_for_each(|events| office.sign_host_events(charger, events, time))?;
    Ok(TariffSigner::new(office).sign_records(records, time)?)
}

/// Publishes what an upgrade, a restore or a new charger has changed.
pub(crate) fn publish_host_rates(context: &mut Context) -> anyhow::Result<()> {
    let records = draft_publication(context)?;
    sign_publication(context, records)
}
