//! Vouchers between the office, phones and chargers.

use std::sync::LazyLock;

use cowbridge_harness::{
    Branch, Cooperative, Founding, OPENING_WH, ScriptedPhone, VOUCHER_WH, derive_key, run_prepared_contact,
};
use cowbridge_ledger::{Authorizations, Citations, LogState, Rejection, Violation};
use cowbridge_node::ValleyState;
use cowbridge_office::{
    AccountKeys, AllowanceIssuer, Balances, ChargerLifecycle, LedgerKeyChanger, OfficeError, VoucherIssuer, Vouchers,
};
use cowbridge_phone::{PhoneContact, PhoneError};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, DriverId, Entry, LedgerFormat, Operation, PublicKey, Redemption, SecretKey, VoucherClaim,
    VoucherTicket, WalletUpdate, derive_guest,
};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Refusal, VoucherRequest, VoucherResult};

use crate::successor_logs::{abandon_logs, run_days};

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(6));
/// Neither is a validator.
const INN: ChargerId = ChargerId(4);
const SUCCESSOR: ChargerId = ChargerId(5);
const ALL: [u32; 6] = [0, 1, 2, 3, 4, 5];
const MEMBER: DriverId = DriverId(0);
pub const REDEEMED: Option<VoucherResult> = Some(VoucherResult::Redeemed { amount_wh: VOUCHER_WH, value_minor: 800 });

fn issue_vouchers(voucher_count: u16) -> (Cooperative, Vec<VoucherTicket>) {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let tickets = cooperative.issue_vouchers(INN, voucher_count);
    (cooperative, tickets)
}

pub fn type_code(ticket: &VoucherTicket) -> VoucherTicket {
    ticket.code.to_string().parse().unwrap()
}

/// Returns the charger's answer for `ticket`, if one arrives within `byte_limit`.
pub fn redeem_within(
    cooperative: &mut Cooperative,
    (phone, charger): (DriverId, ChargerId),
    ticket: &VoucherTicket,
    byte_limit: usize,
) -> Option<VoucherResult> {
    let plug_in = cooperative.plan_plug_in(0);
    let (phone, charger) = (&mut cooperative.phones[phone], &mut cooperative.machines[charger].charger);
    phone.add_voucher(ticket.clone()).unwrap();
    let exchange = run_prepared_contact(phone, charger, plug_in, byte_limit, PhoneContact::request_report);
    let voucher = exchange.outcome.vouchers.into_iter().find(|voucher| voucher.ticket.code == ticket.code)?;
    Some(voucher.answer?.result)
}

fn redeem_voucher(cooperative: &mut Cooperative, phone: DriverId, ticket: &VoucherTicket) -> Option<VoucherResult> {
    redeem_within(cooperative, (phone, INN), ticket, usize::MAX)
}

/// Returns the office's answer, which the phone has not applied.
fn enroll_phone(cooperative: &mut Cooperative, phone: DriverId) -> WalletUpdate {
    let key = cooperative.phones[phone].get_public_key();
    AccountKeys::new(&mut cooperative.office).enroll_driver(key, cooperative.time).unwrap()
}

fn get_balance_wh(cooperative: &Cooperative, phone: DriverId) -> i64 {
    cooperative.phones[phone].get_balance(cooperative.time).get_total_wh()
}

/// Returns what the office has granted to the driver of `phone`, and what they have spent.
fn get_booked_wh(cooperative: &mut Cooperative, phone: DriverId) -> (i64, i64) {
    let balances = Balances::new(&mut cooperative.office).list_balances().unwrap();
    assert!(balances.iter().all(|balance| balance.is_balanced()), "{balances:?}");
    let balance = balances.iter().find(|balance| Some(balance.driver) == cooperative.phones[phone].get_driver());
    balance.map_or((0, 0), |balance| (balance.granted_wh, balance.spent_wh))
}

