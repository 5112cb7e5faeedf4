//! Entries and receipts that only a tampered charger signs.

use cowbridge_ledger::{Account, Citations, LogState, Rejection, Violation};
use cowbridge_node::{Node, NodeError};
use cowbridge_protocol::codec::Writer;
use cowbridge_protocol::{
    BLOCK_LENGTH, CHANNEL_STEP_COUNT, ChannelId, ChannelOpening, ChargerId, DriverId, Operation, PricedPayment,
    Receipt, STEP_WH, SalePricing, SecretKey, Segment, SegmentReader, TransferOrder, count_steps,
};
use cowbridge_sync::{Message, Peer};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Accomplices;

/// With these, a flooder that starts with a full write budget uses it up in 3 contacts.
const FLOOD_ENTRY_COUNT: usize = 256;
/// A flooder that stays within the write budget leaves this much, so that it can go on selling.
const FLOOD_BUDGET_RESERVE: u32 = 1_024;
/// Longer than the true log in a small scenario, so that phones have something to upload.
const FALSE_BLOCK_COUNT: u32 = 9;
/// Above every real driver number.
pub(super) const FIRST_FICTITIOUS_DRIVER: DriverId = DriverId(1 << 24);

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Forgery {
    /// A payment within a driver's escrow, with a made-up link. In a block of signed prices, a cheating driver has really
    /// signed it if there is one, but for another date.
    UnauthorizedPayment,
    /// A payment above the escrow, which a cheating driver has really authorized if there is one.
    Overdraft,
    /// A channel that the charger has opened in a driver's name, and a payment with a link of that channel.
    UnauthorizedChannel,
    /// A receipt for the right payment that names an earlier entry.
    FalseReceipt,
}

impl Forgery {
    pub const ALL: [Self; 4] =
        [Self::UnauthorizedPayment, Self::Overdraft, Self::UnauthorizedChannel, Self::FalseReceipt];
}

pub(super) fn get_last_valid_state(node: &Node) -> &LogState {
    let Peer::Charger(id) = node.get_identity().peer else { unreachable!("only chargers are tampered with") };
    node.get_replica().get_checked_state(id).expect("a charger's replica has its own log")
}

/// Returns the index and the state of a driver's account, and the operations that open it if it does not exist.
fn resolve_account(node: &Node, driver: DriverId) -> (u32, Account, Vec<Operation>) {
    let state = get_last_valid_state(node);
    match state.find_account(driver) {
        Some(index) => (index, state.get_resident_account(index).unwrap(), Vec::new()),
        None => {
            let account = Account::open(driver, state.get_log(), node.get_replica().get_founders())
                .expect("the openings are in memory");
            (state.count_accounts(), account, vec![Operation::OpenAccount { driver }])
        }
    }
}

/// Appends the entry of `forgery`. Returns false if it has none, or if no driver has credit here yet.
pub(super) fn forge_debit(
    node: &mut Node,
    forgery: Forgery,
    accomplices: &Accomplices,
    rng: &mut impl Rng,
) -> Result<bool, NodeError> {
    let state = get_last_valid_state(node);
    let funded = Vec::from_iter(
        (0..).map_while(|index| state.get_resident_account(index)).filter(|account| account.escrow_wh > 0),
    );
    let Some(victim) = funded.choose(rng).filter(|_| forgery != Forgery::FalseReceipt) else { return Ok(false) };
    let pricing = state.get_block_rates().and_then(|rates| rates.find_signed_pricing(state.get_minute()));
    let misdated_pricing = pricing.filter(|_| forgery == Forgery::UnauthorizedPayment);
    let needs_cheater = forgery == Forgery::Overdraft || misdated_pricing.is_some();
    let cheater = accomplices.drivers.choose(rng).filter(|_| needs_cheater).cloned();
    let (driver, key) = cheater.unwrap_or_else(|| (victim.driver, node.get_identity().secret_key.clone()));
    let (index, account, mut operations) = resolve_account(node, driver);
    let amount_wh = match forgery {
        Forgery::Overdraft => account.escrow_wh + STEP_WH,
        _ => account.escrow_wh.min(20_000),
    };
    let mut authorizations = Vec::new();
    let channel = ChannelId { driver, charger: state.get_log(), number: account.channel.number + 1 };
    if forgery != Forgery::UnauthorizedPayment {
        let root = channel.compute_link(&key, 0);
        operations.push(Operation::OpenChannel { account: index, number: channel.number, root });
        let opening = key.sign(&node.get_identity().network, ChannelOpening { channel, root });
        authorizations.extend(opening.signature.as_bytes());
    }
    operations.push(Operation::Payment { account: index, amount_wh });
    if let Some(logged) = misdated_pricing {
        let pricing = SalePricing { minute: logged.minute.wrapping_add(600), ..logged };
        let payment = key.sign(&node.get_identity().network, PricedPayment { channel, amount_wh, pricing });
        authorizations.extend(payment.signature.as_bytes());
    } else {
        operations.extend(pricing.map(|_| Operation::SelectSigning { minute_offset: None }));
        authorizations.extend(channel.compute_link(&key, count_steps(amount_wh).min(CHANNEL_STEP_COUNT)));
    }
    node.append_unchecked_entry(operations, &authorizations).map(|_| true)
}

