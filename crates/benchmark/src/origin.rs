//! Writes the log of one synthetic charger. Its accounts take turns, and each session is one entry.

use cowbridge_harness::derive_key;
use cowbridge_protocol::{
    CHANNEL_STEP_COUNT, ChannelId, ChannelLink, ChannelOpening, ChargerId, Claim, Directory, DriverId, Entry,
    LedgerKey, Opening, Operation, STEP_WH, SecretKey, Segment,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const DAY_S: i64 = 86_400;
pub const DRIVER_COUNT: u32 = 40_000;
const GRANT_INTERVAL_S: i64 = DAY_S / 2_400;
const OPENING_WH: u32 = 80_000;
const GRANT_PART_WH: u32 = 25_000;
pub const MEAN_STEP_COUNT: u32 = 40;
const MAX_STEP_COUNT: u32 = 70;
/// Verification does not depend on the length of a hash chain, and a short one is cheaper to generate.
const CHAIN_STEP_COUNT: u32 = 512;

/// Returns the number of grants issued in `elapsed_s`. Grant `n` is for driver `n % DRIVER_COUNT`.
pub fn count_grants(elapsed_s: i64) -> u32 {
    (elapsed_s.max(0) / GRANT_INTERVAL_S) as u32
}

pub fn compute_total_wh(grant: u32) -> u32 {
    OPENING_WH + (grant / DRIVER_COUNT + 1) * GRANT_PART_WH
}

fn compute_link(channel: ChannelId, position: u32) -> ChannelLink {
    channel.rewind_link([0; 16], CHAIN_STEP_COUNT, position)
}

struct Account {
    channel: ChannelId,
    position: u32,
    deposited_grant: Option<u32>,
}

pub struct Origin {
    pub log: ChargerId,
    pub daily_sessions: f64,
    key: SecretKey,
    accounts: Vec<Account>,
    random: ChaCha8Rng,
    /// Entries below this length have no valid authorizations, and travel stripped.
    history_length: u32,
    /// One per block, from the block of `delivered_length` on.
    segments: Vec<Segment>,
    /// What the measured charger holds.
    pub delivered_length: u32,
    /// Operations without authorizations, each added to the entry at its sequence number.
    extra_operations: Vec<(u32, Operation)>,
}

/// Makes `destination` cite a transfer of `source`, once both have opened their accounts. The history must be long
/// enough for that, because the transfer has no authorization.
pub fn add_transfer(source: &mut Origin, destination: &mut Origin) {
    let (driver, sequence) = (source.accounts[0].channel.driver, source.accounts.len() as u32);
    let transfer_out =
        Operation::TransferOut { account: 0, destination: destination.log, amount_wh: 100, limit_wh: 100, nonce: 1 };
    source.extra_operations.push((sequence, transfer_out));
    let account_count = destination.accounts.len() as u32;
    let account = destination.accounts.iter().position(|account| account.channel.driver == driver);
    let open_account = account.is_none().then_some(Operation::OpenAccount { driver });
    let account = account.map_or(account_count, |index| index as u32);
    let operations = open_account.into_iter().chain([Operation::TransferIn { account, source: source.log, sequence }]);
    destination.extra_operations.extend(operations.map(|operation| (account_count + 1, operation)));
}

impl Origin {
    pub fn new(log: ChargerId, daily_sessions: f64, drivers: impl Iterator<Item = DriverId>, history_s: i64) -> Self {
        let open_account = |driver| Account {
            channel: ChannelId { driver, charger: log, number: 1 },
            position: 0,
            deposited_grant: None,
        };
        let mut origin = Self {
            log,
            daily_sessions,
            key: derive_key("charger", log),
            accounts: drivers.map(open_account).collect(),
            random: ChaCha8Rng::seed_from_u64(log.into()),
            history_length: 0,
            segments: Vec::new(),
            delivered_length: 0,
            extra_operations: Vec::new(),
        };
        origin.history_length = origin.count_sessions(history_s);
        origin
    }

    fn count_sessions(&self, elapsed_s: i64) -> u32 {
        (self.daily_sessions * elapsed_s as f64 / DAY_S as f64) as u32
    }

    pub fn list_openings(&self) -> Vec<(DriverId, Opening)> {
        let describe_account = |&Account { channel, .. }: &Account| {
            (channel.driver, Opening { charger: self.log, amount_wh: OPENING_WH, root: compute_link(channel, 0) })
        };
        self.accounts.iter().map(describe_account).collect()
    }

    pub fn get_claim(&self) -> Option<Claim> {
        self.segments.last().map(|tip| Claim { length: tip.get_end(), hash: tip.get_head().value.hash })
    }

    pub fn list_undelivered(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().filter(|segment| segment.get_end() > self.delivered_length)
    }

    /// Appends the sessions up to `elapsed_s`.
    pub fn advance_log(&mut self, directory: &Directory, ledger_key: &LedgerKey, elapsed_s: i64) {
        self.segments.retain(|segment| segment.get_end() >= self.delivered_length);
        for sequence in self.get_claim().map_or(0, |claim| claim.length)..self.count_sessions(elapsed_s) {
            let (entry, authorizations) = self.draft_session(directory, sequence);
            let (keys, plaintexts) = ((&self.key, ledger_key), [&entry.encode()[..], &authorizations]);
            let segment = Segment::append_entry(directory, keys, self.log, self.segments.last(), plaintexts);
            self.segments.pop_if(|tip| tip.get_block_index() == segment.get_block_index());
            self.segments.push(segment);
        }
    }

    fn draft_session(&mut self, directory: &Directory, sequence: u32) -> (Entry, Vec<u8>) {
        let (account_count, random) = (self.accounts.len() as u32, &mut self.random);
        let account = sequence % account_count;
        let Account { channel, position, deposited_grant } = &mut self.accounts[account as usize];
        let (mut operations, mut authorizations) = (Vec::new(), Vec::new());
        if sequence > 0 {
            let returned_wh = if random.random_ratio(1, 4) { random.random_range(1..1_000) } else { 0 };
            let duration_minutes = random.random_range(10..240);
            operations.push(Operation::Close { session_index: 0, returned_wh, duration_minutes });
        }
        if sequence < account_count {
            operations.push(Operation::OpenAccount { driver: channel.driver });
        }
        let grant_count = count_grants((f64::from(sequence) / self.daily_sessions * DAY_S as f64) as i64);
        let latest_grant = grant_count.checked_sub(channel.driver + 1).map(|age| grant_count - 1 - age % DRIVER_COUNT);
        if let Some(record) = latest_grant.filter(|_| latest_grant != *deposited_grant) {
            operations.push(Operation::Deposit { account, record: record.into() });
            *deposited_grant = latest_grant;
        }
        let step_count = random.random_range(2 * MEAN_STEP_COUNT - MAX_STEP_COUNT..=MAX_STEP_COUNT);
        operations.push(Operation::Payment { account, amount_wh: step_count * STEP_WH });
        *position += step_count;
        let is_authorized = sequence >= self.history_length;
        if is_authorized {
            authorizations.extend(compute_link(*channel, *position));
        }
        // An account's first authorized payment must start from a root, as if its earlier links had been verified.
        let is_exhausted = match (is_authorized, sequence + account_count >= self.history_length) {
            (true, _) => *position + MAX_STEP_COUNT > CHAIN_STEP_COUNT,
            (false, is_last_in_history) => is_last_in_history || *position + MAX_STEP_COUNT > CHANNEL_STEP_COUNT,
        };
        if is_exhausted || random.random_ratio(MEAN_STEP_COUNT, CHANNEL_STEP_COUNT) {
            (channel.number, *position) = (channel.number + 1, 0);
            let opening = ChannelOpening { channel: *channel, root: compute_link(*channel, 0) };
            operations.push(Operation::OpenChannel { account, number: channel.number, root: opening.root });
            let signed = derive_key("driver", channel.driver).sign(directory.get_network(), opening);
            authorizations.extend(signed.signature.as_bytes());
        }
        let extra_operations = self.extra_operations.extract_if(.., |(extra_sequence, _)| *extra_sequence == sequence);
        operations.extend(extra_operations.map(|(_, operation)| operation));
        (Entry { elapsed_minutes: (1_440.0 / self.daily_sessions) as i32, operations }, authorizations)
    }
}