#[test]
fn guest_redeems_a_scanned_voucher_at_a_charger_without_updates_and_keeps_the_rest() {
    let (mut cooperative, tickets) = issue_vouchers(1);
    let (guest, link) = (cooperative.add_phone(), tickets[0].format_link("https://app.example.org"));
    cooperative.phones[guest].add_voucher(link.parse().unwrap()).unwrap();
    assert_eq!(cooperative.buy_energy(guest, INN, 5_000).unwrap().terms.paid_wh, 5_000);
    assert_eq!(get_balance_wh(&cooperative, guest), 15_000);
    assert_eq!(cooperative.buy_energy(guest, ChargerId(0), 1_000), Err(Refusal::NoEscrow));
    cooperative.machines[INN].restart(1);
    run_days(&mut cooperative, 1, &ALL);
    assert_eq!(cooperative.buy_energy(guest, INN, 50_000).unwrap().terms.paid_wh, 15_000);
    cooperative.converge();
    cooperative.send_courier_to_office();
    assert_eq!(get_booked_wh(&mut cooperative, guest), (20_000, 20_000));
    assert_eq!(cooperative.phones[guest].list_receipts().unwrap().len(), 2);
}

#[test]
fn typed_code_works_once_a_phone_has_brought_its_page_and_only_at_its_charger() {
    let (mut cooperative, tickets) = issue_vouchers(12);
    let ticket = type_code(&tickets[11]);
    assert_eq!(redeem_voucher(&mut cooperative, MEMBER, &ticket), Some(VoucherResult::Unknown));
    run_days(&mut cooperative, 1, &ALL);
    assert_eq!(redeem_within(&mut cooperative, (MEMBER, SUCCESSOR), &ticket, usize::MAX), Some(VoucherResult::Unknown));
    assert_eq!(redeem_voucher(&mut cooperative, MEMBER, &ticket), REDEEMED);
    assert_eq!(get_balance_wh(&cooperative, MEMBER), i64::from(6 * OPENING_WH + VOUCHER_WH));
    let paid_wh = cooperative.buy_energy(MEMBER, INN, 100_000).unwrap().terms.paid_wh;
    assert_eq!(paid_wh, OPENING_WH + VOUCHER_WH);
    cooperative.converge();
}

#[test]
fn typed_code_works_after_a_link_that_names_the_wrong_charger() {
    let (mut cooperative, tickets) = issue_vouchers(1);
    let page = tickets[0].page.clone().map(|(_, record)| (ChargerId(99), record));
    assert_eq!(redeem_voucher(&mut cooperative, MEMBER, &VoucherTicket { page, ..tickets[0].clone() }), None);
    assert_eq!(redeem_voucher(&mut cooperative, MEMBER, &type_code(&tickets[0])), REDEEMED);
}

#[test]
fn guest_adds_vouchers_of_several_chargers_and_gets_no_advance() {
    let (mut cooperative, tickets) = issue_vouchers(2);
    let (guest, other_ticket) = (cooperative.add_phone(), cooperative.issue_vouchers(SUCCESSOR, 1).remove(0));
    AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&[(INN, 100_000)].into(), 100_000, 0).unwrap();
    assert_eq!(redeem_within(&mut cooperative, (guest, SUCCESSOR), &other_ticket, usize::MAX), REDEEMED);
    tickets.iter().for_each(|ticket| assert_eq!(redeem_voucher(&mut cooperative, guest, ticket), REDEEMED));
    run_days(&mut cooperative, 1, &ALL);
    assert_eq!(get_balance_wh(&cooperative, guest), 60_000);
    let terms = cooperative.buy_energy(guest, INN, 60_000).unwrap().terms;
    assert_eq!((terms.paid_wh, terms.advanced_wh), (40_000, 0));
    cooperative.converge();
}

