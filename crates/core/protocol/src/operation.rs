//! A log entry and its operations.

use serde::{Deserialize, Serialize};

use crate::{
    ChannelLink, ChargerId, ChargerReport, Claim, DriverId, Epoch, FaultReport, KeyId, LedgerFormat, RecordNumber,
    Signable, Signed,
};

/// The most bytes of operations in one entry, and also the most bytes of authorizations.
pub const MAX_ENTRY_BYTES: usize = 255;

/// As an `account`: the one that the nearest earlier `OpenAccount` of the same entry opens.
pub const OPENED_ACCOUNT: u32 = u32::MAX;

/// A driver's single-use instruction to move escrow.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct TransferOrder {
    pub driver: DriverId,
    pub source: ChargerId,
    pub destination: ChargerId,
    /// The source moves this much, or the whole escrow if that is less.
    pub limit_wh: u32,
    /// Must exceed that of every order that the source has executed for this driver's key.
    pub nonce: u32,
}

impl TransferOrder {
    /// Such an order moves nothing. It asks the source not to execute the order with the same route and the preceding nonce.
    pub fn is_withdrawal(&self) -> bool {
        self.limit_wh == 0
    }
}

impl Signable for TransferOrder {
    const DOMAIN: &'static str = "cowbridge transfer order v1";
}

/// `account` is an index into the accounts of this log, in the order of their `OpenAccount` operations, or
/// [`OPENED_ACCOUNT`]. In an encoded entry, `record` is an offset in the epoch that the log has last selected: see
/// [`Entry::abbreviate_records`].
///
/// An entry's authorizations are the concatenation, in operation order, of a signature per `OpenChannel`,
/// `TransferOut` and `ExpiringRequest`, and a link or a signature per payment.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Operation {
    /// Introduces a driver, with the opening balance and channel that the genesis file gives them here.
    OpenAccount {
        driver: DriverId,
    },
    /// Binds the account to the key in an office record, and ends its channel.
    BindKey {
        account: u32,
        record: RecordNumber,
    },
    Deposit {
        account: u32,
        record: RecordNumber,
    },
    /// A deposit of the record at `distance` from the log's *deposit base*: the greatest offset that such a deposit has
    /// cited since the last `SelectEpoch`, or 0. Chargers mostly cite recent grants. The sum wraps at `2^32`.
    RelativeDeposit {
        account: u32,
        distance: i32,
    },
    OpenChannel {
        account: u32,
        number: u32,
        root: ChannelLink,
    },
    Payment {
        account: u32,
        amount_wh: u32,
    },
    /// A payment of which the escrow lacks `advanced_wh`, lent under the allowance in `record`. Only release 0.1.0
    /// wrote it.
    AdvancedPayment {
        account: u32,
        amount_wh: u32,
        advanced_wh: u32,
        record: RecordNumber,
    },
    /// A payment of which the escrow lacks `advanced_wh`, lent under the allowance that the log has last cited. If
    /// `is_signed`, its authorization is the signature of a [`SingleUsePayment`](crate::SingleUsePayment).
    ExtendedPayment {
        account: u32,
        amount_wh: u32,
        advanced_wh: u32,
        is_signed: bool,
    },
    CiteAllowance {
        record: RecordNumber,
    },
    /// Moves escrow into the driver's reserve, as the office has ordered in `record`.
    Recall {
        account: u32,
        record: RecordNumber,
        amount_wh: u32,
    },
    /// `session_index` is an index into the log's open sessions, oldest first.
    Close {
        session_index: u32,
        returned_wh: u32,
        duration_minutes: u32,
    },
    TransferOut {
        account: u32,
        destination: ChargerId,
        amount_wh: u32,
        limit_wh: u32,
        nonce: u32,
    },
    TransferIn {
        account: u32,
        source: ChargerId,
        sequence: u32,
    },
    /// Carries an order to its source. The signature is in the operation, so that the source has it after the
    /// authorizations have been dropped.
    TransferRequest(Box<Signed<TransferOrder>>),
    /// Like `TransferRequest`, with the signature among the authorizations. It takes a sixth of the bytes once it is
    /// final, and a source that first gets it in that form cannot execute it.
    ExpiringRequest(TransferOrder),
    /// Sets the epoch of the records that the log cites from here on.
    SelectEpoch(Epoch),
    /// Puts all later entries of the log into the coding of format 3. A log has it at most once. An earlier release
    /// leaves this entry pending, and so never decodes a later one.
    SelectFormat,
    /// Puts all later entries of the log under this ledger key. A log selects each key at most once.
    SelectKey(KeyId),
    Report(ChargerReport),
    /// Puts all later entries of the log under the validators in `record`.
    SwitchPlan {
        record: RecordNumber,
    },
    /// Makes this the *terminal entry* of an abandoned log. Any later entry is invalid.
    EndLog,
    /// In the first entry of a successor log: the last head of the abandoned log. Only the office reads it.
    ContinueLog(Box<Claim>),
    /// States the rate of this entry's payment, and of the later ones in its block. All amounts in a log are credit.
    SelectRate(crate::RateSelection),
    FaultReport(Box<FaultReport>),
    /// Adds a voucher of the page in `record` to the escrow. Its authorizations are the voucher's public key, and that key's
    /// signature of a [`VoucherClaim`](crate::VoucherClaim).
    RedeemVoucher {
        account: u32,
        record: RecordNumber,
        redemption: Box<crate::Redemption>,
    },
    /// States what authorizes this entry's payment, and the later ones in its block. With `Some`, it is the signature of
    /// a [`PricedPayment`](crate::PricedPayment), whose minute is the entry's plus `minute_offset`. See
    /// [`Entry::abbreviate_signing`]. It needs format 5.
    SelectSigning {
        minute_offset: Option<i32>,
    },
}

