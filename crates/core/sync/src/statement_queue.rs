//! Sends statements between entries. Neither finalizes anything without the other, so a transfer that ends early should
//! hold both.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Directory, FlightRecorder, Statement, ValleyIndex, Valleys, VotePhase};

use crate::flight_writer::FlightWriter;
use crate::{CertifiedValleys, Sender};

/// The statements of one flight, which share one coding however many other messages come between them.
pub struct StatementQueue<'s> {
    /// In order of priority, each with its lead in minutes. `None` once sent.
    flight: Vec<Option<(u32, &'s Arc<Statement>)>>,
    /// Only [`Self::send_rest`] sends these.
    deferred: Vec<Option<(u32, &'s Arc<Statement>)>>,
    /// What statements may still take ahead of entries.
    budget_bytes: usize,
    writer: FlightWriter<'s>,
}

impl<'s> StatementQueue<'s> {
    /// `flight` is the result of [`StatementCache::select_statement_batch`](crate::StatementCache::select_statement_batch).
    pub fn new(flight: Vec<(u32, &'s Arc<Statement>)>, budget_bytes: usize) -> Self {
        Self {
            flight: flight.into_iter().map(Some).collect(),
            deferred: Vec::new(),
            budget_bytes,
            writer: FlightWriter::default(),
        }
    }

    /// Spares a receiver that uses the cache of `directory` the decoding. Call it before the first statement is sent.
    pub fn with_memo(mut self, directory: &'s Directory) -> Self {
        self.writer.recorder = FlightRecorder::new(directory, self.estimate_bytes());
        self
    }

    /// Lets the flight refer to `common`, the result of
    /// [`StatementCache::list_common_statements`](crate::StatementCache::list_common_statements). Call it once the flight
    /// is complete, and before the first statement is sent. With `None` the flight has no dictionary coding.
    pub fn with_references(mut self, common: Option<Vec<(u16, &'s Arc<Statement>)>>) -> Self {
        if let Some(common) = common {
            self.writer.offer_references(common, self.flight.len() + self.deferred.len());
        }
        self
    }

    /// Leaves the statements that are superseded by `certified` to [`Self::send_rest`]. Idle validators sign one a day.
    pub fn defer_superseded(&mut self, certified: &CertifiedValleys) {
        let is_superseded =
            |item: &mut Option<(u32, &Arc<Statement>)>| item.is_some_and(|it| certified.supersedes(it.1));
        self.deferred.extend(self.flight.extract_if(.., is_superseded));
    }

    /// Appends the first `budget_bytes` of `flight`, and leaves the others to [`Self::send_rest`].
    pub fn append_flight(&mut self, flight: Vec<(u32, &'s Arc<Statement>)>, budget_bytes: usize) {
        let mut byte_count = 0;
        for item in flight {
            byte_count += item.1.estimate_coded_bytes();
            if byte_count <= budget_bytes { &mut self.flight } else { &mut self.deferred }.push(Some(item));
        }
    }

    /// Estimates how much of the budget the unsent statements need.
    pub fn estimate_bytes(&self) -> usize {
        let sizes = self.flight.iter().flatten().map(|(_, statement)| statement.estimate_coded_bytes());
        sizes.sum::<usize>().min(self.budget_bytes)
    }

    pub fn add_budget(&mut self, byte_count: usize) {
        self.budget_bytes += byte_count;
    }

    /// Sends statements as far as the budget allows.
    pub fn send_budgeted(&mut self, sender: &mut Sender) {
        self.send_until(sender, 0);
    }

    /// Like [`Self::send_budgeted`], but stops once at most `kept_bytes` of the budget are left.
    pub fn send_until(&mut self, sender: &mut Sender, kept_bytes: usize) {
        self.send_selected(sender, kept_bytes, |_, _| true);
    }

    /// Sends the statements that cover `valley` and have a lead of `min_lead_minutes`, as far as the budget allows.
    /// With `peer_lengths`, it sends only those whose accepts in `valley` the peer can verify with that much of each
    /// log. A log that floods or forks is listed singly, so it holds no statement back.
    pub fn send_valley(
        &mut self,
        sender: &mut Sender,
        (valleys, valley): (&Valleys, ValleyIndex),
        min_lead_minutes: u32,
        peer_lengths: Option<&[u32]>,
    ) {
        let is_held = |(log, length): (ChargerId, u32)| {
            peer_lengths.is_none_or(|lengths| lengths.get(log.to_index()).is_some_and(|&held| held >= length))
        };
        self.send_selected(sender, 0, |lead_minutes, statement| {
            let mut sections = statement.list_valley_sections(valleys, valley);
            lead_minutes >= min_lead_minutes
                && sections.any(|section| section.list_digested(VotePhase::Accepted).all(is_held))
        });
    }

    /// Sends all unsent statements that fit into the window.
    pub fn send_rest(&mut self, sender: &mut Sender) {
        self.flight.append(&mut self.deferred);
        self.budget_bytes = usize::MAX;
        self.send_budgeted(sender);
    }

    fn send_selected(&mut self, sender: &mut Sender, kept_bytes: usize, is_selected: impl Fn(u32, &Statement) -> bool) {
        for index in 0..self.flight.len() {
            if self.budget_bytes <= kept_bytes {
                return;
            }
            if let Some((_, statement)) = self.flight[index].filter(|&(lead, statement)| is_selected(lead, statement)) {
                self.flight.get(index + 1).into_iter().flatten().for_each(|(_, next)| next.prefetch_sections());
                let remaining_bytes = sender.count_remaining_bytes();
                if !self.writer.send_statement(sender, statement) {
                    return;
                }
                let byte_count = remaining_bytes.saturating_sub(sender.count_remaining_bytes());
                (self.flight[index], self.budget_bytes) = (None, self.budget_bytes.saturating_sub(byte_count));
            }
        }
    }
}