#[test]
fn second_holder_of_a_code_is_refused_and_a_clone_gets_the_credit_once() {
    let (mut cooperative, tickets) = issue_vouchers(1);
    let (guest, finder) = (cooperative.add_phone(), cooperative.add_phone());
    cooperative.phones[guest].add_voucher(tickets[0].clone()).unwrap();
    let clone = cooperative.clone_phone(guest);
    for phone in [guest, clone] {
        assert_eq!(redeem_voucher(&mut cooperative, phone, &tickets[0]), REDEEMED);
    }
    for phone in [finder, MEMBER] {
        assert_eq!(redeem_voucher(&mut cooperative, phone, &tickets[0]), Some(VoucherResult::AlreadyUsed));
    }
    assert_eq!(cooperative.buy_energy(finder, INN, 1_000), Err(Refusal::NoEscrow));
    assert_eq!(cooperative.buy_energy(clone, INN, 50_000).unwrap().terms.paid_wh, VOUCHER_WH);
    assert_eq!(cooperative.buy_energy(guest, INN, 50_000), Err(Refusal::NoEscrow));
}

#[test]
fn contact_that_ends_at_any_byte_and_a_power_cut_lose_no_voucher() {
    for byte_limit in (0..2_000).step_by(50) {
        let (mut cooperative, tickets) = issue_vouchers(1);
        let guest = cooperative.add_phone();
        redeem_within(&mut cooperative, (guest, INN), &tickets[0], byte_limit);
        cooperative.machines[INN].restart(byte_limit as u64);
        let reopened = cooperative.clone_phone(guest);
        let receipt = cooperative.buy_energy(reopened, INN, 50_000).unwrap();
        assert_eq!(receipt.terms.paid_wh, VOUCHER_WH, "byte_limit={byte_limit}");
        assert!(!cooperative.phones[reopened].list_vouchers()[0].is_pending(), "byte_limit={byte_limit}");
    }
}

#[test]
fn charger_that_loses_its_data_directory_does_not_redeem_a_voucher_again() {
    let (mut cooperative, tickets) = issue_vouchers(2);
    let guest = cooperative.add_phone();
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[0]), REDEEMED);
    cooperative.machines[INN].replace_data_disk(MemoryDisk::new());
    cooperative.converge();
    assert_eq!(redeem_voucher(&mut cooperative, MEMBER, &tickets[0]), Some(VoucherResult::AlreadyUsed));
    assert_eq!(redeem_voucher(&mut cooperative, MEMBER, &type_code(&tickets[1])), REDEEMED);
    assert_eq!(cooperative.buy_energy(guest, INN, 50_000).unwrap().terms.paid_wh, VOUCHER_WH);
}

#[test]
fn block_refuses_later_claims_and_leaves_an_earlier_redemption_valid() {
    let (mut cooperative, tickets) = issue_vouchers(2);
    let hashes = Vec::from_iter(tickets.iter().map(|ticket| (INN, FOUNDING.hash_voucher(INN, ticket))));
    VoucherIssuer::new(&mut cooperative.office).block_vouchers(&hashes, 0).unwrap();
    let guest = cooperative.add_phone();
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[0]), REDEEMED);
    run_days(&mut cooperative, 1, &ALL);
    cooperative.machines[INN].restart(0);
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[1]), Some(VoucherResult::Blocked));
    assert_eq!(cooperative.buy_energy(guest, INN, 50_000).unwrap().terms.paid_wh, VOUCHER_WH);
    cooperative.converge();
}

#[test]
fn charger_that_loses_its_data_directory_still_refuses_a_blocked_voucher() {
    let (mut cooperative, tickets) = issue_vouchers(2);
    let blocked_hash = FOUNDING.hash_voucher(INN, &tickets[0]);
    VoucherIssuer::new(&mut cooperative.office).block_vouchers(&[(INN, blocked_hash)], 0).unwrap();
    run_days(&mut cooperative, 1, &ALL);
    cooperative.machines[INN].replace_data_disk(MemoryDisk::new());
    let guest = cooperative.add_phone();
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[0]), Some(VoucherResult::Blocked));
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[1]), REDEEMED);
}