impl Operation {
    /// Returns the index of the account that the operation names.
    pub fn get_account_mut(&mut self) -> Option<&mut u32> {
        match self {
            Self::BindKey { account, .. }
            | Self::Deposit { account, .. }
            | Self::RelativeDeposit { account, .. }
            | Self::OpenChannel { account, .. }
            | Self::Payment { account, .. }
            | Self::AdvancedPayment { account, .. }
            | Self::ExtendedPayment { account, .. }
            | Self::RedeemVoucher { account, .. }
            | Self::Recall { account, .. }
            | Self::TransferOut { account, .. }
            | Self::TransferIn { account, .. } => Some(account),
            _ => None,
        }
    }

    pub fn get_record_mut(&mut self) -> Option<&mut RecordNumber> {
        match self {
            Self::BindKey { record, .. }
            | Self::Deposit { record, .. }
            | Self::AdvancedPayment { record, .. }
            | Self::SwitchPlan { record }
            | Self::CiteAllowance { record }
            | Self::RedeemVoucher { record, .. }
            | Self::Recall { record, .. } => Some(record),
            _ => None,
        }
    }
}

impl Operation {
    /// Returns whether the operation opens a session.
    pub fn is_payment(&self) -> bool {
        matches!(self, Self::Payment { .. } | Self::AdvancedPayment { .. } | Self::ExtendedPayment { .. })
    }
}

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Entry {
    /// Minutes since the previous entry by the charger's clock, which may run backwards. Information only.
    pub elapsed_minutes: i32,
    pub operations: Vec<Operation>,
}

impl Entry {
    /// Replaces the index of an account that this entry has just opened by [`OPENED_ACCOUNT`], which is shorter.
    /// `account_count` is the number of accounts in the log before this entry.
    pub fn abbreviate_accounts(&mut self, account_count: u32) {
        let mut opened_account = None;
        for operation in &mut self.operations {
            if matches!(operation, Operation::OpenAccount { .. }) {
                opened_account = Some(opened_account.map_or(account_count, |index| index + 1));
            } else if let Some(account) = operation.get_account_mut().filter(|it| Some(**it) == opened_account) {
                *account = OPENED_ACCOUNT;
            }
        }
    }

