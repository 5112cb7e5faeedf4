//! The phone's turn: what it gives a charger, and what it asks for.

use std::collections::BTreeSet;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Claim, Directory, Evidence, GROUP_SIZE, RecordNumber};
use cowbridge_sync::{
    ContactError, Link, LogPosition, MAX_WANTED_HEAD_COUNT, Message, Need, RecordSet, Salt, Sender, StatementPosition,
    Summary, WantedHead, trace_branch,
};

use crate::relay::Relay;
use crate::upload_plan::UploadPlan;
use crate::visits::Visit;

const FAR_BEHIND_STATEMENT_INTERVAL_MINUTES: u32 = 7 * 24 * 60;
/// The fewest bytes that an entry takes, for bounding a list of needs by what could arrive.
const MIN_ENTRY_BYTES: usize = 6;
/// These needs come last, so a charger that only pretends to refuse entries gets nothing but spare budget.
const MAX_AUTHORIZATION_NEED_COUNT: usize = 128;

type EvidenceList<'a> = Vec<(ChargerId, &'a Arc<Evidence>)>;

/// Returns all logs from a random group on, so that groups arrive whole and phones differ.
fn order_logs(log_count: usize, salt: &Salt) -> impl Iterator<Item = ChargerId> + Clone + use<> {
    let first = salt.select_index(log_count.div_ceil(GROUP_SIZE)) * GROUP_SIZE;
    (first..log_count).chain(0..first).map(|log| log as ChargerId)
}

impl Relay {
    /// Sends what the peer with `summary` lacks, after `opening_messages`, and then the phone's own summary.
    pub(crate) fn upload(
        &mut self,
        link: &mut Link,
        directory: &Directory,
        (charger, summary, salt): (Option<ChargerId>, &Summary, &Salt),
        opening_messages: &[Message],
        time: i64,
    ) -> Result<(), ContactError> {
        self.board.merge_interest(&summary.statements, time);
        self.merge_wanted_heads(&summary.wanted_heads);
        let own_summary = self.summarize(directory, (charger, summary, salt), link.get_window_bytes(), time);
        let full_summary = Message::Summary(own_summary.encode(Some(summary)));
        let plan = UploadPlan::select(summary, link.get_window_bytes(), self.needs_prefix(summary, time));
        // If a starved charger's upload fills the window, the phone asks for no more than that charger's own log.
        let short_summary = plan.is_starved.then(|| {
            let short = Summary { logs: own_summary.logs, records: summary.records.clone(), ..Summary::default() };
            Message::Summary(short.encode(Some(summary)))
        });
        let reserved_bytes = cowbridge_protocol::codec::encode(short_summary.as_ref().unwrap_or(&full_summary)).len()
            + link.get_window_bytes() / plan.reserve_divisor;
        let mut sender = Sender::new(link, reserved_bytes);
        let (urgent_evidence, spare_evidence) = self.split_evidence(summary, salt, plan);
        let (urgent_positions, spare_positions) = self.split_statement_positions(summary, plan);
        let (urgent_heads, spare_heads) =
            summary.wanted_heads.split_at(if plan.defers_branches { 0 } else { summary.wanted_heads.len() });
        let accusations = urgent_evidence.iter().filter(|(_, evidence)| matches!(***evidence, Evidence::Accusation(_)));
        let accused = Vec::from_iter(accusations.map(|&(accused, _)| accused));
        sender.send_evidence(urgent_evidence);
        opening_messages.iter().for_each(|message| _ = sender.send_message(message));
        let lacking: RecordSet = summary.records.gaps(&(0..RecordNumber::MAX)).collect();
        let missing = self.records.get_numbers().intersection(&lacking).flatten();
        let (mut records, budget_bytes) = (summary.records.clone(), sender.count_remaining_bytes() / 3);
        sender.send_records(missing, |number| self.records.get_record(number).cloned(), &mut records, budget_bytes);
        sender.send_statements(&self.board, &urgent_positions, salt, plan.statement_divisor);
        self.send_wanted_branches(&mut sender, urgent_heads);
        let lengths = self.send_segments(&mut sender, (charger, summary, salt), &accused);
        sender.send_evidence(spare_evidence);
        if plan.is_starved {
            self.send_detached_blocks(&mut sender, summary, &lengths);
        }
        self.send_wanted_branches(&mut sender, spare_heads);
        sender.send_statements(&self.board, &spare_positions, salt, 1);
        sender.finish();
        let sent_count = lengths
            .iter()
            .zip(&summary.logs)
            .map(|(length, position)| length - position.end)
            .fold(0, u32::saturating_add);
        let lag_entry_count =
            if sent_count >= summary.lag_entry_count.saturating_mul(4) { 0 } else { summary.lag_entry_count };
        let refused_entries = self.list_refused_entries(charger, summary);
        self.visits.record(charger, lengths, records, lag_entry_count, refused_entries);
        match short_summary {
            Some(_) if link.try_send(&full_summary, link.get_window_bytes() / 16) => Ok(()),
            short_summary => link.send(&short_summary.unwrap_or(full_summary)),
        }
    }