#[test]
fn voucher_that_is_added_before_the_enrollment_answer_goes_to_the_member() {
    let (mut cooperative, tickets) = issue_vouchers(2);
    let [member, guest] = [(); 2].map(|()| cooperative.add_phone());
    let [member_update, guest_update] = [member, guest].map(|phone| enroll_phone(&mut cooperative, phone));
    cooperative.phones[member].add_voucher(tickets[0].clone()).unwrap();
    cooperative.phones[member].apply_update(&member_update).unwrap();
    assert_eq!(cooperative.buy_energy(member, INN, 5_000).unwrap().terms.driver, member_update.driver);

    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[1]), REDEEMED);
    let reopened = cooperative.clone_phone(guest);
    let result = cooperative.phones[reopened].apply_update(&guest_update);
    assert!(matches!(result, Err(PhoneError::GuestWallet)), "{result:?}");
    assert_eq!(get_balance_wh(&cooperative, reopened), i64::from(VOUCHER_WH));
}

#[test]
fn wallet_stays_a_guests_once_a_claim_may_have_reached_the_charger() {
    let mut redemption_count = 0;
    for byte_limit in (0..2_000).step_by(50) {
        let (mut cooperative, tickets) = issue_vouchers(1);
        let phone = cooperative.add_phone();
        let update = enroll_phone(&mut cooperative, phone);
        redeem_within(&mut cooperative, (phone, INN), &tickets[0], byte_limit);
        let is_redeemed = !cooperative.machines[INN].get_node().get_own_state().unwrap().get_vouchers().is_empty();
        redemption_count += usize::from(is_redeemed);
        let reopened = cooperative.clone_phone(phone);
        let result = cooperative.phones[reopened].apply_update(&update);
        assert!(!is_redeemed || matches!(result, Err(PhoneError::GuestWallet)), "byte_limit={byte_limit}");
        let receipt = cooperative.buy_energy(reopened, INN, 50_000).unwrap();
        assert_eq!(receipt.terms.paid_wh, VOUCHER_WH, "byte_limit={byte_limit}");
    }
    assert!((1..40).contains(&redemption_count), "redemption_count={redemption_count}");
}

#[test]
fn vouchers_from_before_and_after_a_change_of_the_ledger_key_are_redeemed() {
    let (mut cooperative, mut tickets) = issue_vouchers(1);
    LedgerKeyChanger::new(&mut cooperative.office).report_theft(SUCCESSOR, cooperative.time).unwrap();
    tickets.extend(cooperative.issue_vouchers(INN, 2));
    let guest = cooperative.add_phone();
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[1]), REDEEMED, "the charger lacks the new key");
    run_days(&mut cooperative, 1, &ALL[..5]);
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[0]), REDEEMED);
    run_days(&mut cooperative, 1, &ALL[..5]);
    tickets.extend(cooperative.issue_vouchers(INN, 1));
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[3]), REDEEMED, "the page is under the new key");
    run_days(&mut cooperative, 1, &ALL[..5]);
    assert_eq!(get_booked_wh(&mut cooperative, guest), (60_000, 0));
}

#[test]
fn guest_pays_for_a_whole_voucher_in_small_sessions() {
    let (mut cooperative, tickets) = issue_vouchers(1);
    let guest = cooperative.add_phone();
    cooperative.phones[guest].add_voucher(tickets[0].clone()).unwrap();
    (0..VOUCHER_WH / 500).for_each(|_| assert_eq!(cooperative.buy_energy(guest, INN, 500).unwrap().terms.paid_wh, 500));
    run_days(&mut cooperative, 1, &ALL);
    assert_eq!(get_booked_wh(&mut cooperative, guest), (20_000, 20_000));
}

