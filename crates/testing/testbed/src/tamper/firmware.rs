//! A tampered charger: one production charger per signed history, the choice of which one a visitor meets, and a
//! filter on what it sends.

use std::sync::Arc;

use cowbridge_audit::Metrics;
use cowbridge_charger::Charger;
use cowbridge_node::Node;
use cowbridge_protocol::codec::{Reader, encode};
use cowbridge_protocol::{ChargerId, Statement};
use cowbridge_scenario::{Fault, FaultKind, Identifiers};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{ContactError, Message};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::accomplice::SplitLog;
use super::entries::{self, Forgery, RepeatedTransfer};
use super::garbage::{self, Garbler};
use super::{Accomplices, checkpoints, padding, statements};
use crate::{ChargerWorld, Firmware, HonestFirmware, Preamble};

/// The number of histories, and of destinations, of a double transfer.
const TRANSFER_BRANCH_COUNT: usize = 3;
/// The time between two entries of a slow release.
const RELEASE_INTERVAL_S: i64 = 4 * 3_600;

pub(super) struct TamperedFirmware {
    world: ChargerWorld,
    own_faults: Vec<Fault>,
    accomplices: Accomplices,
    rng: ChaCha8Rng,
    garbler: Garbler,
    /// The first runs on the machine's disks. The others are in memory, so a restart forks again.
    histories: Vec<HonestFirmware>,
    /// Index into `histories` for the current contact.
    history_index: usize,
    contact_count: usize,
    /// The faults in force at the current contact.
    active_kinds: Vec<FaultKind>,
    /// That of the current contact.
    time: i64,
    /// Whether the current contact requests energy.
    is_sale: bool,
    /// The first forgery convicts, so each charger starts with the one at its own index and then takes them in turn.
    forgery_index: usize,
    has_repeated_transfer: bool,
    next_release_time: i64,
    /// Sent in place of the true statement.
    false_statement: Option<Arc<Statement>>,
    /// Sent to every visitor.
    padded_accusation: Option<Message>,
    /// The answer to the accomplice, whose visit is the current contact.
    split_log: Option<SplitLog>,
    attempts: Metrics,
}

impl TamperedFirmware {
    pub fn new(
        world: &ChargerWorld,
        own_faults: Vec<Fault>,
        accomplices: Accomplices,
        mut first: HonestFirmware,
    ) -> Self {
        first.charger.get_node_mut().collude_with(accomplices.chargers.clone());
        let mut rng = ChaCha8Rng::from_seed(first.get_node().get_identity().secret_key.derive("tamper", &()));
        Self {
            world: world.clone(),
            own_faults,
            accomplices,
            garbler: Garbler::new(rng.random()),
            history_index: 0,
            contact_count: 0,
            active_kinds: Vec::new(),
            time: 0,
            is_sale: false,
            forgery_index: first.charger.get_id().to_index(),
            has_repeated_transfer: false,
            next_release_time: 0,
            false_statement: None,
            padded_accusation: None,
            split_log: None,
            attempts: Metrics::default(),
            rng,
            histories: vec![first],
        }
    }

    fn get_forgery(&self) -> Forgery {
        Forgery::ALL[self.forgery_index % Forgery::ALL.len()]
    }

    fn count_attempts(&mut self, kind: &FaultKind, attempt_count: usize) {
        self.attempts.add(&format!("attempts.{}", kind.get_name()), attempt_count as u64);
    }

    fn fork_histories(&mut self, history_count: usize) -> Result<(), ContactError> {
        while self.histories.len() < history_count {
            let node = self.histories[0].get_node();
            let disks = node.copy_disks().map_err(|error| ContactError::Storage(error.to_string()))?;
            let policy = node.get_policy().clone();
            let mut charger = Charger::open(self.world.network.clone(), policy, disks)?;
            charger.get_node_mut().collude_with(self.accomplices.chargers.clone());
            self.histories.push(HonestFirmware::new(charger, Box::new(MemoryDisk::new()))?);
        }
        Ok(())
    }

    /// Returns whether the visitor gets the second history.
    fn equivocate(&mut self, valley: Option<&str>, preamble: &Preamble) -> Result<bool, ContactError> {
        let gets_second_history = valley.map_or(self.contact_count.is_multiple_of(2), |valley| {
            let mut valleys = Identifiers::default();
            self.world.network.directory.get_roster().chargers.iter().for_each(|info| _ = valleys.intern(&info.valley));
            preamble.visitor_valley == Some(valleys.intern(valley))
        });
        if gets_second_history && self.is_sale {
            self.fork_histories(2)?;
        }
        self.history_index = usize::from(gets_second_history && self.histories.len() > 1);
        Ok(self.history_index == 1)
    }

