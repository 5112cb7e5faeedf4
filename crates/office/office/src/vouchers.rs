//! Issues, blocks and reissues vouchers.
//!
//! A code derives from the office's secret, its batch and its number, and every page states those. So an office with
//! only its secret and the ledger can print any voucher again.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use cowbridge_node::AppliedEntry;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    CODE_ALPHABET, ChargerId, Claim, DriverId, LedgerFormat, PrivateRecord, RecordMetadata, RecordNumber,
    VOUCHER_PAGE_LENGTH, VoucherBlock, VoucherCode, VoucherHash, VoucherPage, VoucherTicket, is_guest,
};
use serde::{Deserialize, Serialize};

use crate::redemption_index::IndexedRedemption;
use crate::{AccountReader, Destinations, Office, OfficeError, RecordStatus, Replacements};

/// Keeps a block within the bytes that a short upload has for urgent records.
const MAX_BLOCK_LENGTH: usize = 100;

/// What the office's records say about vouchers.
#[derive(Default)]
pub(crate) struct VoucherRegistry {
    pub pages: BTreeMap<RecordNumber, VoucherPage>,
    pub blocked: HashSet<VoucherHash>,
}

/// The office data of a page.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PageTerms {
    pub batch: String,
    /// For each of [`VoucherPage::hashes`], its number in the batch.
    pub numbers: Vec<u16>,
    pub seller: String,
    /// What the seller keeps of each voucher's value.
    pub commission_minor: u32,
}

/// The entry that redeems a voucher.
pub struct RedemptionEntry {
    pub hash: VoucherHash,
    pub sequence: u32,
    /// The grants that were signed before this time precede it. It is the end of the entry's minute by the charger's
    /// clock, unless the log had cited a later record.
    pub end_time: i64,
}

pub struct BatchOrder {
    pub charger: ChargerId,
    pub voucher_count: u16,
    pub amount_wh: u32,
    pub value_minor: u32,
    pub seller: String,
    pub commission_minor: u32,
}

#[derive(Clone, Copy)]
pub struct Vouchers<'a> {
    office: &'a Office,
}

impl<'a> Vouchers<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    pub fn read_page(self, record: RecordNumber) -> Option<(&'a VoucherPage, PageTerms)> {
        Some((self.office.registry.vouchers.pages.get(&record)?, self.office.read_office_data(record)?))
    }

    fn derive_code(self, batch: &str, number: u16) -> VoucherCode {
        VoucherCode::from_secret(self.office.node.get_identity().secret_key.derive("voucher code", &(batch, number)))
    }

    fn compute_hash(self, charger: ChargerId, batch: &str, number: u16) -> VoucherHash {
        let network = &self.office.node.get_identity().network;
        VoucherHash::compute(network, charger, &self.derive_code(batch, number).derive_key(network).get_public_key())
    }

    /// Returns what is printed on the voucher `number` of the page `record`.
    pub fn build_ticket(self, record: RecordNumber, number: u16) -> Option<VoucherTicket> {
        let (page, terms) = self.read_page(record).filter(|(_, terms)| terms.numbers.contains(&number))?;
        let page = Some((page.charger, self.office.read_signed_record(record)?));
        Some(VoucherTicket { code: self.derive_code(&terms.batch, number), page })
    }

    /// Lists the booked redemptions of each log that has any, as of the last [`crate::Balances::list_balances`].
    pub fn list_redemptions(
        self,
    ) -> impl Iterator<Item = (ChargerId, impl ExactSizeIterator<Item = (VoucherHash, DriverId)>)> {
        let logs = self.office.books.list_vouchers().filter(|(_, vouchers)| !vouchers.is_empty());
        logs.map(|(log, vouchers)| (log, vouchers.list_redemptions()))
    }

    /// Returns the entries of `log` that redeem `hashes`, final or not, as far as the office holds them.
    pub fn locate_redemptions(self, log: ChargerId, hashes: &[VoucherHash]) -> Vec<RedemptionEntry> {
        let (replica, books) = (self.office.node.get_replica(), &self.office.books);
        let Some(mut index) = books.redemption_indexes.get(&log).map(Cow::Borrowed) else { return Vec::new() };
        let length = replica.get_held_length(log);
        if !hashes.iter().all(|hash| index.redemptions.contains_key(hash))
            && let Some(hash) = replica.get_hash(log, length)
        {
            let apply_entry = |entry: AppliedEntry| index.to_mut().apply_entry(&entry, replica);
            self.office.node.replay_claim(&books.states[log], Claim { length, hash }, apply_entry);
        }
        let locate_redemption = |&hash| {
            let &IndexedRedemption { sequence, minute, cited_record } = index.redemptions.get(&hash)?;
            let end_time = replica.get_directory().get_roster().start_time + 60 * (i64::from(minute) + 1);
            let citation_time = AccountReader::new(self.office).find_signing_time(cited_record).unwrap_or(0);
            Some(RedemptionEntry { hash, sequence, end_time: end_time.max(citation_time + 1) })
        };
        hashes.iter().filter_map(locate_redemption).collect()
    }

    /// Returns the vouchers that the stopped `log` has redeemed on any branch that can become final or that the office
    /// holds, or `None` until those branches are known.
    fn list_possible_redemptions(self, log: ChargerId, heads: Vec<Claim>) -> Option<HashSet<VoucherHash>> {
        let (replica, state) = (self.office.node.get_replica(), &self.office.books.states[log]);
        let length = replica.get_held_length(log);
        let held_head = replica.get_hash(log, length).map(|hash| Claim { length, hash });
        let sealed_heads = replica.get_directory().get_plans().find_seal(log).unwrap_or_default();
        let mut hashes = HashSet::from_iter(state.get_vouchers().list_redemptions().map(|(hash, _)| hash));
        let accepted = self.office.books.accepted_redemptions.values().flatten();
        hashes.extend(accepted.filter(|redemption| redemption.charger == log).map(|redemption| redemption.hash));
        let mut replay_head = |head| {
            self.office.node.replay_claim(state, head, |entry| {
                if entry.postings.iter().any(|posting| posting.kind.is_redemption()) {
                    hashes.extend(entry.state.get_vouchers().list_redemptions().map(|(hash, _)| hash));
                }
            })
        };
        // The held entries may be invalid, and no validator needs to have backed them.
        held_head.map(&mut replay_head);
        heads.iter().chain(sealed_heads).all(|&head| replay_head(head)).then_some(hashes)
    }
}

