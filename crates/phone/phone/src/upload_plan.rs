//! Which entries a phone gives to a charger. Usually all that it lacks fit. The order matters to a charger that sees
//! few phones, and those set the 99th percentile of the time to finality. These functions read only their arguments.

use std::sync::Arc;

use cowbridge_ledger::{Chain, ChainAccess, prefetch_chains};
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, EntryId, Segment, ValleyIndex, Valleys};
use cowbridge_sync::{
    CertifiedValleys, MAX_OUT_OF_ORDER_LEAD, MissingDataReport, NO_AUTHORIZATIONS, Piece, Salt, Summary,
};

/// The other end of a contact.
#[derive(Clone, Copy)]
pub(crate) struct Recipient<'a> {
    /// `None` for the office.
    pub charger: Option<ChargerId>,
    pub summary: &'a Summary,
    pub salt: &'a Salt,
    /// What it asks the phone to fetch for another charger.
    pub missing_data: &'a MissingDataReport,
    /// The entries of the driver's own receipts that are not final yet.
    pub pending_entries: &'a [EntryId],
}

/// A log that has grown by more since a pending receipt has been there to give its authorizations to other phones.
pub(crate) const RECEIPT_AUTHORIZATION_RANGE: u32 = 2 * BLOCK_LENGTH;

/// Returns the entry from which the recipient gets authorizations unasked. A log that ends soon after a pending receipt
/// may be that of a destroyed charger, and then this phone may hold the last copy. Validators check entries in order,
/// so the receipt needs all earlier ones too.
fn find_unrequested_start(log: ChargerId, chain: &Chain, recipient: Recipient, end: u32) -> Option<u32> {
    let sequence =
        recipient.pending_entries.iter().filter(|entry| entry.log == log).map(|entry| entry.sequence).max()?;
    if end.saturating_sub(sequence) > RECEIPT_AUTHORIZATION_RANGE {
        return None;
    }
    let first = recipient.summary.get_log(log).claimed_length;
    let starts = chain.list_after(first).iter().map(|segment| segment.get_authorized_start().max(first));
    starts.take_while(|&start| start <= sequence).find(|&start| chain.find_authorized_end(start) > sequence)
}

/// Plans the requested authorizations of a log of which the charger takes no more entries. Checking those that it holds
/// opens the log again. It refuses a segment that goes beyond its tip, so the piece has only whole blocks.
fn plan_closed_log(log: ChargerId, chain: &Chain, summary: &Summary) -> Option<Piece> {
    let position = summary.get_log(log);
    let start = position.authorized_end;
    let end = chain.find_authorized_end(start).min(position.end / BLOCK_LENGTH * BLOCK_LENGTH);
    let is_requested = position.requests_authorizations && !summary.convicted.contains(&log);
    (is_requested && start < end).then_some(Piece {
        log,
        entries: start..end,
        authorized_start: start,
        has_start_hash: true,
    })
}

/// Plans what continues the charger's tip of `log` or, if the tips conflict, the evidence of that. The entries below
/// `certified_length` need no authorizations.
fn plan_pieces(
    log: ChargerId,
    chain: &Chain,
    recipient: Recipient,
    is_stripped: bool,
    certified_length: u32,
) -> [Option<Piece>; 2] {
    let position = recipient.summary.get_log(log);
    if position.is_closed {
        return [None, plan_closed_log(log, chain, recipient.summary).filter(|_| !is_stripped)];
    }
    let hash = chain.get_hash(position.end).filter(|_| position.end > 0);
    if hash.is_some_and(|hash| recipient.salt.compute_fingerprint(hash) != position.fingerprint) {
        let length = if chain.find_segment(position.end - 1).is_some() { position.end } else { position.end + 1 };
        return [None, (!recipient.summary.convicted.contains(&log)).then(|| Piece::expose_fork(log, length))];
    }
    let end = chain.find_contiguous_end(position.end);
    let find_unrequested = || find_unrequested_start(log, chain, recipient, end).unwrap_or(NO_AUTHORIZATIONS);
    let authorized_start = match (position.requests_authorizations, is_stripped) {
        (true, false) => position.authorized_end.max(certified_length),
        (false, false) => find_unrequested(),
        // A short upload repeats no entry.
        (_, true) => find_unrequested().max(position.end),
    };
    let piece = Piece { log, entries: position.end..end, authorized_start, has_start_hash: false };
    piece.include_authorizations(if authorized_start < position.end {
        chain.find_authorized_end(authorized_start)
    } else {
        0
    })
}