    /// Returns whether the peer has sent a new accusation in the contact at `time`, and holds entries of that log that
    /// the cache lacks.
    fn needs_prefix(&self, summary: &Summary, time: i64) -> bool {
        self.evidence.iter().any(|(&log, (evidence, arrival_time))| {
            let chain = self.get_chain(log);
            matches!(**evidence, Evidence::Accusation(_))
                && *arrival_time == time
                && !self.expired_accused.contains(&log)
                && (chain.get_run_start() > 0 || chain.get_end() < summary.get_log(log).end)
        })
    }

    /// Splits the evidence that the peer lacks into what goes ahead of all news and what gets spare budget. An accusation
    /// can be checked only with the entries before it, so a starved charger is offered one at a time.
    fn split_evidence(&self, summary: &Summary, salt: &Salt, plan: UploadPlan) -> (EvidenceList<'_>, EvidenceList<'_>) {
        let missing = self.evidence.iter().filter(|(accused, _)| !summary.convicted.contains(accused));
        let (mut urgent, mut spare): (Vec<_>, Vec<_>) = missing
            .map(|(&accused, (evidence, _))| (accused, evidence))
            .partition(|(_, evidence)| !plan.is_starved || matches!(***evidence, Evidence::Proof(_)));
        if !spare.is_empty() {
            urgent.push(spare.swap_remove(salt.select_index(spare.len())));
        }
        (urgent, spare)
    }

    /// Splits the peer's statements into those to replace ahead of the entries and those to replace with spare budget.
    fn split_statement_positions(
        &self,
        summary: &Summary,
        plan: UploadPlan,
    ) -> (Vec<StatementPosition>, Vec<StatementPosition>) {
        summary.statements.iter().partition(|position| {
            let counter = self.board.get_statement(position.signer).map_or(0, |statement| statement.counter);
            let is_stale = counter.saturating_sub(position.counter) >= FAR_BEHIND_STATEMENT_INTERVAL_MINUTES;
            !plan.defers_statements || (position.interest_age_hours == 0 && (position.counter == 0 || is_stale))
        })
    }

    fn send_wanted_branches(&self, sender: &mut Sender, wanted_heads: &[WantedHead]) {
        let floor_bytes = sender.count_remaining_bytes() / 2;
        for wanted in wanted_heads {
            sender.send_branch(self.trace_wanted_head(wanted).0, floor_bytes);
        }
    }

    fn merge_wanted_heads(&mut self, wanted_heads: &[WantedHead]) {
        self.wanted_heads.retain(|old| wanted_heads.iter().all(|new| new.claim != old.claim));
        self.wanted_heads.splice(0..0, wanted_heads.iter().copied());
        self.wanted_heads.truncate(MAX_WANTED_HEAD_COUNT);
    }

    /// Returns the segments that this phone holds of a wanted branch, and the head from which the rest is missing.
    fn trace_wanted_head(&self, wanted: &WantedHead) -> (Vec<&cowbridge_protocol::Segment>, Option<WantedHead>) {
        let is_known = |claim: &Claim| claim.length <= wanted.floor;
        let (segments, claim) = trace_branch(self.list_branch_candidates(wanted.log), wanted.claim, is_known);
        (segments, (!is_known(&claim)).then_some(WantedHead { claim, ..*wanted }))
    }

    fn summarize(
        &mut self,
        directory: &Directory,
        (charger, summary, salt): (Option<ChargerId>, &Summary, &Salt),
        window_bytes: usize,
        time: i64,
    ) -> Summary {
        let describe_log = |log| {
            let chain = self.get_chain(log);
            let fingerprint =
                chain.get_hash_prefix(chain.get_end()).map_or(0, |prefix| salt.compute_fingerprint(prefix));
            LogPosition { start: chain.get_run_start(), end: chain.get_end(), fingerprint, ..LogPosition::default() }
        };
        let logs = (0..summary.logs.len() as ChargerId).map(describe_log).collect();
        let missing_heads = Vec::from_iter(self.wanted_heads.iter().map(|wanted| self.trace_wanted_head(wanted).1));
        let mut is_missing = missing_heads.iter().map(Option::is_some);
        self.wanted_heads.retain(|_| is_missing.next().unwrap_or(false));
        let is_wanted_here_too =
            |wanted: &WantedHead| summary.wanted_heads.iter().any(|other| other.claim == wanted.claim);
        let lagging = self.visits.select_lagging(charger, salt);
        let served = Vec::from_iter(
            lagging.map_or_else(|| Vec::from_iter(self.visits.list_others(charger)), |visit| vec![visit]),
        );
        let mut needs = self.list_needs(&served, lagging, summary, salt, window_bytes);
        needs.extend(self.list_authorization_needs(charger, summary).take(MAX_AUTHORIZATION_NEED_COUNT));
        Summary {
            logs,
            records: self.records.list_known_numbers(),
            wanted_heads: missing_heads.into_iter().flatten().filter(|wanted| !is_wanted_here_too(wanted)).collect(),
            convicted: Vec::new(),
            priority_groups: Vec::new(),
            detached_blocks: Vec::new(),
            takes_stripped: false,
            stripe: self.stripe,
            other_valley: self.visits.find_other_valley(charger, directory),
            lag_entry_count: lagging.map_or(0, |visit| visit.lag_entry_count),
            needs,
            needed_records: self.list_needed_records(&served, lagging.is_some(), summary),
            statements: self.board.summarize(time, salt),
        }
    }