    /// Signs one escrow over to another destination in each history, once, and then shows the histories in turn.
    /// Returns the number of transfers signed.
    fn repeat_transfer(&mut self, time: i64) -> Result<usize, ContactError> {
        let mut transfer_count = 0;
        if self.is_sale
            && !self.has_repeated_transfer
            && let Some(transfer) = RepeatedTransfer::plan(self.histories[0].get_node(), &self.accomplices)
        {
            self.fork_histories(TRANSFER_BRANCH_COUNT)?;
            for (index, history) in self.histories.iter_mut().enumerate() {
                transfer.append(history.charger.get_node_mut(), index, time)?;
            }
            (self.has_repeated_transfer, transfer_count) = (true, self.histories.len());
        }
        self.history_index = self.contact_count % self.histories.len();
        Ok(transfer_count)
    }

    /// Signs what `kind` calls for before a contact. Returns the number of attempts.
    fn prepare_contact(&mut self, kind: &FaultKind, preamble: &Preamble) -> Result<usize, ContactError> {
        let forgery = self.get_forgery();
        let charger = &mut self.histories[self.history_index].charger;
        let (id, node) = (charger.get_id(), charger.get_node_mut());
        Ok(match kind {
            FaultKind::Equivocate { valley } => self.equivocate(valley.as_deref(), preamble)?.into(),
            FaultKind::DoubleTransfer => self.repeat_transfer(preamble.time)?,
            FaultKind::ForgeDebit if self.is_sale => {
                let is_forged = entries::forge_debit(node, forgery, &self.accomplices, &mut self.rng)?;
                // A charger that can no longer sell has no receipt to falsify.
                self.forgery_index += usize::from(is_forged || node.get_own_state().is_err());
                is_forged.into()
            }
            FaultKind::Flood if self.is_sale => {
                // Half of the flooders stay within their write budget, and are never convicted.
                entries::flood_log(node, id.0 % 2 == 1, &self.accomplices, &mut self.rng, preamble.time)?
            }
            FaultKind::HiddenFork | FaultKind::SplitAuthorizations if preamble.is_accomplice => {
                self.split_log = Some(SplitLog::sign(node, id, *kind == FaultKind::HiddenFork)?);
                1
            }
            // Any further entry would conflict with those that the accomplice has delivered.
            FaultKind::HiddenFork | FaultKind::SplitAuthorizations => {
                return Err(ContactError::Protocol("the charger does not answer"));
            }
            FaultKind::Padding if self.is_sale => {
                self.false_statement =
                    Some(padding::sign_padded_statement(node, id, preamble.window_bytes, preamble.time));
                // Half of these chargers sign nothing invalid, and are never convicted.
                if id.0 % 2 == 1 && self.padded_accusation.is_none() {
                    self.padded_accusation = Some(padding::accuse_self(node, id, preamble.window_bytes)?);
                }
                1
            }
            FaultKind::SlowRelease if preamble.time >= self.next_release_time => {
                self.next_release_time = preamble.time + RELEASE_INTERVAL_S;
                entries::append_filler(node, preamble.time)?.into()
            }
            FaultKind::Withhold | FaultKind::Garbage | FaultKind::FalseInitialHash => 1,
            _ => 0,
        })
    }