    /// Replaces each record number by its offset, and inserts a `SelectEpoch` wherever the epoch changes.
    /// `selected_epoch` is the log's before this entry. Returns the numbers.
    pub fn abbreviate_records(&mut self, mut selected_epoch: Epoch) -> Vec<RecordNumber> {
        let mut numbers = Vec::new();
        for mut operation in std::mem::take(&mut self.operations) {
            if let Some(record) = operation.get_record_mut() {
                numbers.push(*record);
                let epoch = Epoch::from_record(*record);
                *record -= epoch.get_first_number();
                if std::mem::replace(&mut selected_epoch, epoch) != epoch {
                    self.operations.push(Operation::SelectEpoch(epoch));
                }
            }
            self.operations.push(operation);
        }
        numbers
    }

    /// Replaces each deposit by a relative one, after [`Self::abbreviate_records`]. `deposit_base` is the log's before
    /// this entry.
    pub fn abbreviate_deposits(&mut self, mut deposit_base: u32) {
        for operation in &mut self.operations {
            match *operation {
                Operation::SelectEpoch(_) => deposit_base = 0,
                Operation::Deposit { account, record } => {
                    let offset = u32::try_from(record).expect("abbreviate_records has left only an offset");
                    let distance = offset.wrapping_sub(deposit_base) as i32;
                    *operation = Operation::RelativeDeposit { account, distance };
                    deposit_base = deposit_base.max(offset);
                }
                _ => {}
            }
        }
    }

    /// Replaces the signed minute in a `SelectSigning` by its offset from the entry's, and removes the operation if that
    /// equals `selected_offset`, the block's. `previous_minute` is that of the entry before. An entry moves by up to a
    /// minute to keep the offset, because the payment can arrive in the minute after its handshake.
    pub fn abbreviate_signing(&mut self, previous_minute: u32, selected_offset: Option<i32>) {
        self.operations.retain_mut(|operation| {
            let Operation::SelectSigning { minute_offset } = operation else { return true };
            *minute_offset = minute_offset.map(|signed_minute| {
                let signed_elapsed = signed_minute.wrapping_sub_unsigned(previous_minute);
                let elapsed = signed_elapsed.wrapping_sub(selected_offset.unwrap_or(0));
                if elapsed >= 0 && elapsed.abs_diff(self.elapsed_minutes) <= 1 {
                    self.elapsed_minutes = elapsed;
                }
                signed_elapsed.wrapping_sub(self.elapsed_minutes)
            });
            *minute_offset != selected_offset
        });
    }

    /// Returns the format of the entry after this one, if this one has `format`.
    pub fn get_next_format(&self, format: LedgerFormat) -> LedgerFormat {
        if self.operations.contains(&Operation::SelectFormat) { LedgerFormat::VERSION_3 } else { format }
    }

    /// Returns the key of the entry after this one, if that is another one.
    pub fn find_selected_key(&self) -> Option<KeyId> {
        self.operations.iter().rev().find_map(|operation| match *operation {
            Operation::SelectKey(id) => Some(id),
            _ => None,
        })
    }

    /// Returns the driver of `account`, as the operation at `operation_index` names it. `get_driver` takes an account index.
    pub fn find_driver(
        &self,
        operation_index: usize,
        account: u32,
        get_driver: impl Fn(u32) -> Option<DriverId>,
    ) -> Option<DriverId> {
        if account == OPENED_ACCOUNT { self.find_opened_driver(operation_index) } else { get_driver(account) }
    }

    /// Returns the driver that [`OPENED_ACCOUNT`] stands for in the operation at `operation_index`.
    pub fn find_opened_driver(&self, operation_index: usize) -> Option<DriverId> {
        self.operations[..operation_index].iter().rev().find_map(|operation| match *operation {
            Operation::OpenAccount { driver } => Some(driver),
            _ => None,
        })
    }
}