#[test]
fn snapshots_and_pruning_keep_the_pages_and_the_redeemed_vouchers() {
    use crate::pruning::{SMALL_BUDGET_BYTES, apply_budget, fill_archives, publish_whole_watermark};
    use crate::valley_snapshots::{
        REMOTE, RUNNING, SELLER, VALIDATORS, catch_up, certify_snapshot, create_history, empty_data_directory,
        get_replica,
    };

    let mut cooperative = create_history();
    let [guest, finder] = [(); 2].map(|()| cooperative.add_phone());
    let batches = [SELLER, REMOTE].map(|charger| (charger, cooperative.issue_vouchers(charger, 2)));
    for (charger, tickets) in &batches {
        assert_eq!(redeem_within(&mut cooperative, (guest, *charger), &tickets[0], usize::MAX), REDEEMED);
        // The next block boundary, at which a snapshot starts, follows the redemption.
        (0..BLOCK_LENGTH).for_each(|_| _ = cooperative.buy_energy(guest, *charger, 100).unwrap());
    }
    cooperative.send_courier_to_office();
    certify_snapshot(&mut cooperative, SELLER);
    cooperative.send_courier_to_office();
    publish_whole_watermark(&mut cooperative);
    fill_archives(&mut cooperative);
    for id in RUNNING {
        assert!(apply_budget(&mut cooperative.machines[id], SMALL_BUDGET_BYTES, cooperative.time));
    }
    for id in [REMOTE, VALIDATORS[1]] {
        empty_data_directory(&mut cooperative.machines[id]);
        catch_up(&mut cooperative, id);
        assert!(get_replica(&cooperative, id).get_start_length(SELLER) > 0, "id={id}");
    }
    for (charger, tickets) in &batches {
        let results =
            [0, 1].map(|it| redeem_within(&mut cooperative, (finder, *charger), &type_code(&tickets[it]), usize::MAX));
        assert_eq!(results, [Some(VoucherResult::AlreadyUsed), REDEEMED], "charger={charger}");
        let paid_wh = cooperative.buy_energy(guest, *charger, 50_000).unwrap().terms.paid_wh;
        assert_eq!(paid_wh, VOUCHER_WH - 100 * BLOCK_LENGTH, "charger={charger}");
    }
    catch_up(&mut cooperative, REMOTE);
    for (charger, _) in batches {
        let replica = get_replica(&cooperative, REMOTE);
        assert_eq!(replica.get_final_length(charger), get_replica(&cooperative, charger).get_held_length(charger));
    }
}

#[test]
fn followed_valley_counts_a_redemption_and_its_promotion_applies_it() {
    use crate::valley_snapshots::{REMOTE, RUNNING, SELLER, catch_up, create_history};

    let mut cooperative = create_history();
    let (guest, ticket) = (cooperative.add_phone(), cooperative.issue_vouchers(SELLER, 1).remove(0));
    cooperative.machines[REMOTE].charger.get_node_mut().force_valley_state("valley-0", Some(ValleyState::Followed));
    cooperative.gossip_among(&RUNNING);
    cooperative.phones[guest].add_voucher(ticket).unwrap();
    let driver = cooperative.buy_energy(guest, SELLER, 5_000).unwrap().terms.driver;
    cooperative.gossip_among(&RUNNING);
    let node = cooperative.machines[REMOTE].charger.get_node_mut();
    assert_eq!(node.describe_accounts(driver, [SELLER].into(), &[], &mut 0)[&SELLER].escrow_wh, 15_000);
    node.force_valley_state("valley-0", Some(ValleyState::Applied));
    catch_up(&mut cooperative, REMOTE);
}

#[test]
fn blocked_member_cannot_use_up_a_voucher() {
    let (mut cooperative, tickets) = issue_vouchers(1);
    AccountKeys::new(&mut cooperative.office).block_account(MEMBER, 0).unwrap();
    run_days(&mut cooperative, 1, &ALL);
    let result = redeem_voucher(&mut cooperative, MEMBER, &tickets[0]);
    assert_eq!(result, Some(VoucherResult::Refused(Refusal::AccountBlocked)));
    assert_eq!(redeem_voucher(&mut cooperative, DriverId(1), &tickets[0]), REDEEMED);
}

