//! `cowbridge charger status`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use cowbridge_charger_service::{ChargerConfig, ChargerStatus, query_live_state};
use cowbridge_node::ValleyStatus;
use cowbridge_office::{describe_fault, get_remedy};
use indicatif::DecimalBytes;
use serde_json::json;

use crate::units::{format_clock_offset, format_kwh, format_time};

const MAX_AWAITED_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the status as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(config: &ChargerConfig, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let status = match query_live_state(&config.data_directory)? {
        Some(state) => state.status,
        None => ChargerStatus::new(&config.inspect_charger()?, None, None),
    };
    if arguments.json {
        println!("{:#}", json!(status));
    } else {
        print_ledger(&status);
        print_stations(&status);
    }
    Ok(ExitCode::SUCCESS)
}

fn print_ledger(status: &ChargerStatus) {
    let format_answer =
        |reason: &Option<String>| reason.as_ref().map_or("yes".into(), |reason| format!("no: {reason}"));
    println!("Charger:    {}", status.charger);
    println!("Release:    {}, ledger format {}", status.software_version, status.active_format);
    if let Some(update) = &status.update {
        println!("Update:     {}: {}", update.version, update.state);
    }
    if let Some(need) = status.upgrade_need {
        println!("Upgrade:    {need}");
    }
    if status.clock_offset_minutes != 0 {
        println!(
            "Clock:      {}; set it, because it dates the sales",
            format_clock_offset(status.clock_offset_minutes)
        );
    }
    if let Some(absence) = status.ledger_key_absence {
        println!("Key:        {absence}");
    }
    println!("Selling:    {}", format_answer(&status.not_selling_reason));
    println!("Voting:     {}", format_answer(&status.not_voting_reason));
    println!("Sessions:   {} open", status.open_session_count);
    println!("Ledger:     {} of {} entries final", status.final_entry_count, status.held_entry_count);
    if let Some(sequence) = status.last_entry {
        println!("Last entry: {sequence}");
    }
    println!("Behind by:  {} entries", status.missing_entry_count);
    print_valleys(&status.valleys);
    if status.skipped_record_count > 0 {
        println!("Lacking:    {} office records before the newest that it holds", status.skipped_record_count);
    }
    for log in status.lacking.iter().take(MAX_AWAITED_COUNT) {
        if let Some(number) = log.missing_record {
            println!("Lacking:    office record {number}, which the log of {} cites", log.charger);
        }
        if log.missing_entry_count > 0 {
            println!("Lacking:    {} entries of {}", log.missing_entry_count, log.charger);
        }
    }
    if let Some(count @ 1..) = status.lacking.len().checked_sub(MAX_AWAITED_COUNT) {
        println!("Lacking:    entries or records for {count} more logs, which --json lists");
    }
    if status.recovering_log_count > 0 {
        println!("Recovering: {} logs; `charger import` is faster than phones", status.recovering_log_count);
    }
    if let Some(contacts) = status.contacts {
        let period = if contacts.uptime_hours < 24 { "since the start" } else { "in 24 hours" };
        let advice = if contacts.has_too_few_windows { "; too few to keep up, so use `charger import`" } else { "" };
        println!("Contacts:   {} complete {period}{advice}", contacts.complete_contact_count);
    }
    println!("Disk:       {}", DecimalBytes(status.data_bytes));
    if !status.convicted.is_empty() {
        println!("Convicted:  {}", status.convicted.join(", "));
    }
    if !status.refused_plans.is_empty() {
        let valleys = status.refused_plans.join(", ");
        println!("Stalled:    the office has changed the validators of {valleys}, and this charger does not follow");
        println!("            check follow_plans and min_plan_tolerance, and that its sets contain the office's");
    }
    for awaited in status.waiting_for.iter().take(MAX_AWAITED_COUNT) {
        let statement = awaited.statement_time.map_or("none since the start".into(), format_time);
        let (name, entry_count) = (&awaited.charger, awaited.unaccepted_entry_count);
        println!("Waiting:    for {name} to accept {entry_count} entries; last statement: {statement}");
    }
    if let Some(count @ 1..) = status.waiting_for.len().checked_sub(MAX_AWAITED_COUNT) {
        println!("Waiting:    for {count} more, which --json lists");
    }
}

fn format_valley_names(valleys: &[&ValleyStatus]) -> String {
    let names = Vec::from_iter(valleys.iter().take(MAX_AWAITED_COUNT).map(|status| status.valley.as_str())).join(", ");
    match valleys.len().saturating_sub(MAX_AWAITED_COUNT) {
        0 => names,
        count => format!("{names} and {count} more, which --json lists"),
    }
}

fn print_valleys(valleys: &[ValleyStatus]) {
    let (mut by_state, mut by_cause) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for status in valleys {
        by_state.entry((status.state, status.is_being_applied)).or_default().push(status);
        status.missing_entry_cause.inspect(|cause| by_cause.entry(cause.to_string()).or_default().push(status));
    }
    for (&(state, is_being_applied), valleys) in by_state.iter().rev() {
        let name = if is_being_applied { "being applied" } else { state.get_name() };
        println!("Valleys:    {name}: {}", format_valley_names(valleys));
    }
    let pruned = Vec::from_iter(valleys.iter().filter(|status| status.pruned_entry_count > 0));
    if let entry_count @ 1.. = pruned.iter().map(|status| status.pruned_entry_count).sum::<u64>() {
        println!("Pruned:     {entry_count} old entries in {}", format_valley_names(&pruned));
    }
    for (cause, valleys) in by_cause {
        let entry_count = valleys.iter().map(|status| status.missing_entry_count).sum::<u64>();
        println!("Lacking:    {entry_count} entries in {}: {cause}", format_valley_names(&valleys));
    }
}

fn print_stations(status: &ChargerStatus) {
    let Some(status) = &status.stations else { return };
    for station in &status.stations {
        let link = station.version.map_or("offline".into(), |version| format!("connected, {version:?}"));
        println!("Station:    {} is {link}", station.id);
        for connector in &station.connectors {
            println!("            connector {}: {:?}", connector.number, connector.state);
            for observed in status.faults.iter().filter(|observed| observed.fault.connector == connector.number) {
                let (fault, minutes) = (&observed.fault, observed.duration_s / 60);
                println!("              {} (for {minutes} min). {}", describe_fault(fault), get_remedy(fault.cause));
            }
        }
        if let Some(error_s) = station.clock_error_s {
            println!("            clock error: {error_s:+} s");
        }
        if !station.rejected_settings.is_empty() {
            println!("            rejected settings: {}", station.rejected_settings.join(", "));
        }
    }
    for session in &status.sessions {
        let (delivered, paid) = (format_kwh(session.delivered_wh), format_kwh(session.paid_wh));
        let flags: String = session.flags.iter().map(|flag| format!(", {flag}")).collect();
        let state = if session.is_closed { "closed" } else { "open" };
        let (sequence, connector) = (session.sequence, session.connector);
        println!("Session:    entry {sequence} on connector {connector}: {delivered} of {paid}, {state}{flags}");
    }
    let (excess, unattributed) = (format_kwh(status.excess_wh), format_kwh(status.unattributed_wh));
    println!("Unpaid:     {excess} above payments, {unattributed} outside sessions");
    println!("Faults:     {} connectors, station clocks or recent sessions", status.count_faults());
}