/// Lists, in ascending order, those of `log_count` logs of which the recipient may lack entries or authorizations.
fn list_differing_logs(recipient: Recipient, log_count: u32) -> Vec<ChargerId> {
    let Some(listing) = &recipient.summary.listing else { return ChargerId::range(0..log_count).collect() };
    let logs = listing.logs.list_logs().iter().copied().chain(recipient.pending_entries.iter().map(|entry| entry.log));
    let mut logs = Vec::from_iter(logs.filter(|log| log.0 < log_count));
    logs.sort();
    logs.dedup();
    logs
}

/// The part of a short upload that belongs to one valley.
pub(crate) struct ValleyPieces {
    pub valley: ValleyIndex,
    pub pieces: Vec<Piece>,
    /// The prefixes of `pieces` that need no statement.
    pub certified_pieces: Vec<Piece>,
}

impl ValleyPieces {
    fn new(valley: ValleyIndex, pieces: Vec<Piece>, summary: &Summary, certified: &CertifiedValleys) -> Self {
        let find_prefix = |piece: &Piece| {
            let length = certified.get_length(piece.log);
            // The charger may have a newer certificate than the phone.
            let length = if length > 0 { length.max(summary.get_log(piece.log).claimed_length) } else { 0 };
            Some(piece.clone().truncate_entries(length.saturating_sub(piece.entries.start)))
                .filter(|it| !it.entries.is_empty())
        };
        Self { valley, certified_pieces: pieces.iter().filter_map(find_prefix).collect(), pieces }
    }
}

/// Entries to send, in order of priority.
pub(crate) struct UploadPlan {
    /// Those of the accused logs come first. These are all pieces, unless the upload is short.
    pub leading_pieces: Vec<Piece>,
    /// The others, for every valley that the charger follows.
    pub followed_valleys: Vec<ValleyPieces>,
    /// Those for every other valley. They follow the records.
    pub distant_valleys: Vec<ValleyPieces>,
    /// The entries that a short upload to a low-traffic charger has stripped, again with their authorizations.
    pub authorized_pieces: Vec<Piece>,
}

/// Plans the entries in `chains` that the recipient lacks. `accused` are the logs against which the upload brings an
/// accusation. The upload is *short* if the entries exceed `budget_bytes`.
pub(crate) fn plan_upload(
    chains: &[Arc<Chain>],
    valleys: &Valleys,
    recipient: Recipient,
    accused: &[ChargerId],
    certified: &CertifiedValleys,
    budget_bytes: usize,
) -> UploadPlan {
    let Recipient { charger, summary, .. } = recipient;
    let logs = list_differing_logs(recipient, chains.len().min(summary.logs.len()) as u32);
    let plan_all = |is_stripped, get_certified_length: &dyn Fn(ChargerId) -> u32| {
        let logs =
            prefetch_chains(logs.iter().copied(), |log| (&chains[log], ChainAccess::Hash(summary.get_log(log).end)));
        Vec::from_iter(
            logs.flat_map(|log| plan_pieces(log, &chains[log], recipient, is_stripped, get_certified_length(log)))
                .flatten(),
        )
    };
    let (mut pieces, mut authorized_pieces) = (plan_all(false, &|_| 0), Vec::new());
    let (mut followed_valleys, mut distant_valleys) = (Vec::new(), Vec::new());
    if estimate_bytes(&pieces) > budget_bytes {
        pieces = plan_all(false, &|log| certified.get_length(log));
        if summary.is_low_traffic {
            authorized_pieces = std::mem::replace(&mut pieces, plan_all(true, &|_| 0));
            authorized_pieces.retain_mut(|piece| {
                let start = piece.authorized_start.max(piece.entries.start);
                piece.entries = start..piece.entries.end.min(chains[piece.log].find_authorized_end(start));
                piece.has_start_hash = true;
                !piece.entries.is_empty()
            });
            recipient.salt.derive_salt("authorizations").rotate_items(&mut authorized_pieces);
        }
        let mut groups = vec![Vec::new(); valleys.list_valleys().len()];
        // A recovering charger sells again once it has its own log.
        pieces.retain(|piece| {
            let is_leading = Some(piece.log) == charger || accused.contains(&piece.log);
            let valley = valleys.find_valley(piece.log).filter(|_| !is_leading);
            valley.map(|valley| groups[usize::from(valley)].push(piece.clone())).is_none()
        });
        let mut take_group =
            |valley| ValleyPieces::new(valley, std::mem::take(&mut groups[usize::from(valley)]), summary, certified);
        [followed_valleys, distant_valleys] = order_valleys(valleys, charger, summary, recipient.salt)
            .map(|order| order.into_iter().map(&mut take_group).collect());
    }
    if !accused.is_empty() {
        // The smallest first, so that a false accusation against a flood cannot delay a true one.
        pieces
            .sort_by_cached_key(|piece| if accused.contains(&piece.log) { piece.estimate_bytes() } else { usize::MAX });
    }
    UploadPlan { leading_pieces: pieces, followed_valleys, distant_valleys, authorized_pieces }
}