    /// Lists, per log, the first gap in the cache above what the `served` chargers hold.
    fn list_needs(
        &self,
        served: &[&Visit],
        lagging: Option<&Visit>,
        summary: &Summary,
        salt: &Salt,
        window_bytes: usize,
    ) -> Vec<Need> {
        let find_need = |log: ChargerId| {
            let (chain, length) = (self.get_chain(log), served.iter().map(|visit| visit.get_length(log)).min()?);
            let start = chain.list_contiguous(length).last().map_or(length, |segment| segment.get_end());
            let next_start = chain.list_after(start).first().map(|segment| segment.get_start());
            // Without being asked, a charger continues from the tip as far as the budget allows.
            let end = next_start
                .or((lagging.is_some() || start > chain.get_end()).then_some(u32::MAX))?
                .min(summary.get_log(log).end);
            (start < end).then(|| Need { log, start, entry_count: end - start })
        };
        // Spare budget closes the gaps that short downloads have left, for the quiet charger that the driver visits by
        // chance.
        let find_gap = |log: ChargerId| {
            let gap = self
                .get_chain(log)
                .get_last_gap()
                .filter(|gap| lagging.is_none() && gap.start < summary.get_log(log).end)?;
            Some(Need { log, start: gap.start, entry_count: gap.end - gap.start })
        };
        // A recovering charger sells again once it has its own log.
        let own_log = lagging.and_then(|visit| visit.charger);
        let needs = own_log
            .into_iter()
            .chain(order_logs(summary.logs.len(), salt).filter(|&log| Some(log) != own_log))
            .filter_map(|log| find_need(log).or_else(|| find_gap(log)));
        let mut total_bytes = 0;
        let fits_window = |need: &Need| {
            let fits = total_bytes < window_bytes;
            total_bytes = total_bytes.saturating_add(128 + need.entry_count as usize * MIN_ENTRY_BYTES);
            fits
        };
        needs.take_while(fits_window).collect()
    }

    fn is_stripped(&self, log: ChargerId, sequence: u32) -> bool {
        self.get_chain(log).find_segment(sequence).is_some_and(|segment| sequence < segment.get_authorized_start())
    }

    /// Lists, per log, the first stripped entry that the charger lacks although the last visit offered it, or that it
    /// took only because its segment also held settled entries.
    fn list_refused_entries(&self, charger: Option<ChargerId>, summary: &Summary) -> Vec<(ChargerId, u32)> {
        let Some(visit) = self.visits.find_visit(charger) else { return Vec::new() };
        let count_unusable =
            |position: &LogPosition| if summary.takes_stripped { 0 } else { position.unauthorized_count };
        let ends = (0..)
            .zip(&summary.logs)
            .filter(|(_, position)| !position.is_closed)
            .map(|(log, position)| (log, position.end - count_unusable(position)));
        ends.filter(|&(log, end)| end < visit.get_length(log) && self.is_stripped(log, end)).collect()
    }

    /// Asks again for the entries that other chargers have refused. A liar can hand a phone unsettled entries without
    /// their authorizations; no voter takes those, and no charger would otherwise send what the phone already lists.
    fn list_authorization_needs(&self, charger: Option<ChargerId>, summary: &Summary) -> impl Iterator<Item = Need> {
        let refused = self.visits.list_others(charger).flat_map(|visit| &visit.refused_entries).copied();
        // Chargers that take stripped entries refuse none, so the origin is asked in any case.
        let tip = charger.and_then(|log| self.get_chain(log).get_tip());
        let withheld = tip.filter(|tip| tip.get_authorized_start() >= tip.get_end() && !self.is_settled(tip));
        let refused = BTreeSet::from_iter(refused.chain(withheld.map(|tip| (tip.get_log(), tip.get_start()))));
        refused.into_iter().filter_map(|(log, start)| {
            let end = self.get_chain(log).get_end().min(summary.get_log(log).end);
            (start < end && self.is_stripped(log, start)).then(|| Need { log, start, entry_count: end - start })
        })
    }

    fn list_needed_records(&self, served: &[&Visit], is_urgent: bool, summary: &Summary) -> RecordSet {
        let all = 0..RecordNumber::MAX;
        let lacking: RecordSet = served.iter().flat_map(|visit| visit.records.gaps(&all)).collect();
        let known = if is_urgent { self.records.get_numbers().clone() } else { self.records.list_known_numbers() };
        let uncached: RecordSet = known.gaps(&all).collect();
        &(&lacking & &uncached) & &summary.records
    }
}
