//! What a charger asks for first when its windows are too few for all the updates.

use cowbridge_ledger::{Dependency, Rejection};
use cowbridge_protocol::ChargerId;
use cowbridge_sync::MAX_PRIORITY_LOG_COUNT;

use crate::Replica;

/// Lists one log of each valley that this charger's own drivers wait for, most urgent first: the own one, which
/// holds their receipts, and those of the transfers that are on their way here. Finality comes by whole valleys.
/// The valleys of `further_logs` fill the rest of the list.
pub(super) fn list_priority_logs(replica: &Replica, further_logs: &[ChargerId]) -> Vec<ChargerId> {
    let Some(own_log) = replica.get_own_log() else { return Vec::new() };
    let find_awaited_log = |id: ChargerId| match replica.get_log(id).get_rejection() {
        Some(&Rejection::Pending(Dependency::Transfer { log, .. })) if replica.has_log(log) => Some(log),
        _ => None,
    };
    let sources = replica.list_notices().filter(|(id, notice)| {
        matches!(notice.kind, crate::NoticeKind::IncomingTransfer { .. })
            && !replica.is_transfer_spendable(cowbridge_protocol::EntryId { log: *id, sequence: notice.sequence })
    });
    let valleys = replica.get_directory().get_valleys();
    let get_valley = |id| valleys.find_valley(id);
    let neighbors = get_valley(own_log).into_iter().flat_map(|valley| &valleys.get_valley(valley).logs).copied();
    let logs = [own_log].into_iter().chain(sources.map(|(id, _)| id)).chain(neighbors);
    let mut selected = Vec::new();
    for id in logs.flat_map(|id| [Some(id), find_awaited_log(id)]).flatten().chain(further_logs.iter().copied()) {
        if selected.len() < MAX_PRIORITY_LOG_COUNT && selected.iter().all(|&other| get_valley(other) != get_valley(id))
        {
            selected.push(id);
        }
    }
    selected
}

/// Returns whether sales and finality here go on without the missing records. A charger that recovers its own log
/// sells only once it has all that the log cites, and the office finalizes only what it has applied.
pub(super) fn can_defer_records(replica: &Replica) -> bool {
    replica
        .get_own_log()
        .map(|id| replica.get_log(id))
        .is_some_and(|log| log.get_rejection().is_none() && !log.is_recovering())
}