/// Returns whether the charger with `summary` can compute the hash at `length` of `log`, once it holds `lengths`,
/// indexed by log.
pub(crate) fn holds_hash(summary: &Summary, lengths: &[u32], log: ChargerId, length: u32) -> bool {
    !summary.get_log(log).is_skipped && lengths.get(log.to_index()).is_some_and(|&held_length| length <= held_length)
}

pub(crate) fn estimate_bytes(pieces: &[Piece]) -> usize {
    pieces.iter().map(Piece::estimate_bytes).sum()
}

/// Returns the valleys that the charger follows, and the others, each in the order in which a short upload takes them.
/// Those that its drivers wait for lead, and count as followed.
///
/// A low-traffic charger gets the rest in the same order from every phone, nearest first. It then keeps as many valleys
/// current as its windows allow, instead of lagging in all. A busier one gets them from a random valley on, or all
/// phones would bring the same ones into an area that has been cut off.
fn order_valleys(
    valleys: &Valleys,
    charger: Option<ChargerId>,
    summary: &Summary,
    salt: &Salt,
) -> [Vec<ValleyIndex>; 2] {
    let mut order = Vec::from_iter(valleys.list_valleys().map(|(valley, _)| valley));
    let own_valley = charger.and_then(|log| valleys.find_valley(log)).filter(|_| summary.is_low_traffic);
    let first_index = own_valley.map_or_else(|| salt.select_index(order.len()), usize::from);
    order.rotate_left(first_index);
    let mut ranks = vec![None; order.len()];
    let named_logs = summary.priority_logs.iter().chain(summary.followed_logs.iter().flatten());
    for (rank, valley) in named_logs.map(|&log| valleys.find_valley(log)).enumerate() {
        let rank = if summary.is_low_traffic { rank } else { rank.min(summary.priority_logs.len()) };
        valley.into_iter().for_each(|valley| _ = ranks[usize::from(valley)].get_or_insert(rank));
    }
    order.sort_by_key(|&valley| ranks[usize::from(valley)].unwrap_or(usize::MAX));
    let is_followed = |&valley: &ValleyIndex| summary.followed_logs.is_none() || ranks[usize::from(valley)].is_some();
    let distant = order.split_off(order.partition_point(is_followed));
    [order, distant]
}

