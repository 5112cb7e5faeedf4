//! The ways in which a driver can authorize a payment.

use cowbridge_ledger::Channel;
use cowbridge_protocol::{CHANNEL_STEP_COUNT, Operation, PricedPayment, Signed, SingleUsePayment, count_steps};
use cowbridge_sync::{Message, Payment};

#[derive(Clone, Copy)]
pub(crate) enum Authorization<'a> {
    Link(&'a Payment),
    Signature(&'a Signed<SingleUsePayment>),
    Priced(&'a Signed<PricedPayment>),
}

impl<'a> Authorization<'a> {
    pub fn from_message(message: &'a Message) -> Option<Self> {
        match message {
            Message::Payment(payment) => Some(Self::Link(payment)),
            Message::SignedPayment(payment) => Some(Self::Signature(payment)),
            Message::PricedPayment(payment) => Some(Self::Priced(payment)),
            _ => None,
        }
    }

    pub fn get_amount_wh(self) -> u32 {
        match self {
            Self::Link(payment) => payment.amount_wh,
            Self::Signature(payment) => payment.value.amount_wh,
            Self::Priced(payment) => payment.value.amount_wh,
        }
    }

    /// Returns whether this payment is the one that has left the account's channel as it is.
    pub fn is_repeated(self, channel: &Channel) -> bool {
        let (number, position) = match self {
            Self::Link(payment) => (payment.channel_number, payment.position),
            Self::Signature(payment) => (payment.value.channel.number, CHANNEL_STEP_COUNT),
            Self::Priced(payment) => (payment.value.channel.number, CHANNEL_STEP_COUNT),
        };
        position > 0 && (number, position) == (channel.number, channel.position.into())
    }

    /// Returns whether this payment continues `channel` or opens the next one. The ledger verifies it.
    pub fn continues_channel(self, channel: &Channel) -> bool {
        let Self::Link(payment) = self else { return true };
        let (number, position) = match &payment.opening {
            Some(opening) => (opening.value.channel.number, 0),
            None if channel.has_current_link() => (channel.number, channel.position),
            None => return false,
        };
        (number, u32::from(position) + count_steps(payment.amount_wh)) == (payment.channel_number, payment.position)
    }

    /// Appends the payment's operations, and returns their authorizations.
    pub fn append_operations(self, account: u32, advanced_wh: u32, operations: &mut Vec<Operation>) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Link(payment) => {
                if let Some(Signed { value, signature }) = &payment.opening {
                    operations.push(Operation::OpenChannel { account, number: value.channel.number, root: value.root });
                    bytes.extend(signature.as_bytes());
                }
                bytes.extend(payment.link);
            }
            Self::Signature(payment) => bytes.extend(payment.signature.as_bytes()),
            Self::Priced(payment) => bytes.extend(payment.signature.as_bytes()),
        }
        let (amount_wh, is_signed) = (self.get_amount_wh(), matches!(self, Self::Signature(_)));
        operations.push(match (advanced_wh, is_signed) {
            (0, false) => Operation::Payment { account, amount_wh },
            _ => Operation::ExtendedPayment { account, amount_wh, advanced_wh, is_signed },
        });
        // The node turns the minute into an offset, and omits the operation if the block has selected that already.
        let minute = if let Self::Priced(payment) = self { Some(payment.value.pricing.minute as i32) } else { None };
        operations.push(Operation::SelectSigning { minute_offset: minute });
        bytes
    }
}
