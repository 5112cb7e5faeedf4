//! The plaintext of a log entry. Every charger receives every byte of it, so the encoding is packed by hand.

use serde::{Deserialize, Serialize};

use crate::codec::{Reader, Writer, encode, pack_energy, require_range, unpack_energy};
use crate::{ChannelLink, ChargerId, DecodeError, DriverId, RecordNumber, Signable, Signed};

/// The most bytes of operations in one entry, and also the most bytes of authorizations.
pub const MAX_ENTRY_BYTES: usize = 255;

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

impl Signable for TransferOrder {
    const DOMAIN: &'static str = "cowbridge transfer order v1";
}

/// `account` is an index into the accounts of this log, in the order of their `OpenAccount` operations.
///
/// An entry's authorizations are the concatenation, in operation order, of a signature per `OpenChannel` and
/// `TransferOut`, and a link per `Payment` and `AdvancedPayment`.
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
    OpenChannel {
        account: u32,
        number: u32,
        root: ChannelLink,
    },
    Payment {
        account: u32,
        amount_wh: u32,
    },
    /// A payment of which the escrow lacks `advanced_wh`, lent under the allowance in `record`.
    AdvancedPayment {
        account: u32,
        amount_wh: u32,
        advanced_wh: u32,
        record: RecordNumber,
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
    /// Carries an order to its source. The signature is in the operation, because the source needs it after the
    /// authorizations have been dropped.
    TransferRequest(Box<Signed<TransferOrder>>),
}

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Entry {
    /// Minutes since the previous entry by the charger's clock, which may run backwards. Information only.
    pub elapsed_minutes: i32,
    pub operations: Vec<Operation>,
}

/// An operation starts with the varint `first_field << TAG_BITS | tag`.
const TAG_BITS: u32 = 4;

mod tag {
    pub const OPEN_ACCOUNT: u32 = 0;
    pub const BIND_KEY: u32 = 1;
    pub const DEPOSIT: u32 = 2;
    pub const OPEN_CHANNEL: u32 = 3;
    pub const PAYMENT: u32 = 4;
    pub const CLOSE_IN_FULL: u32 = 5;
    pub const CLOSE: u32 = 6;
    pub const TRANSFER_OUT: u32 = 7;
    pub const TRANSFER_IN: u32 = 8;
    pub const TRANSFER_REQUEST: u32 = 9;
    pub const ADVANCED_PAYMENT: u32 = 10;
}

impl Operation {
    fn write(&self, output: &mut Vec<u8>) {
        let mut write_fields = |tag: u32, first: u32, others: &[u32]| {
            output.write_varint(first << TAG_BITS | tag);
            others.iter().for_each(|&field| output.write_varint(field));
        };
        match *self {
            Self::OpenAccount { driver } => write_fields(tag::OPEN_ACCOUNT, driver, &[]),
            Self::BindKey { account, record } => write_fields(tag::BIND_KEY, account, &[record]),
            Self::Deposit { account, record } => write_fields(tag::DEPOSIT, account, &[record]),
            Self::OpenChannel { account, number, root } => {
                write_fields(tag::OPEN_CHANNEL, account, &[number]);
                output.extend(root);
            }
            Self::Payment { account, amount_wh } => write_fields(tag::PAYMENT, account, &[pack_energy(amount_wh)]),
            Self::AdvancedPayment { account, amount_wh, advanced_wh, record } => {
                write_fields(
                    tag::ADVANCED_PAYMENT,
                    account,
                    &[pack_energy(amount_wh), pack_energy(advanced_wh), record],
                );
            }
            Self::Close { session_index, returned_wh: 0, duration_minutes } => {
                write_fields(tag::CLOSE_IN_FULL, session_index, &[duration_minutes]);
            }
            Self::Close { session_index, returned_wh, duration_minutes } => {
                write_fields(tag::CLOSE, session_index, &[duration_minutes, returned_wh]);
            }
            Self::TransferOut { account, destination, amount_wh, limit_wh, nonce } => {
                let fields = [destination, pack_energy(amount_wh), pack_energy(limit_wh), nonce];
                write_fields(tag::TRANSFER_OUT, account, &fields);
            }
            Self::TransferIn { account, source, sequence } => {
                write_fields(tag::TRANSFER_IN, account, &[source, sequence]);
            }
            Self::TransferRequest(ref order) => {
                write_fields(tag::TRANSFER_REQUEST, 0, &[]);
                output.extend(encode(order));
            }
        }
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let header = reader.read_varint()?;
        let (first, tag) = (header >> TAG_BITS, header % (1 << TAG_BITS));
        Ok(match tag {
            tag::OPEN_ACCOUNT => Self::OpenAccount { driver: first },
            tag::BIND_KEY => Self::BindKey { account: first, record: reader.read_varint()? },
            tag::DEPOSIT => Self::Deposit { account: first, record: reader.read_varint()? },
            tag::OPEN_CHANNEL => {
                Self::OpenChannel { account: first, number: reader.read_varint()?, root: reader.read_array()? }
            }
            tag::PAYMENT => Self::Payment { account: first, amount_wh: unpack_energy(reader.read_varint()?)? },
            tag::ADVANCED_PAYMENT => Self::AdvancedPayment {
                account: first,
                amount_wh: unpack_energy(reader.read_varint()?)?,
                advanced_wh: unpack_energy(reader.read_varint()?)?,
                record: reader.read_varint()?,
            },
            tag::CLOSE_IN_FULL | tag::CLOSE => Self::Close {
                session_index: first,
                duration_minutes: reader.read_varint()?,
                returned_wh: if tag == tag::CLOSE { reader.read_varint()? } else { 0 },
            },
            tag::TRANSFER_OUT => Self::TransferOut {
                account: first,
                destination: reader.read_varint()?,
                amount_wh: unpack_energy(reader.read_varint()?)?,
                limit_wh: unpack_energy(reader.read_varint()?)?,
                nonce: reader.read_varint()?,
            },
            tag::TRANSFER_IN => {
                Self::TransferIn { account: first, source: reader.read_varint()?, sequence: reader.read_varint()? }
            }
            tag::TRANSFER_REQUEST => Self::TransferRequest(reader.read_value()?),
            _ => return Err(DecodeError::Unsupported { field: "operation", value: tag.into() }),
        })
    }
}

impl Entry {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        output.write_difference(self.elapsed_minutes as u32, 0);
        self.operations.iter().for_each(|operation| operation.write(&mut output));
        output
    }

    /// Decodes into `self`, reusing its allocation. `Unsupported` means that a later release may have written the
    /// entry.
    pub fn decode_from(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        let mut reader = Reader::new(bytes);
        self.elapsed_minutes = reader.read_difference(0)? as i32;
        self.operations.clear();
        while !reader.is_empty() {
            self.operations.push(Operation::read(&mut reader)?);
        }
        require_range(!self.operations.is_empty(), "operation_count", 0)
    }
}