/// Plans the whole blocks beyond a gap after `lengths`, which the charger keeps until other phones close the gap.
pub(crate) fn plan_out_of_order_blocks(chains: &[Arc<Chain>], summary: &Summary, lengths: &[u32]) -> Vec<Piece> {
    let mut pieces = Vec::<Piece>::new();
    for ((log, chain), (position, &length)) in ChargerId::enumerate(chains).zip(summary.logs.iter().zip(lengths)) {
        let is_missing = |segment: &&Segment| {
            segment.is_whole_block()
                && length < segment.get_start()
                && segment.get_end() <= position.end.max(position.claimed_length).saturating_add(MAX_OUT_OF_ORDER_LEAD)
                && !summary.has_out_of_order_block(log, segment.get_block_index())
                && !summary.convicted.contains(&log)
        };
        for segment in chain.list_after(length).iter().filter(is_missing) {
            match pieces.last_mut() {
                Some(piece) if (piece.log, piece.entries.end) == (log, segment.get_start()) => {
                    piece.entries.end = segment.get_end()
                }
                _ => {
                    let entries = segment.get_start()..segment.get_end();
                    pieces.push(Piece { log, entries, authorized_start: NO_AUTHORIZATIONS, has_start_hash: true });
                }
            }
        }
    }
    pieces
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use cowbridge_protocol::{ChargerInfo, Directory, LedgerKey, PublicKey, Roster, SecretKey};
    use cowbridge_sync::LogPosition;

    use super::*;

    const LOG: ChargerId = ChargerId(0);
    const NONE: u32 = NO_AUTHORIZATIONS;

    /// It has five valleys of one charger.
    fn build_directory() -> Directory {
        let describe_charger = |index| ChargerInfo {
            name: format!("charger-{index}"),
            key: PublicKey([0; _]),
            valley: format!("valley-{index}"),
            position: None,
            daily_sessions: 1.0,
        };
        let (office_key, chargers) = (PublicKey([0; _]), (0..5).map(describe_charger).collect());
        Directory::new(Roster { office_key, start_time: 0, chargers, habits: None, openings_hash: [0; _] })
    }

    /// Returns the `held_blocks` of a log of five whole blocks, with all authorizations.
    fn build_chain(held_blocks: &[u32]) -> Chain {
        let (directory, keys) = (build_directory(), (SecretKey::from([1; 32]), LedgerKey([2; _])));
        let (mut chain, mut tip) = (Chain::default(), None);
        for index in 0..5 {
            let plaintexts = [[&[1_u8][..]; 2]; BLOCK_LENGTH as usize];
            let block = Segment::append_entries(&directory, (&keys.0, &keys.1), LOG, tip.as_ref(), &plaintexts);
            held_blocks.contains(&index).then(|| chain.insert(block.clone()));
            tip = Some(block);
        }
        chain
    }

    fn build_piece((entries, authorized_start, has_start_hash): (Range<u32>, u32, bool)) -> Piece {
        Piece { log: LOG, entries, authorized_start, has_start_hash }
    }

    #[test]
    fn pieces_continue_the_tip_with_the_authorizations_that_the_charger_needs() {
        let (chain, salt, missing_data) = (build_chain(&[0, 1, 2, 4]), Salt([3; 16]), MissingDataReport::default());
        let build_relay = |end| LogPosition {
            end,
            fingerprint: chain.get_hash(end).map_or(0, |hash| salt.compute_fingerprint(hash)),
            ..LogPosition::default()
        };
        let build_voter =
            |end, authorized_end| LogPosition { requests_authorizations: true, authorized_end, ..build_relay(end) };
        let forked = LogPosition { fingerprint: !build_relay(70).fingerprint, ..build_relay(70) };
        let close_log = |position| LogPosition { is_closed: true, ..position };
        // The position, `is_stripped`, `certified_length`, the sequence number of a pending receipt, and the piece.
        for (position, is_stripped, certified_length, pending_sequence, expected) in [
            (build_relay(0), false, 0, None, Some((0..192, NONE, false))),
            (build_relay(70), false, 0, None, Some((70..192, NONE, false))),
            (build_relay(192), false, 0, None, None),
            (build_relay(256), false, 0, None, Some((256..320, NONE, false))),
            (build_voter(70, 70), false, 0, None, Some((70..192, 70, false))),
            (build_voter(70, 10), false, 0, None, Some((10..192, 10, true))),
            (build_voter(70, 10), false, 100, None, Some((70..192, 100, false))),
            (build_voter(70, 10), true, 0, None, Some((70..192, NONE, false))),
            (build_relay(70), false, 0, Some(64), Some((0..192, 0, true))),
            (build_relay(70), true, 0, Some(64), Some((70..192, 70, false))),
            (build_relay(70), false, 0, Some(63), Some((70..192, NONE, false))),
            (forked, false, 0, None, Some((69..70, NONE, true))),
            (close_log(build_relay(70)), false, 0, None, None),
            (close_log(build_voter(70, 10)), false, 0, None, Some((10..64, 10, true))),
            (close_log(build_voter(70, 10)), true, 0, None, None),
        ] {
            let summary = &Summary { logs: vec![position], ..Summary::default() };
            let pending_entries = &Vec::from_iter(pending_sequence.map(|sequence| EntryId { log: LOG, sequence }));
            let recipient =
                Recipient { charger: None, summary, salt: &salt, missing_data: &missing_data, pending_entries };
            assert_eq!(
                plan_pieces(LOG, &chain, recipient, is_stripped, certified_length),
                [None, expected.map(build_piece)],
                "{position:?} is_stripped={is_stripped} pending_sequence={pending_sequence:?}"
            );
        }
    }

    #[test]
    fn blocks_beyond_a_gap_go_in_runs_unless_the_charger_has_them_or_a_conviction() {
        let chains = [Arc::new(build_chain(&[0, 2, 3, 4]))];
        for (held_block, is_convicted, expected) in
            [(None, false, vec![(128, 320)]), (Some(3), false, vec![(128, 192), (256, 320)]), (None, true, vec![])]
        {
            let build_run = |first_index| cowbridge_sync::BlockRun { log: LOG, first_index, block_count: 1 };
            let summary = Summary {
                logs: vec![LogPosition::default()],
                out_of_order_blocks: held_block.map(build_run).into_iter().collect(),
                convicted: is_convicted.then_some(LOG).into_iter().collect(),
                ..Summary::default()
            };
            let expected =
                Vec::from_iter(expected.into_iter().map(|(start, end)| build_piece((start..end, NONE, true))));
            assert_eq!(plan_out_of_order_blocks(&chains, &summary, &[64]), expected, "held_block={held_block:?}");
        }
    }

    #[test]
    fn valleys_go_by_priority_then_by_distance_and_those_not_followed_go_last() {
        let directory = build_directory();
        let list_logs = |indexes: &[u32]| Vec::from_iter(indexes.iter().copied().map(ChargerId));
        // Charger 2 sends the summary. The default salt selects valley 0.
        for (is_low_traffic, priority_logs, followed_logs, expected) in [
            (true, vec![], None, [vec![2, 3, 4, 0, 1], vec![]]),
            (true, vec![2, 0], None, [vec![2, 0, 3, 4, 1], vec![]]),
            (true, vec![2, 4], Some(vec![2, 1, 0, 3, 4]), [vec![2, 4, 1, 0, 3], vec![]]),
            (true, vec![2, 4], Some(vec![2, 1, 1, 99]), [vec![2, 4, 1], vec![3, 0]]),
            (true, vec![], Some(vec![]), [vec![], vec![2, 3, 4, 0, 1]]),
            (false, vec![3], None, [vec![3, 0, 1, 2, 4], vec![]]),
            (false, vec![3], Some(vec![2, 1]), [vec![3, 1, 2], vec![0, 4]]),
        ] {
            let (priority_logs, followed_logs) = (list_logs(&priority_logs), followed_logs.as_deref().map(list_logs));
            let summary = Summary { is_low_traffic, priority_logs, followed_logs, ..Summary::default() };
            let orders = order_valleys(directory.get_valleys(), Some(ChargerId(2)), &summary, &Salt::default());
            assert_eq!(orders.map(|order| Vec::from_iter(order.into_iter().map(usize::from))), expected, "{summary:?}");
        }
    }
}