    /// Applies `kind` to the messages of one turn. Returns the number of attempts.
    fn rewrite_turn(&mut self, kind: &FaultKind, messages: &mut Vec<Message>) -> usize {
        let (forgery, is_last_turn) = (self.get_forgery(), garbage::is_download(messages));
        let charger = &mut self.histories[self.history_index].charger;
        let (id, node, rng) = (charger.get_id(), charger.get_node_mut(), &mut self.rng);
        if matches!(kind, FaultKind::DoubleVote | FaultKind::Garbage) && is_last_turn && self.is_sale {
            let updates = checkpoints::sign_false_checkpoints(node, id, self.time);
            self.attempts.add("attempts.false_checkpoint", updates.len() as u64);
            messages.splice(0..0, updates);
        }
        match kind {
            FaultKind::Withhold => messages.retain(|message| !garbage::is_update(message)),
            FaultKind::ForgeDebit => {
                // Without the authorizations, nobody can show that the entry is invalid.
                if rng.random() {
                    garbage::strip_authorizations(node, messages, |log| log == id);
                }
                if forgery == Forgery::FalseReceipt && entries::falsify_receipt(node, messages) {
                    return 1;
                }
            }
            FaultKind::Flood if is_last_turn => {
                // A rewritten turn can exceed the window, which cuts its last messages. Half of the flooders send the
                // flood first. The others release only what fits, and so go on releasing it during the drain.
                if id.0 % 4 < 2 {
                    messages.sort_by_key(|message| !matches!(message, Message::Segments(_)));
                }
                if self.is_sale {
                    self.false_statement = statements::sign_statement_naming_everyone(node);
                }
            }
            FaultKind::Flood => garbage::flood_requests(node, messages, rng),
            FaultKind::Garbage if is_last_turn => {
                // Half of these chargers strip at every contact, to starve voters of what they need to vote.
                let is_stripping = rng.random_ratio(1, 4) || id.0 % 2 == 1;
                if is_stripping {
                    garbage::strip_authorizations(node, messages, |_| true);
                }
                messages.splice(0..0, garbage::frame_charger(node, is_stripping, rng));
                if self.is_sale {
                    self.false_statement = statements::sign_fabricated_statement(node, rng);
                }
            }
            FaultKind::Padding if is_last_turn => _ = messages.splice(0..0, self.padded_accusation.clone()),
            FaultKind::Padding => garbage::request_own_statements(id, messages),
            FaultKind::InventDebt => return garbage::invent_debts(id, messages, rng),
            FaultKind::FalseInitialHash => {
                // A phone that holds the true log would notice the conflict.
                messages.retain(|message| !matches!(message, Message::Segments(_)));
                if is_last_turn {
                    messages.splice(0..0, entries::sign_unrooted_blocks(node, id));
                }
            }
            FaultKind::DoubleVote if is_last_turn && self.is_sale => {
                let counter = self.false_statement.as_ref().map(|statement| statement.counter);
                if let Some(statement) = statements::sign_double_vote(node, self.accomplices.has_forker, counter, rng) {
                    self.false_statement = Some(statement);
                    return 1;
                }
            }
            _ => {}
        }
        0
    }

    fn substitute_statement(&self, messages: &mut Vec<Message>) {
        let Some(statement) = &self.false_statement else { return };
        let read_signer = |bytes: &[u8]| -> Option<ChargerId> { Reader::new(bytes).read_varint().ok().map(ChargerId) };
        messages
            .retain(|sent| !matches!(sent, Message::Statement(bytes) if read_signer(bytes) == Some(statement.signer)));
        if garbage::is_download(messages) {
            messages.insert(0, Message::Statement(statement.as_bytes().to_vec()));
        }
    }
}

impl Firmware for TamperedFirmware {
    fn begin_contact(&mut self, preamble: &Preamble) -> Result<(), ContactError> {
        let active_faults = self.own_faults.iter().filter(|fault| fault.is_active_at(preamble.time));
        self.time = preamble.time;
        self.active_kinds = active_faults.map(|fault| fault.kind.clone()).collect();
        (self.history_index, self.contact_count, self.is_sale) = (0, self.contact_count + 1, preamble.requested_wh > 0);
        for kind in self.active_kinds.clone() {
            let attempt_count = self.prepare_contact(&kind, preamble)?;
            self.count_attempts(&kind, attempt_count);
        }
        let history = &mut self.histories[self.history_index];
        history.begin_contact(preamble)?;
        history.get_link().filter(|_| !self.active_kinds.is_empty()).into_iter().for_each(|link| link.hold_output());
        Ok(())
    }

    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        if let Some(split_log) = self.split_log.take() {
            return Ok(encode(&split_log));
        }
        let history = &mut self.histories[self.history_index];
        let mut output = history.receive(bytes)?;
        let mut messages = history.get_link().map(|link| link.take_held_messages()).unwrap_or_default();
        if messages.is_empty() {
            return Ok(output);
        }
        for kind in self.active_kinds.clone() {
            let attempt_count = self.rewrite_turn(&kind, &mut messages);
            self.count_attempts(&kind, attempt_count);
        }
        self.substitute_statement(&mut messages);
        let link = self.histories[self.history_index].get_link().expect("the messages came from this link");
        output.extend(match self.active_kinds.contains(&FaultKind::Garbage) {
            true => self.garbler.send_turn(link, messages),
            false => link.release_output(&Vec::from_iter(messages.iter().map(encode))),
        });
        Ok(output)
    }

    fn is_contact_done(&self) -> bool {
        self.histories[self.history_index].is_contact_done()
    }

    fn end_contact(&mut self) -> Result<(), ContactError> {
        self.histories[self.history_index].end_contact()
    }

    fn get_node(&self) -> &Node {
        self.histories[0].get_node()
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        self.histories.iter().for_each(|history| history.report_metrics(metrics));
        self.attempts.counters.iter().for_each(|(name, &amount)| metrics.add(name, amount));
    }
}