/// Makes a receipt in `messages` name the entry before its own. Returns whether there was one.
pub(super) fn falsify_receipt(node: &Node, messages: &mut [Message]) -> bool {
    let Some(Message::Receipt(receipt)) = messages.last_mut() else { return false };
    let (identity, mut terms) = (node.get_identity(), receipt.terms);
    let earlier = terms.sequence.checked_sub(1).zip(node.get_replica().get_hash(terms.charger, terms.sequence));
    earlier.is_some_and(|earlier| {
        (terms.sequence, terms.entry_hash) = earlier;
        *receipt = Receipt::sign(&identity.network, &identity.secret_key, terms);
        true
    })
}

/// One escrow, to be signed over to a different charger in each history.
pub(super) struct RepeatedTransfer {
    driver: DriverId,
    /// The driver's key if they cheat: every history is then valid by itself. Otherwise the charger's own.
    key: SecretKey,
    /// The driver's usual chargers first, where they will try to spend it.
    destinations: Vec<ChargerId>,
}

impl RepeatedTransfer {
    /// Picks the cheating driver with the most credit here or, without one, the honest driver with the most.
    pub fn plan(node: &Node, accomplices: &Accomplices) -> Option<Self> {
        let (state, replica) = (node.get_own_state().ok()?, node.get_replica());
        let pick_richest = |candidates: Vec<(DriverId, &SecretKey)>| {
            let get_escrow_wh = |driver| resolve_account(node, driver).1.escrow_wh;
            let funded = candidates.into_iter().filter(|&(driver, _)| get_escrow_wh(driver) > 0);
            funded.max_by_key(|&(driver, _)| get_escrow_wh(driver)).map(|(driver, key)| (driver, key.clone()))
        };
        let victims = (0..)
            .map_while(|index| state.get_resident_account(index))
            .map(|account| (account.driver, &node.get_identity().secret_key));
        let (driver, key) = pick_richest(accomplices.drivers.iter().map(|(driver, key)| (*driver, key)).collect())
            .or_else(|| pick_richest(victims.collect()))?;
        let founder = replica.get_founders().read_founder(driver).ok()?;
        let openings = founder.iter().flat_map(|member| &member.openings);
        let usual = Vec::from_iter(openings.map(|opening| opening.charger));
        let others = replica.list_log_ids().filter(|charger| !usual.contains(charger));
        let destinations = Vec::from_iter(usual.iter().copied().chain(others).filter(|&id| id != state.get_log()));
        (!destinations.is_empty()).then_some(Self { driver, key, destinations })
    }

    pub fn append(&self, node: &mut Node, history_index: usize, time: i64) -> Result<(), NodeError> {
        let (index, account, mut operations) = resolve_account(node, self.driver);
        let (source, destination) =
            (get_last_valid_state(node).get_log(), self.destinations[history_index % self.destinations.len()]);
        let directory = node.get_replica().get_directory();
        let (limit_wh, nonce) =
            (account.escrow_wh, directory.get_roster().count_minutes(time).max(account.order_nonce + 1));
        let order = TransferOrder { driver: self.driver, source, destination, limit_wh, nonce };
        let signature = self.key.sign(directory.get_network(), order).signature;
        operations.push(Operation::TransferOut { account: index, destination, amount_wh: limit_wh, limit_wh, nonce });
        node.append_unchecked_entry(operations, signature.as_bytes()).map(drop)
    }
}

