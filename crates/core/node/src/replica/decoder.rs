//! Reads the operations of a log in order, without checking them and without any balance.
//!
//! It serves entries that the validators have checked: those of a [followed](super::followed_log) log, and those of an
//! applied log that [wait for a citation](super::lookahead).

use std::num::NonZeroU32;

use cowbridge_fba::{PlanId, PlanSwitch};
use cowbridge_ledger::{Chain, Citations, DatedReport, Declarations, Dependency, LogState, Rejection, Violation};
use cowbridge_protocol::{ChargerId, Entry, Epoch, OPENED_ACCOUNT, Operation, OperationsReader};
use serde::{Deserialize, Serialize};

use crate::Replica;

/// All that the meaning of a log's next entry depends on.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Decoder {
    log: ChargerId,
    length: u32,
    minute: u32,
    account_count: u32,
    selected_epoch: Epoch,
    declarations: Declarations,
    plan_switches: Vec<PlanSwitch>,
}

/// Where a run of [`Decoder::decode_entries`] ends.
#[derive(Clone, Copy)]
pub(crate) struct DecodingLimit {
    pub end: u32,
    /// The run also ends once the log has more switch entries. A tally that did not know of a switch entry says nothing
    /// about the entries after it.
    pub known_switch_count: usize,
}

impl DecodingLimit {
    /// For entries about which no tally concludes anything.
    pub fn from_end(end: u32) -> Self {
        Self { end, known_switch_count: usize::MAX }
    }
}

impl Decoder {
    /// Continues after the entries of `state`.
    pub fn from_state(state: &LogState) -> Self {
        Self {
            log: state.get_log(),
            length: state.get_length(),
            minute: state.get_minute(),
            account_count: state.count_accounts(),
            selected_epoch: state.get_selected_epoch(),
            declarations: state.get_declarations().clone(),
            plan_switches: state.list_plan_switches().to_vec(),
        }
    }

    #[inline]
    pub fn get_log(&self) -> ChargerId {
        self.log
    }

    #[inline]
    pub fn get_length(&self) -> u32 {
        self.length
    }

    /// See [`LogState::get_minute`].
    pub fn get_minute(&self) -> u32 {
        self.minute
    }

    pub fn count_accounts(&self) -> u32 {
        self.account_count
    }

    #[inline]
    pub fn get_declarations(&self) -> &Declarations {
        &self.declarations
    }

    #[inline]
    pub fn list_plan_switches(&self) -> &[PlanSwitch] {
        &self.plan_switches
    }

    /// Passes the next entries of `chain` to `visit`, each with the decoder before it. Their operations name each record
    /// by its number and each account by its index, and no deposit is relative.
    ///
    /// It stops before an entry that names an unknown plan, key, account or operation, or that `visit` rejects.
    pub fn decode_entries(
        &mut self,
        replica: &Replica,
        chain: &Chain,
        DecodingLimit { end, known_switch_count }: DecodingLimit,
        mut visit: impl FnMut(&Self, &Entry) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let mut entry = Entry::default();
        while self.length < end {
            let Some(segment) = replica.read_branch_segment(self.log, chain, self.length) else { break };
            let mut reader = OperationsReader::new(&segment, self.length..end);
            for sequence in self.length..end.min(segment.get_end()) {
                if self.plan_switches.len() > known_switch_count {
                    return Ok(());
                }
                let (format, key) = replica.get_entry_coding(&self.declarations, sequence);
                let operations = reader.decrypt_entry(sequence, key).expect("the segment holds this sequence number");
                replica.directory.decode_entry(&mut entry, operations, format)?;
                let (selected_epoch, deposit_base) = self.resolve_operations(&mut entry, replica)?;
                visit(self, &entry)?;
                (self.selected_epoch, self.declarations.deposit_base) = (selected_epoch, deposit_base);
                self.push_entry(&entry);
            }
        }
        Ok(())
    }

    /// Expands the abbreviations in `entry`. Returns the selected epoch and the deposit base after it.
    fn resolve_operations(&self, entry: &mut Entry, replica: &Replica) -> Result<(Epoch, u32), Rejection> {
        let (mut epoch, mut deposit_base) = (self.selected_epoch, self.declarations.deposit_base);
        let (mut account_count, mut last_plan) = (self.account_count, self.plan_switches.last().map(|last| last.plan));
        for operation in &mut entry.operations {
            if let Operation::RelativeDeposit { account, distance } = *operation {
                let offset = deposit_base.wrapping_add_signed(distance);
                (*operation, deposit_base) =
                    (Operation::Deposit { account, record: offset.into() }, deposit_base.max(offset));
            }
            if let Some(record) = operation.get_record_mut() {
                *record += epoch.get_first_number();
            }
            if let Some(account) = operation.get_account_mut() {
                if *account == OPENED_ACCOUNT && account_count > self.account_count {
                    *account = account_count - 1;
                } else if *account >= account_count {
                    return Err(Violation::UnknownAccount(*account).into());
                }
            }
            match *operation {
                Operation::OpenAccount { .. } => account_count += 1,
                Operation::SelectEpoch(selected) => (epoch, deposit_base) = (selected, 0),
                Operation::SelectKey(id) if !replica.has_ledger_key(id) => return Err(Dependency::Key(id).into()),
                Operation::SwitchPlan { record } => {
                    let plan = Some(PlanId::Published(record));
                    if std::mem::replace(&mut last_plan, plan) >= plan || !replica.is_plan_for(self.log, record) {
                        return Err(Dependency::Record(record).into());
                    }
                }
                _ => {}
            }
        }
        Ok((epoch, deposit_base))
    }

    fn push_entry(&mut self, entry: &Entry) {
        (self.length, self.minute) = (self.length + 1, self.minute.wrapping_add_signed(entry.elapsed_minutes));
        let Self { length, minute, declarations, .. } = self;
        for operation in &entry.operations {
            match *operation {
                Operation::OpenAccount { .. } => self.account_count += 1,
                Operation::SelectFormat => {
                    declarations.format_3_start = declarations.format_3_start.or(NonZeroU32::new(*length));
                }
                Operation::SelectKey(id) => declarations.key_selections.push((id, *length)),
                Operation::FaultReport(ref report) => declarations.faults = Some(report.clone()),
                Operation::Report(report) => declarations.last_report = Some(DatedReport { report, minute: *minute }),
                Operation::SwitchPlan { record } => {
                    self.plan_switches.push(PlanSwitch { plan: PlanId::Published(record), length: *length });
                }
                Operation::EndLog => self.plan_switches.push(PlanSwitch { plan: PlanId::PENDING, length: *length }),
                _ => {}
            }
        }
    }
}
