//! Every charger ends with the certified heads of the ledger, even if its windows cannot carry the entries.

use super::Findings;
use super::convergence::{find_due_entries, iterate_due_sessions};
use super::drain::Drain;
use crate::run::Run;

pub fn check_certified_heads(run: &Run, findings: &mut Findings) {
    let replicas = run.record.replicas.iter().filter(|replica| run.is_survivor[replica.charger]);
    let Some(reference) = replicas.clone().min_by_key(|replica| replica.charger) else { return };
    // The record of an earlier release has no such digests.
    if replicas.clone().all(|replica| replica.certified_digest.is_none()) {
        return;
    }
    let drain = Drain::new(run);
    for replica in replicas {
        let is_equal = replica.certified_digest == reference.honest_digest;
        findings.require_after_drain(drain.find_head_reason(replica.charger), is_equal, || {
            let (id, reference_id) = (run.get_charger_id(replica.charger), run.get_charger_id(reference.charger));
            format!("the certified_digest of charger_id={id} is not the honest_digest of charger_id={reference_id}")
        });
    }
    for session in iterate_due_sessions(run) {
        for (&observer, time) in run.survivors.iter().zip(&session.certified_times) {
            findings.require_after_drain(drain.find_head_reason(observer), time.is_some(), || {
                let entry = run.describe_entry(session.plug_in.charger, session.receipt.sequence);
                format!("certified.csv has no row of observer_id={} for {entry}", run.get_charger_id(observer))
            });
        }
    }
    let due_entries = find_due_entries(run);
    for end in run.iterate_surviving_log_ends() {
        let Some(due) = due_entries.get(&end.charger) else { continue };
        let length = end.certified_length.max(end.final_length);
        findings.require_after_drain(drain.find_head_reason(end.observer), due.sequence < length, || {
            let (entry, observer) = (run.describe_entry(due.charger, due.sequence), run.get_charger_id(end.observer));
            format!(
                "{entry} was final by time={}, but observer_id={observer} ends with certified_length={length}",
                due.time
            )
        });
    }
}