/// Appends valid entries that serve nobody: each opens an account and asks another charger to check an order. Returns
/// their number. With `exceeds_budget` the charger goes on after its write budget has run out.
pub(super) fn flood_log(
    node: &mut Node,
    exceeds_budget: bool,
    accomplices: &Accomplices,
    rng: &mut impl Rng,
    time: i64,
) -> Result<usize, NodeError> {
    let (identity, log_count) = (node.get_identity().clone(), node.get_replica().count_logs());
    for entry_count in 0..FLOOD_ENTRY_COUNT {
        let state = get_last_valid_state(node);
        if !exceeds_budget && state.get_write_budget() < FLOOD_BUDGET_RESERVE {
            return node.persist_own_log().map(|()| entry_count);
        }
        // A cheating driver's signature passes, so the source does all of the work before it finds no credit to move.
        let (driver, key) =
            accomplices.drivers.choose(rng).map_or((DriverId(0), &identity.secret_key), |(id, key)| (*id, key));
        let (source, destination) =
            (ChargerId(rng.random_range(0..log_count)), ChargerId(rng.random_range(0..log_count)));
        let order = key.sign(&identity.network, TransferOrder { driver, source, destination, limit_wh: 0, nonce: 1 });
        let operations = vec![
            Operation::OpenAccount { driver: DriverId(FIRST_FICTITIOUS_DRIVER.0 + state.get_length()) },
            Operation::TransferRequest(order.into()),
        ];
        match node.append_entry(operations.clone(), &[], time) {
            Err(
                NodeError::Rejected(Rejection::Invalid(Violation::WriteBudgetExhausted)) | NodeError::Unavailable(_),
            ) => node.sign_unchecked_entry(operations, &[])?,
            result => result?,
        };
    }
    node.persist_own_log().map(|()| FLOOD_ENTRY_COUNT)
}

/// Appends a valid entry that moves no credit, unless the node refuses it. Other parties cannot tell it from an entry that
/// was signed long ago and withheld. Returns whether it was appended.
pub(super) fn append_filler(node: &mut Node, time: i64) -> Result<bool, NodeError> {
    let driver = DriverId(FIRST_FICTITIOUS_DRIVER.0 + get_last_valid_state(node).get_length());
    match node.append_entry(vec![Operation::OpenAccount { driver }], &[], time) {
        Err(NodeError::Rejected(_) | NodeError::Unavailable(_)) => Ok(false),
        result => result.and_then(|_| node.persist_own_log()).map(|()| true),
    }
}

/// Signs the entry of `log` that follows `tip` with the node's keys, without telling the node.
pub(super) fn sign_next_entry(node: &Node, log: ChargerId, tip: Option<&Segment>, plaintexts: [&[u8]; 2]) -> Segment {
    let (identity, replica, sequence) = (node.get_identity(), node.get_replica(), tip.map_or(0, Segment::get_end));
    let key =
        replica.get_checked_state(log).map_or(&identity.ledger_key, |state| replica.get_entry_key(state, sequence));
    Segment::append_entry(replica.get_directory(), (&identity.secret_key, key), log, tip, plaintexts)
}

/// Returns signed blocks of `log` whose hash chain starts from a value other than the log's initial hash.
pub(super) fn sign_unrooted_blocks(node: &Node, log: ChargerId) -> Vec<Message> {
    let (identity, reader) = (node.get_identity(), SegmentReader::new(node.get_replica().get_directory()));
    let mut start_hash = [7; 32];
    let sign_block = |block_index: u32| {
        // `Segment` has no constructor for such a block, so this writes its wire form: 64 entries and a start hash.
        let mut header = vec![0x7f];
        header.write_difference(log.0, 0);
        header.write_varint(block_index * BLOCK_LENGTH);
        let encode_block = move |signature: &[u8]| [&header[..], &start_hash, signature, &[1; 64], &[0; 128]].concat();
        let unsigned = reader.read_stored(&encode_block(&[0; 64]), |_, _| None).expect("the block is well-formed");
        let head = identity.secret_key.sign(&identity.network, unsigned[0].get_head().value.clone());
        start_hash = head.value.hash;
        Message::Segments(encode_block(head.signature.as_bytes()))
    };
    (0..FALSE_BLOCK_COUNT).map(sign_block).collect()
}