pub struct VoucherIssuer<'a> {
    office: &'a mut Office,
}

impl<'a> VoucherIssuer<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Fails unless [`Self::issue_batch`] can sign for `charger`.
    pub fn check_charger(&self, charger: ChargerId) -> Result<(), OfficeError> {
        if !self.office.node.get_replica().get_directory().can_write_format(LedgerFormat::VERSION_4) {
            return Err(OfficeError::InactiveFormat(LedgerFormat::VERSION_4));
        }
        Destinations::new(self.office)
            .can_hold_credit(charger)
            .then_some(())
            .ok_or(OfficeError::UnusableCharger(charger))
    }

    /// Signs the pages of a new batch, whose vouchers are numbered from 1. Returns its name.
    pub fn issue_batch(&mut self, order: &BatchOrder, time: i64) -> Result<String, OfficeError> {
        self.check_charger(order.charger)?;
        let BatchOrder { charger, voucher_count, amount_wh, value_minor, ref seller, commission_minor } = *order;
        let batch = self.allocate_batch_name(time);
        let terms = PageTerms { batch: batch.clone(), numbers: Vec::new(), seller: seller.clone(), commission_minor };
        let page = VoucherPage { charger, amount_wh, value_minor, hashes: Vec::new() };
        self.office.sign_batch(|office| {
            Vec::from_iter(1..=voucher_count).chunks(VOUCHER_PAGE_LENGTH).try_for_each(|numbers| {
                let terms = PageTerms { numbers: numbers.into(), ..terms.clone() };
                VoucherIssuer::new(office).sign_page(page.clone(), &terms, time)
            })
        })?;
        Ok(batch)
    }

    /// The name derives from a record number that no copy of this office has used, and differs from every known name.
    fn allocate_batch_name(&mut self, time: i64) -> String {
        self.office.claim_next_number(time);
        let (office, vouchers) = (&*self.office, Vouchers::new(self.office));
        let pages = office.registry.vouchers.pages.keys().filter_map(|&record| vouchers.read_page(record));
        let known_names = HashSet::<String>::from_iter(pages.map(|(_, terms)| terms.batch));
        let derive_name = |attempt: u32| {
            let input = (office.get_next_record_number(), attempt);
            let bytes: [u8; 6] = office.node.get_identity().secret_key.derive("voucher batch", &input);
            // A leading letter other than E keeps a spreadsheet from reading the name as a number.
            format!("V{}", String::from_iter(bytes.map(|byte| char::from(CODE_ALPHABET[usize::from(byte % 32)]))))
        };
        (0..).map(derive_name).find(|name| !known_names.contains(name)).expect("there are 2^30 names")
    }

    /// Replaces the hashes of `page` by those of `terms`.
    fn sign_page(&mut self, page: VoucherPage, terms: &PageTerms, time: i64) -> Result<(), OfficeError> {
        let compute_hash = |&number: &u16| Vouchers::new(self.office).compute_hash(page.charger, &terms.batch, number);
        let page = VoucherPage { hashes: terms.numbers.iter().map(compute_hash).collect(), ..page };
        let metadata = RecordMetadata { office_data: encode(terms), ..RecordMetadata::default() };
        self.office.sign_with_metadata(&PrivateRecord::VoucherPage(page), metadata, time).map(drop)
    }

    /// Makes each charger refuse its vouchers among `hashes`, once the record arrives there. It cannot be undone.
    pub fn block_vouchers(&mut self, hashes: &[(ChargerId, VoucherHash)], time: i64) -> Result<(), OfficeError> {
        let mut by_charger = BTreeMap::<_, Vec<_>>::new();
        for &(charger, hash) in hashes.iter().filter(|it| !self.office.registry.vouchers.blocked.contains(&it.1)) {
            by_charger.entry(charger).or_default().push(hash);
        }
        self.office.sign_batch(|office| {
            for (charger, hashes) in by_charger {
                for hashes in hashes.chunks(MAX_BLOCK_LENGTH) {
                    let block = VoucherBlock { charger, hashes: hashes.into() };
                    office.sign_private(&PrivateRecord::VoucherBlock(block), time)?;
                }
            }
            Ok(())
        })
    }

    /// Makes the codes of a stopped log's unredeemed vouchers valid at its successor. Call it regularly, and never
    /// while records may be lost.
    pub(crate) fn reissue_stranded_vouchers(&mut self, time: i64) -> Result<(), OfficeError> {
        let logs = BTreeSet::from_iter(self.office.registry.vouchers.pages.values().map(|page| page.charger));
        for log in logs {
            let successor = Destinations::new(self.office).redirect_credit(log);
            if successor != log && !self.office.node.is_active(log) {
                self.office.catch_up_books()?;
                self.reissue_vouchers_of(log, successor, time)?;
            }
        }
        Ok(())
    }

    fn reissue_vouchers_of(&mut self, log: ChargerId, successor: ChargerId, time: i64) -> Result<(), OfficeError> {
        let heads = Replacements::new(self.office).list_sealed_heads(log);
        let (vouchers, registry) = (Vouchers::new(self.office), &self.office.registry.vouchers);
        let Some(redeemed) = heads.and_then(|heads| vouchers.list_possible_redemptions(log, heads)) else {
            return Ok(());
        };
        // Only the newest page of a voucher counts, so the voucher is never valid in two logs that can still grow.
        let (mut seen, mut reissues) = (HashSet::new(), Vec::new());
        let directory = self.office.node.get_replica().get_directory();
        let site_logs = BTreeSet::from_iter([log, successor].into_iter().chain(directory.list_successors(log)));
        let pages = registry.pages.iter().rev().filter(|(_, page)| site_logs.contains(&page.charger));
        for (page, mut terms) in pages.filter_map(|(&record, _)| vouchers.read_page(record)) {
            let mut hashes = page.hashes.iter();
            terms.numbers.retain(|&number| {
                let is_open = hashes.next().is_some_and(|it| !redeemed.contains(it) && !registry.blocked.contains(it));
                seen.insert((terms.batch.clone(), number)) && page.charger == log && is_open
            });
            if !terms.numbers.is_empty() {
                reissues.push((VoucherPage { charger: successor, ..page.clone() }, terms));
            }
        }
        reissues.into_iter().try_for_each(|(page, terms)| self.sign_page(page, &terms, time))
    }

    /// Gives a guest the key record that any grant needs. If two keys have that number, it blocks the account instead,
    /// and a clerk decides with `replace-phone`.
    pub fn enroll_guest(&mut self, driver: DriverId, time: i64) -> Result<(), OfficeError> {
        if !is_guest(driver) || self.office.get_member(driver)?.key_record.is_some() {
            return Ok(());
        }
        // A lost record may have blocked or replaced that key.
        RecordStatus::new(self.office).require_all_records()?;
        let (books, first_key) = (&self.office.books, self.office.get_member(driver)?.key);
        let keys = books.list_vouchers().filter_map(|(_, vouchers)| vouchers.find_guest_key(driver));
        let keys = BTreeSet::from_iter(keys.chain(first_key));
        let key = keys.first().copied().filter(|_| keys.len() == 1);
        self.office.sign_private(&PrivateRecord::DriverKey { driver, key }, time).map(drop)
    }
}