#[test]
fn office_issues_none_before_format_4_and_a_wallet_refuses_a_foreign_one() {
    static OLD_FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(4).with_format(LedgerFormat::VERSION_3));
    let mut cooperative = Cooperative::new(&OLD_FOUNDING);
    let result = VoucherIssuer::new(&mut cooperative.office).check_charger(ChargerId(0));
    assert!(matches!(result, Err(OfficeError::InactiveFormat(_))), "{result:?}");
    let guest = cooperative.add_phone();
    let result = cooperative.phones[guest].add_voucher(issue_vouchers(1).1.remove(0));
    assert!(matches!(result, Err(PhoneError::ForeignVoucher)), "{result:?}");
    assert_eq!(cooperative.phones[guest].get_driver(), None);
}

/// Builds the entries that a tampered charger might write for the first voucher of a page.
struct Forger {
    cooperative: Cooperative,
    voucher_key: SecretKey,
    record: u64,
}

impl Forger {
    fn new() -> Self {
        let (mut cooperative, tickets) = issue_vouchers(2);
        run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
        let record = tickets[0].page.as_ref().unwrap().1.value.number;
        Self { cooperative, voucher_key: tickets[0].code.derive_key(FOUNDING.get_network()), record }
    }

    fn sign_claim(&self, signer: &SecretKey, driver: DriverId, driver_key: PublicKey) -> Vec<u8> {
        let claim = signer.sign(FOUNDING.get_network(), VoucherClaim { charger: INN, driver, driver_key });
        [&signer.get_public_key().0, claim.signature.as_bytes()].concat()
    }

    fn build_redemption(&self, index: u8, guest_key: Option<PublicKey>) -> Operation {
        let redemption = Redemption { index, amount_wh: VOUCHER_WH, guest_key }.into();
        Operation::RedeemVoucher { account: 0, record: self.record, redemption }
    }

    /// Returns whether the validators convict the charger for `entries` on the account of `driver`. Otherwise they must
    /// finalize them.
    fn convicts_charger(mut self, driver: DriverId, entries: &[(Operation, Vec<u8>)]) -> bool {
        let mut branch = Branch::new(&FOUNDING, INN);
        branch.append_operations(vec![Operation::OpenAccount { driver }], &[]);
        entries.iter().for_each(|(operation, bytes)| branch.append_operations(vec![operation.clone()], bytes));
        let node = self.cooperative.machines[0].charger.get_node_mut();
        node.receive_segments(&branch.encode()).unwrap();
        node.commit(0).unwrap();
        self.cooperative.gossip_among(&[0, 1, 2, 3].map(ChargerId));
        let node = self.cooperative.machines[1].get_node();
        let is_convicted = node.get_evidence().contains_key(&INN);
        assert_eq!(node.get_replica().get_final_length(INN) < branch.get_length(), is_convicted);
        is_convicted
    }
}

#[test]
fn tampered_charger_is_convicted_for_any_redemption_that_the_code_has_not_signed() {
    let get_member_key = |driver: DriverId| derive_key("driver", driver.0).get_public_key();
    let (member_key, thief) = (get_member_key(MEMBER), derive_key("thief", 0));
    let (guest_key, thief_key) = (derive_key("guest", 0).get_public_key(), thief.get_public_key());
    let (guest, forger) = (derive_guest(&guest_key), Forger::new());
    let member_claim = forger.sign_claim(&forger.voucher_key, MEMBER, member_key);
    let guest_claim = forger.sign_claim(&forger.voucher_key, guest, guest_key);
    let member_entry = (forger.build_redemption(0, None), member_claim.clone());
    let guest_entry = (forger.build_redemption(0, Some(guest_key)), guest_claim.clone());
    assert!(!Forger::new().convicts_charger(MEMBER, std::slice::from_ref(&member_entry)));
    assert!(!Forger::new().convicts_charger(guest, std::slice::from_ref(&guest_entry)));
    let own_claim = forger.sign_claim(&forger.voucher_key, MEMBER, thief_key);
    for (name, driver, entries) in [
        ("unseen code", MEMBER, vec![(member_entry.0.clone(), forger.sign_claim(&thief, MEMBER, member_key))]),
        ("other voucher", MEMBER, vec![(forger.build_redemption(1, None), member_claim)]),
        ("other member", DriverId(1), vec![member_entry.clone()]),
        ("other guest", derive_guest(&thief_key), vec![(forger.build_redemption(0, Some(thief_key)), guest_claim)]),
        ("guest key for a member", MEMBER, vec![(forger.build_redemption(0, Some(thief_key)), own_claim)]),
        ("repetition", MEMBER, vec![member_entry.clone(), member_entry]),
    ] {
        assert!(Forger::new().convicts_charger(driver, &entries), "name={name}");
    }
}

