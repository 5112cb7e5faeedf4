//! What must hold for every honest charger after every start and every contact.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_audit::{Outcome, RunRecord};
use cowbridge_ledger::{LogState, Posting, PostingKind, Transfer};
use cowbridge_node::{Node, Unavailable};
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, DriverId, Hash};
use cowbridge_scenario::Scenario;

use crate::final_ancestry::FinalAncestry;

/// The share of a window that one charger's statement, or the evidence against it, may take: 3%.
const MAX_RELAYED_ITEM_BYTES: usize = cowbridge_sync::DEFAULT_WINDOW_BYTES as usize * 3 / 100;

/// The longest prefix of one log that any honest charger has finalized.
struct FinalLog {
    /// The hash after each entry.
    hashes: Vec<Hash>,
    state: LogState,
    /// By length: the hashes beyond `hashes` that are final at a charger which cannot replay them.
    unreplayed_hashes: BTreeMap<u32, Hash>,
    /// The most that a charger has finalized of a log that it applies, if it has pruned a citation before that.
    required_length: u32,
}

/// Escrow recomputed from postings in signed arithmetic, so that it does not rest on the ledger's own checks.
#[derive(Default)]
struct Escrows {
    balances_wh: BTreeMap<(ChargerId, DriverId), i64>,
    /// Transfers out, by source and sequence number.
    transfers: BTreeMap<(ChargerId, u32), Transfer>,
    /// Transfers in, with the source and sequence number that they cite.
    arrivals: Vec<((ChargerId, u32), Transfer)>,
}

pub struct Invariants {
    tampered: BTreeSet<ChargerId>,
    /// False if the tampered chargers may be a splitting set: nothing is then promised across chargers.
    is_intertwined: bool,
    /// Of the roster. Successor logs are checked too.
    log_count: u32,
    logs: BTreeMap<ChargerId, FinalLog>,
    escrows: Escrows,
    /// Per observer and log: the longest prefix that the observer has reported final, across restarts.
    reported: BTreeMap<(ChargerId, ChargerId), (u32, Hash)>,
    ancestry: FinalAncestry,
    /// Like `reported`, the greatest certified length.
    certified_lengths: BTreeMap<(ChargerId, ChargerId), u32>,
}

impl Invariants {
    pub fn new(log_count: u32, tampered: BTreeSet<ChargerId>, is_intertwined: bool) -> Self {
        Self {
            tampered,
            is_intertwined,
            log_count,
            logs: BTreeMap::new(),
            escrows: Escrows::default(),
            reported: BTreeMap::new(),
            ancestry: FinalAncestry::default(),
            certified_lengths: BTreeMap::new(),
        }
    }

    pub fn check_node(&mut self, observer: ChargerId, node: &Node) -> anyhow::Result<()> {
        let directory = node.get_replica().get_directory();
        let framed = node.get_evidence().keys().find(|&&log| !self.tampered.contains(&directory.get_voter(log)));
        anyhow::ensure!(framed.is_none(), "honest charger={framed:?} is convicted");
        anyhow::ensure!(node.get_own_state().err() != Some(Unavailable::Halted), "it has halted");
        let statement_sizes = node.get_statements().list_statements().map(|statement| statement.as_bytes().len());
        let item_bytes =
            node.get_evidence().values().map(|evidence| encode(evidence).len()).chain(statement_sizes).max();
        anyhow::ensure!(
            item_bytes <= Some(MAX_RELAYED_ITEM_BYTES),
            "it relays item_bytes={item_bytes:?} of one charger"
        );
        let successors = directory.list_chargers().map(|(log, _)| log).filter(|&log| directory.is_successor_log(log));
        for log in ChargerId::range(0..self.log_count).chain(successors) {
            self.check_irreversibility(observer, node, log)?;
            if self.is_intertwined {
                self.check_agreement(node, log)?;
            }
            self.check_certified_head(observer, node, log)?;
        }
        self.escrows.match_arrivals()
    }

    /// A node with an old or empty disk may withhold finality while it recovers, but never report another entry.
    fn check_irreversibility(&mut self, observer: ChargerId, node: &Node, log: ChargerId) -> anyhow::Result<()> {
        let replica = node.get_replica();
        let claim = replica.get_final_claim(log).expect("a final prefix is held");
        let start_length = replica.get_start_length(log);
        self.ancestry.record_prefix(claim, |length| replica.get_hash(log, length).filter(|_| length >= start_length));
        let reported = self.reported.entry((observer, log)).or_insert((claim.length, claim.hash));
        if claim.length < reported.0 {
            let is_recovering = node.get_log_status(log).is_some_and(|status| status.is_recovering);
            anyhow::ensure!(
                is_recovering,
                "the final length of log={log} fell from {} to {}",
                reported.0,
                claim.length
            );
        } else {
            // Below its start the node has no hashes. The entries there must be final at some honest charger.
            let hash = match reported.0 < start_length {
                true => self.ancestry.find_hash(claim, reported.0),
                false => replica.get_hash(log, reported.0),
            };
            anyhow::ensure!(
                hash == Some(reported.1),
                "the final prefix of length={} of log={log} does not extend the reported one of length={}",
                claim.length,
                reported.0
            );
            *reported = (claim.length, claim.hash);
        }
        Ok(())
    }

    /// A certified length never falls, and its head agrees with what any honest charger has finalized.
    fn check_certified_head(&mut self, observer: ChargerId, node: &Node, log: ChargerId) -> anyhow::Result<()> {
        let (replica, length) = (node.get_replica(), node.get_replica().get_certified_length(log));
        let old_length = self.certified_lengths.insert((observer, log), length).unwrap_or(0);
        anyhow::ensure!(length >= old_length, "the certified length of log={log} fell from {old_length} to {length}");
        let claim = replica.get_certified_claim(log).filter(|_| self.is_intertwined && length > 0);
        let agrees = claim.is_none_or(|claim| {
            self.logs.get(&log).and_then(|it| it.hashes.get(length as usize - 1)).is_none_or(|it| *it == claim.hash)
        });
        anyhow::ensure!(agrees, "the certified {claim:?} of log={log} conflicts with what is final elsewhere");
        Ok(())
    }