#[test]
fn eavesdropper_cannot_redirect_a_claim() {
    let (mut cooperative, tickets) = issue_vouchers(1);
    run_days(&mut cooperative, 1, &ALL);
    let (key, network) = (tickets[0].code.derive_key(FOUNDING.get_network()), FOUNDING.get_network());
    let build_claim = |driver: DriverId| VoucherClaim {
        charger: INN,
        driver,
        driver_key: derive_key("driver", driver.0).get_public_key(),
    };
    let observed = VoucherRequest { voucher_key: key.get_public_key(), claim: key.sign(network, build_claim(MEMBER)) };
    let mut redirected = observed.clone();
    redirected.claim.value = build_claim(DriverId(1));
    let charger = &mut cooperative.machines[INN].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let answers = phone.exchange(charger, &[Message::Vouchers(vec![redirected, observed])]).unwrap();
    let [Message::VoucherResults(results)] = &answers[..] else { panic!("answers={answers:?}") };
    assert_eq!(results, &[VoucherResult::Refused(Refusal::InvalidPayment), REDEEMED.unwrap()]);
    assert_eq!(redeem_voucher(&mut cooperative, MEMBER, &tickets[0]), REDEEMED);
}

#[test]
fn redemptions_survive_both_encodings_of_a_state_and_a_failed_entry_leaves_none() {
    let (forger, key) = (Forger::new(), derive_key("guest", 0).get_public_key());
    let (replica, mut state) = (forger.cooperative.machines[0].get_node().get_replica(), LogState::new(INN));
    let mut operations =
        vec![Operation::OpenAccount { driver: derive_guest(&key) }, forger.build_redemption(0, Some(key))];
    operations.push(forger.build_redemption(0, None));
    let mut entry = Entry { elapsed_minutes: 0, operations };
    let error = state.apply(&entry, Authorizations::Absent, replica, &mut Vec::new()).err();
    assert!(matches!(error, Some(Rejection::Invalid(Violation::VoucherReused { index: 0, .. }))), "{error:?}");
    assert_eq!(state, LogState::new(INN));
    entry.operations.pop();
    state.apply(&entry, Authorizations::Absent, replica, &mut Vec::new()).unwrap();
    assert_eq!(state.get_vouchers().find_guest_key(derive_guest(&key)), Some(key));
    assert_eq!(decode::<LogState>(&encode(&state)).unwrap(), state);
    assert_eq!(LogState::decode_canonical(&state.encode_canonical(replica).unwrap()).unwrap(), state);
}