    fn check_agreement(&mut self, node: &Node, log: ChargerId) -> anyhow::Result<()> {
        let create_log = || FinalLog {
            hashes: Vec::new(),
            state: LogState::new(log),
            unreplayed_hashes: BTreeMap::new(),
            required_length: 0,
        };
        let (replica, FinalLog { hashes, state, unreplayed_hashes, required_length }) =
            (node.get_replica(), self.logs.entry(log).or_insert_with(create_log));
        let final_length = replica.get_final_length(log);
        let length = final_length.min(hashes.len() as u32);
        let is_consistent = length == 0 || replica.get_hash(log, length) == Some(hashes[length as usize - 1]);
        anyhow::ensure!(is_consistent, "another entry of log={log} below length={length} is final elsewhere");
        for length in length + 1..=final_length {
            let Some(hash) = replica.get_hash(log, length) else { continue };
            let is_consistent = *unreplayed_hashes.entry(length).or_insert(hash) == hash;
            anyhow::ensure!(is_consistent, "another entry of log={log} at length={length} is final elsewhere");
        }
        let mut postings = Vec::new();
        let is_readable = replica.replay_final_entries(state, |entry| {
            hashes.push(*entry.hash);
            postings.extend(entry.postings.iter().map(|posting| (entry.sequence, posting.clone())));
        });
        *unreplayed_hashes = unreplayed_hashes.split_off(&(hashes.len() as u32 + 1));
        if !is_readable {
            // A charger that has pruned the cited record or transfer leaves the rest to one that holds it.
            let has_pruned =
                replica.has_sparse_records() || replica.list_log_ids().any(|id| replica.get_start_length(id) > 0);
            let is_omitted = has_pruned && replica.is_next_citation_omitted(state.clone());
            anyhow::ensure!(is_omitted, "the final entries of log={log} cannot be replayed");
            *required_length = final_length.max(*required_length);
        }
        postings.iter().try_for_each(|(sequence, posting)| self.escrows.apply_posting(log, *sequence, posting))
    }

    /// Requires at the end of a run that the entries which pruned chargers could not replay have been replayed by
    /// another party. `office` is the last that can.
    pub fn check_complete_replay(&mut self, office: Option<&Node>) -> anyhow::Result<()> {
        let is_incomplete = |log: &FinalLog| (log.hashes.len() as u32) < log.required_length;
        for log in Vec::from_iter(self.logs.iter().filter(|(_, it)| is_incomplete(it)).map(|(&log, _)| log)) {
            office.map(|office| self.check_agreement(office, log)).transpose()?;
            let FinalLog { hashes, required_length, .. } = &self.logs[&log];
            anyhow::ensure!(
                !is_incomplete(&self.logs[&log]),
                "log={log} is final up to required_length={required_length}, but only replayed_length={} was checked",
                hashes.len()
            );
        }
        self.escrows.match_arrivals()
    }
}

impl Escrows {
    fn apply_posting(&mut self, log: ChargerId, sequence: u32, posting: &Posting) -> anyhow::Result<()> {
        let driver = posting.driver;
        let change_wh = match posting.kind {
            PostingKind::OpenAccount { opening_wh: amount_wh }
            | PostingKind::Deposit { amount_wh, .. }
            | PostingKind::RedeemVoucher { amount_wh, .. } => amount_wh.into(),
            PostingKind::TransferOut { destination, amount_wh } => {
                self.transfers.insert((log, sequence), Transfer { destination, driver, amount_wh });
                -i64::from(amount_wh)
            }
            PostingKind::TransferIn { source, sequence, amount_wh } => {
                self.arrivals.push(((source, sequence), Transfer { destination: log, driver, amount_wh }));
                amount_wh.into()
            }
            PostingKind::Recall { amount_wh, .. } => -i64::from(amount_wh),
            ref kind => -kind.get_debit_wh(),
        };
        let balance_wh = self.balances_wh.entry((log, driver)).or_default();
        *balance_wh += change_wh;
        anyhow::ensure!(
            *balance_wh >= 0,
            "driver={driver} has escrow_wh={balance_wh} at sequence={sequence} of log={log}"
        );
        Ok(())
    }

    /// Each final transfer in uses up one final transfer out.
    fn match_arrivals(&mut self) -> anyhow::Result<()> {
        for (source, arrival) in self.arrivals.drain(..) {
            let is_matched = self.transfers.remove(&source) == Some(arrival);
            anyhow::ensure!(is_matched, "transfer in {arrival:?} has no unused final transfer out at {source:?}");
        }
        Ok(())
    }
}

/// No contact fails between an honest phone and an honest charger while neither has a fault, whomever they met before.
pub fn check_honest_contacts(scenario: &Scenario, record: &RunRecord) -> anyhow::Result<()> {
    for plug_in in record.plug_ins.iter().filter(|plug_in| plug_in.outcome == Outcome::Failed) {
        let has_cause = scenario.faults.iter().any(|fault| {
            fault.target == if fault.kind.targets_driver() { plug_in.driver } else { plug_in.charger.0 }
                && (fault.is_active_at(plug_in.time) || fault.kind.is_tampering() || fault.kind.is_cheating())
        });
        anyhow::ensure!(has_cause, "a contact of honest parties failed: {plug_in:?}");
    }
    Ok(())
}