#[test]
fn successor_takes_the_unredeemed_vouchers_and_the_rest_of_a_guest() {
    let (mut cooperative, tickets) = issue_vouchers(3);
    let (guest, own_ticket) = (cooperative.add_phone(), cooperative.issue_vouchers(SUCCESSOR, 1).remove(0));
    // The guest's key is thus bound at the successor before it has a record.
    assert_eq!(redeem_within(&mut cooperative, (guest, SUCCESSOR), &own_ticket, usize::MAX), REDEEMED);
    cooperative.buy_energy(guest, SUCCESSOR, 1_000).unwrap();
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[0]), REDEEMED);
    cooperative.buy_energy(guest, INN, 5_000).unwrap();
    let blocked_hash = FOUNDING.hash_voucher(INN, &tickets[2]);
    VoucherIssuer::new(&mut cooperative.office).block_vouchers(&[(INN, blocked_hash)], cooperative.time).unwrap();
    run_days(&mut cooperative, 1, &ALL);
    let mut lifecycle = ChargerLifecycle::new(&mut cooperative.office);
    lifecycle.sign_succession(INN, SUCCESSOR, cooperative.time).unwrap();
    lifecycle.retire_charger(INN, cooperative.time).unwrap();
    run_days(&mut cooperative, 3, &[0, 1, 2, 3, 5]);
    let record_number = cooperative.office.get_next_record_number();
    run_days(&mut cooperative, 1, &[0, 1, 2, 3, 5]);
    assert_eq!(cooperative.office.get_next_record_number(), record_number, "a voucher is reissued once");
    cooperative.plug_in(MEMBER, SUCCESSOR, 0, usize::MAX);
    let results =
        Vec::from_iter(tickets.iter().map(|it| redeem_within(&mut cooperative, (MEMBER, SUCCESSOR), it, usize::MAX)));
    assert_eq!(results, [Some(VoucherResult::Unknown), REDEEMED, Some(VoucherResult::Unknown)]);
    assert_eq!(cooperative.buy_energy(guest, SUCCESSOR, 100_000).unwrap().terms.paid_wh, 34_000);
    run_days(&mut cooperative, 1, &[0, 1, 2, 3, 5]);
    assert_eq!(get_booked_wh(&mut cooperative, guest), (40_000, 40_000));
}

#[test]
fn successor_log_takes_the_unredeemed_vouchers_of_an_abandoned_log() {
    let (mut cooperative, tickets) = issue_vouchers(2);
    assert_eq!(redeem_voucher(&mut cooperative, MEMBER, &tickets[0]), REDEEMED);
    run_days(&mut cooperative, 1, &ALL);
    abandon_logs(&mut cooperative, [INN]);
    run_days(&mut cooperative, 4, &ALL);
    let guest = cooperative.add_phone();
    cooperative.plug_in(guest, INN, 0, usize::MAX);
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[0]), Some(VoucherResult::Unknown));
    assert_eq!(redeem_voucher(&mut cooperative, guest, &tickets[1]), REDEEMED);
}

#[test]
fn restored_office_prints_the_same_vouchers_and_issues_other_ones() {
    let (mut cooperative, tickets) = issue_vouchers(25);
    let batch =
        Vouchers::new(&cooperative.office).read_page(tickets[0].page.as_ref().unwrap().1.value.number).unwrap().1.batch;
    run_days(&mut cooperative, 1, &ALL);
    cooperative.restore_office();
    let new_ticket = cooperative.issue_vouchers(INN, 1).remove(0);
    assert!(tickets.iter().all(|ticket| ticket.code != new_ticket.code));
    cooperative.send_courier_to_office();
    let list_links = |tickets: &[VoucherTicket]| Vec::from_iter(tickets.iter().map(|ticket| ticket.format_link("")));
    assert_eq!(list_links(&cooperative.list_tickets(&batch)), list_links(&tickets));
}

#[test]
fn voucher_costs_under_18_bytes_of_records_and_its_link_fits_a_small_qr_code() {
    let (_, tickets) = issue_vouchers(10);
    let (record, link) =
        (&tickets[0].page.as_ref().unwrap().1.value, tickets[0].format_link("https://app.example.org"));
    assert!(record.is_linkable() && record.measure_body_bytes() < 180, "body_bytes={}", record.measure_body_bytes());
    // The capacity of version 13 at level L, which has 69 modules.
    assert!(link.len() <= 425, "link_bytes={}", link.len());
}
