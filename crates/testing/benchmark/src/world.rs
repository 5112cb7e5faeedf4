//! Everything outside the measured charger: the other logs, the office's grants and the validators' statements.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use cowbridge_harness::{Founding, ScriptedCharger, derive_key};
use cowbridge_node::{Identity, Network, provision_identity};
use cowbridge_office::create_genesis;
use cowbridge_phone::{Phone, PlugIn, Region};
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    ChargerId, Claim, Directory, DriverId, Grant, GrantKind, LogClaims, Opening, OpeningMember, Openings,
    PrivateRecord, RECORD_CHAIN_LENGTH, Record, RecordContent, RecordRun, SectionDraft, SegmentWriter, SharedCache,
    Statement, StatementDraft,
};
use cowbridge_runtime::{FileFormat, GenesisFile};
use cowbridge_storage::{FileDisk, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, StatementPosition, Summary};
use cowbridge_sync::{RecordSet, pack_records};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::distant::{DistantRegions, DistantUpdates};
use crate::guests::{YEAR_S, build_allowance};
use crate::origin::{DAY_S, DRIVER_COUNT, Origin, add_transfer, compute_total_wh, count_grants};
use crate::validators::{
    LOG_COUNT, LOGS_PER_VALLEY, MAX_REPLACEMENT_COUNT, Validators, build_echo_rules, find_site, format_quorum_tables,
};

pub const HOUR_S: i64 = 3_600;
pub const MEASURED_CHARGER: ChargerId = ChargerId(0);
/// The drivers who visit the measured charger. They follow the synthetic ones in the genesis file.
pub const VISITOR_COUNT: u32 = 24;
const DAILY_SESSION_COUNT: f64 = 120_000.0;
const ACCOUNTS_PER_DRIVER: f64 = 9.0;
/// Signers fall into this many classes, each half an hour further from the origins than the one before.
const LAG_CLASS_COUNT: i64 = 43;
const STATEMENT_INTERVAL_S: i64 = 2 * HOUR_S;
/// 5% of the chargers a year.
const REPLACEMENT_INTERVAL_S: i64 = 20 * YEAR_S / LOG_COUNT as i64;
const MESSAGE_BYTES: usize = 32 * 1_024;

type Claims = Vec<Option<Claim>>;

pub struct World {
    /// Its directory uses `cache`, which spares the phones that are not measured their verification.
    founding: Founding,
    cache: Arc<SharedCache>,
    uncached_directory: Directory,
    genesis: GenesisFile,
    validators: Validators,
    origins: Vec<Origin>,
    distant_regions: DistantRegions,
    history_s: i64,
    pub elapsed_s: i64,
    /// The tips of all logs by `elapsed_s`.
    past_claims: BTreeMap<i64, Claims>,
    /// The tip of the measured charger's log, from its latest receipt.
    pub own_claim: Option<Claim>,
    delivered_grant_count: u64,
}

/// Returns the daily sessions and the drivers of each founding charger but the measured one.
pub fn draw_sites() -> Vec<(f64, impl Iterator<Item = DriverId> + Clone)> {
    // Log-normal rates, with which the busiest tenth of the chargers has about 40% of the sessions.
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut draw_weight = || ((0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0).exp();
    let weights = Vec::from_iter((1..LOG_COUNT).map(|_| draw_weight()));
    let (weight_sum, mut account_end) = (weights.iter().sum::<f64>(), 0);
    Vec::from_iter(weights.iter().map(|weight| {
        let (share, account_start) = (weight / weight_sum, account_end);
        account_end += (share * ACCOUNTS_PER_DRIVER * f64::from(DRIVER_COUNT)).ceil() as u32;
        let drivers = (account_start..account_end).map(|index| DriverId(index % DRIVER_COUNT));
        (share * DAILY_SESSION_COUNT, drivers)
    }))
}

/// Returns the runs of the records `numbers`, which begin a chain, for a receiver that has `delivered`.
pub fn pack_chain(
    numbers: Range<u64>,
    build_record: impl Fn(u64) -> RecordContent,
    office: &Identity,
    delivered: &RecordSet,
) -> Vec<RecordRun> {
    let mut records = Vec::new();
    for number in numbers.clone() {
        records.push(build_record(number).link_to(records.last(), &office.network));
    }
    let sign_record = |number: u64| {
        let record = records[(number - numbers.start) as usize].clone();
        Some(Arc::new(Record::sign(record, &office.network, &office.secret_key)))
    };
    pack_records(numbers.clone(), sign_record, delivered, usize::MAX)
}

/// Returns the undelivered entries of `origins`, with the authorizations from `authorized_start` on.
pub fn encode_segments<'a>(origins: impl Iterator<Item = &'a Origin>, authorized_start: u32) -> Vec<Message> {
    let (mut messages, mut writer) = (Vec::new(), SegmentWriter::default());
    for origin in origins {
        for segment in origin.list_undelivered() {
            writer.write(segment, origin.delivered_length, authorized_start, true);
            if writer.count_bytes() >= MESSAGE_BYTES {
                messages.push(Message::Segments(writer.take_bytes()));
            }
        }
    }
    messages.push(Message::Segments(writer.take_bytes()));
    messages
}

impl World {
    /// The measured charger is a validator if `is_voter`.
    pub fn new(start_time: i64, history_s: i64, is_voter: bool, charger_count: u32) -> Self {
        let sites = draw_sites();
        let log_count = LOG_COUNT + ((history_s / REPLACEMENT_INTERVAL_S) as u32).min(MAX_REPLACEMENT_COUNT);
        let get_start_s = |log: ChargerId| i64::from((log.0 + 1).saturating_sub(LOG_COUNT)) * REPLACEMENT_INTERVAL_S;
        let origins = Vec::from_iter(ChargerId::range(1..log_count).map(|log| {
            let (daily_sessions, drivers) = sites[find_site(log).to_index() - 1].clone();
            let replacement = ChargerId::range(LOG_COUNT..log_count).find(|&other| find_site(other) == log);
            Origin::new(
                log,
                daily_sessions,
                drivers,
                get_start_s(log)..replacement.map_or(i64::MAX, get_start_s),
                history_s,
            )
        }));
        let create_member = |driver: DriverId| {
            let open_account = || Opening {
                charger: MEASURED_CHARGER,
                amount_wh: 100_000_000,
                root: Founding::compute_link(driver, MEASURED_CHARGER, 0),
            };
            let openings = Vec::from_iter((driver.0 >= DRIVER_COUNT).then(open_account));
            OpeningMember { key: derive_key("driver", driver.0).get_public_key(), openings }
        };
        let mut openings =
            Openings((0..DRIVER_COUNT + VISITOR_COUNT).into_par_iter().map(DriverId).map(create_member).collect());
        for (driver, opening) in origins.par_iter().flat_map_iter(Origin::list_openings).collect::<Vec<_>>() {
            openings.0[driver].openings.push(opening);
        }
        let mut chargers = ChargerId::range(0..log_count).map(Validators::describe_charger).collect();
        let distant_regions = DistantRegions::new(charger_count / LOG_COUNT - 1, ChargerId(log_count));
        distant_regions.extend_roster(&mut chargers);
        openings.0.extend_from_slice(distant_regions.list_members());
        let (genesis, office_identity) = create_genesis(derive_key("office", 0), start_time, chargers, &openings);
        let cache = Arc::<SharedCache>::default();
        let (validators, mut uncached_directory) = (Validators::new(is_voter), Directory::new(genesis.roster.clone()));
        let (network, office_key) = (&office_identity.network, &office_identity.secret_key);
        let sets = Vec::from_iter(validators.list_quorum_sets().chain(distant_regions.list_quorum_sets()));
        let enrollments = Record::sign_founding_records(network, office_key, &build_echo_rules(&sets));
        enrollments.iter().for_each(|record| _ = uncached_directory.apply_record(record));
        let directory = uncached_directory.clone().with_cache(cache.clone());
        let region = Region::new(directory.clone());
        Self {
            founding: Founding { network: Network { directory, openings: openings.into() }, region, office_identity },
            cache,
            uncached_directory,
            genesis: GenesisFile { genesis, enrollments },
            validators,
            origins,
            distant_regions,
            history_s,
            elapsed_s: 0,
            past_claims: BTreeMap::from([(0, vec![None; log_count as usize])]),
            own_claim: None,
            delivered_grant_count: 0,
        }
    }

    /// Makes each log in the first half of the roster wait for a transfer from the second half, as most real logs wait
    /// for some later one. Call it before the time advances.
    pub fn add_transfers(&mut self) {
        let (destinations, sources) = self.origins[..LOG_COUNT as usize - 1].split_at_mut(LOG_COUNT as usize / 2);
        sources.iter_mut().zip(destinations).for_each(|(source, destination)| add_transfer(source, destination));
    }

    /// Gives a quarter of the sessions to drivers outside their habits. Call it after [`Self::add_transfers`].
    pub fn admit_guests(&mut self) {
        self.origins.iter_mut().for_each(Origin::admit_guests);
    }

    pub fn get_founding(&self) -> &Founding {
        &self.founding
    }

    /// Installs the measured charger in `directory`, and returns the path of its configuration.
    pub fn install_charger(&self, directory: &Path) -> Result<PathBuf> {
        self.genesis.write(&directory.join("genesis"))?;
        let identity = self.founding.derive_identity(MEASURED_CHARGER);
        provision_identity(&mut FileDisk::open(&directory.join("secure"))?, &identity)?;
        let sets = Vec::from_iter(self.validators.list_quorum_sets().chain(self.distant_regions.list_quorum_sets()));
        let format_state = |(valley, _)| format!("{valley} = 'certified'\n");
        let config = format!(
            "genesis = 'genesis'\ndata_directory = 'data'\nsecure_directory = 'secure'\nlisten = '127.0.0.1:0'\n\
             meter = 'full'\nsession_duration_s = 1\n{}[valley_states]\n{}",
            format_quorum_tables(&sets),
            String::from_iter(self.distant_regions.list_quorum_sets().map(format_state)),
        );
        let path = directory.join("charger.toml");
        std::fs::write(&path, config)?;
        Ok(path)
    }

    /// Returns the disk of a visitor's phone, with its wallet.
    pub fn create_phone_disk(&self, visitor: u32) -> MemoryDisk {
        let disk = MemoryDisk::new();
        self.founding.create_phone(DriverId(DRIVER_COUNT + visitor), &disk);
        disk
    }

    /// Opens a phone with an empty relay cache. One that `is_measured` verifies everything itself.
    pub fn open_phone(&self, disk: &MemoryDisk, is_measured: bool) -> Result<Phone> {
        let region = match is_measured {
            true => Region::new(self.uncached_directory.clone()),
            false => self.founding.region.clone(),
        };
        Ok(Phone::open(region, Box::new(disk.clone()))?)
    }

    pub fn get_time(&self) -> i64 {
        self.genesis.genesis.roster.start_time + self.elapsed_s
    }

    pub fn plan_plug_in(&self, requested_wh: u32) -> PlugIn {
        PlugIn { time: self.get_time(), requested_wh, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES }
    }

    pub fn advance_time(&mut self, duration_s: i64) {
        let previous_day = self.elapsed_s / DAY_S;
        self.elapsed_s += duration_s;
        let is_history = self.elapsed_s <= self.history_s;
        let directory = if is_history { &self.uncached_directory } else { self.founding.get_directory() };
        let ledger_key = &self.founding.office_identity.ledger_key;
        self.origins.par_iter_mut().for_each(|origin| origin.advance_log(directory, ledger_key, self.elapsed_s));
        let claims = std::iter::once(self.own_claim).chain(self.origins.iter().map(Origin::get_claim));
        self.past_claims.insert(self.elapsed_s, claims.collect());
        if self.elapsed_s / DAY_S > previous_day {
            self.cache.purge();
        }
    }

    /// Advances the time by a day of history. Returns the time and that day's updates, which then count as delivered.
    /// Those of the distant valleys are by the hour.
    pub fn generate_history_day(&mut self) -> (i64, Vec<Message>, Vec<DistantUpdates>) {
        self.advance_time(DAY_S);
        let messages = self.collect_updates(0, 1);
        self.origins.iter_mut().for_each(|origin| origin.delivered_length = origin.get_length());
        self.delivered_grant_count = count_grants(self.elapsed_s).into();
        let times = (0..24).rev().map(|hour_count| self.elapsed_s - hour_count * HOUR_S);
        let distant_updates =
            times.map(|time| self.distant_regions.collect_updates(&self.founding, &self.uncached_directory, time));
        let distant_updates = distant_updates
            .filter(|updates| !updates.messages.is_empty() || !updates.certificates.is_empty())
            .collect();
        (self.get_time(), messages, distant_updates)
    }

    pub fn count_undelivered_entries(&self) -> u32 {
        self.origins.iter().map(|origin| origin.get_length() - origin.delivered_length).sum()
    }

    /// Takes the lengths and the number of records that the measured charger holds.
    pub fn note_delivery(&mut self, held_lengths: &[u32], record_count: u32) {
        self.origins.iter_mut().for_each(|origin| origin.delivered_length = held_lengths[origin.log]);
        self.delivered_grant_count = record_count.into();
    }

    fn build_grant(&self, number: u32) -> RecordContent {
        let (driver, office) = (number % DRIVER_COUNT, &self.founding.office_identity);
        let openings = &self.founding.network.openings.0[driver as usize].openings;
        let totals_wh = openings.iter().map(|opening| (opening.charger, compute_total_wh(number))).collect();
        let grant = PrivateRecord::Grant(Grant {
            driver: DriverId(driver),
            kind: GrantKind::TopUp { reference: [0; 8] },
            totals_wh,
        });
        RecordContent::new_private(
            number.into(),
            &build_allowance(number).unwrap_or(grant),
            &office.network,
            &office.ledger_key,
        )
    }

    /// Returns the runs of the grants that the measured charger lacks in the chain that begins at `first_number`.
    fn pack_grants(&self, first_number: u64) -> Vec<RecordRun> {
        let end_number = u64::from(count_grants(self.elapsed_s)).min(first_number + RECORD_CHAIN_LENGTH);
        let delivered = RecordSet::from_iter(Some(0..self.delivered_grant_count).filter(|range| !range.is_empty()));
        let build_grant = |number| self.build_grant(number as u32);
        pack_chain(first_number..end_number, build_grant, &self.founding.office_identity, &delivered)
    }

    /// Echoes trail an entry's arrival at the measured charger by 12 to 33 h. Votes trail them by 18 h, and accepts by
    /// 24.
    fn sign_statement(&self, signer: ChargerId) -> Vec<u8> {
        let is_history = self.elapsed_s <= self.history_s;
        let lag_class = i64::from(signer.0) % LAG_CLASS_COUNT;
        let offset_s = lag_class * STATEMENT_INTERVAL_S / LAG_CLASS_COUNT;
        let signing_s =
            self.elapsed_s - if is_history { 0 } else { (self.elapsed_s + offset_s) % STATEMENT_INTERVAL_S };
        let echo_lag_s = 12 * HOUR_S + lag_class * HOUR_S / 2;
        let [echoed, voted, accepted] = [0, 18 * HOUR_S, DAY_S].map(|lag_s| {
            let claim_s = (signing_s - echo_lag_s - lag_s).max(self.history_s);
            self.past_claims.range(..=claim_s).next_back().expect("past_claims starts at 0").1
        });
        let counter = 1 + (signing_s.max(self.history_s.min(self.elapsed_s)) / 60) as u32;
        let describe_log = |log: ChargerId| LogClaims {
            log,
            claims: [echoed[log], accepted[log], voted[log], None],
            is_sealed: false,
            is_stopped: false,
            is_explicit: false,
        };
        let valleys = self.validators.list_valleys(signer, voted.len() as u32);
        let sections =
            valleys.map(|(quorum_set, logs)| SectionDraft { quorum_set, logs: logs.map(describe_log).collect() });
        let draft = StatementDraft { signer, counter, sections: sections.collect(), ..StatementDraft::default() };
        Statement::sign(self.founding.get_directory(), &derive_key("charger", signer.0), &draft).as_bytes().to_vec()
    }

    fn list_signers(&self) -> impl Iterator<Item = ChargerId> {
        self.validators.list_signers().into_iter().filter(|&signer| signer != MEASURED_CHARGER)
    }

    /// Returns what the measured charger lacks: all grants, and part `index` of `part_count` of the statements and of
    /// the valleys. History comes without authorizations.
    pub fn collect_updates(&self, index: u32, part_count: u32) -> Vec<Message> {
        let is_selected = |number: u32| number % part_count == index % part_count;
        let chains = self.delivered_grant_count / RECORD_CHAIN_LENGTH
            ..u64::from(count_grants(self.elapsed_s)).div_ceil(RECORD_CHAIN_LENGTH);
        let runs: Vec<_> =
            chains.into_par_iter().flat_map(|chain| self.pack_grants(chain * RECORD_CHAIN_LENGTH)).collect();
        let mut messages = Vec::from_iter(runs.chunks(16).map(|runs| Message::Records(runs.to_vec())));
        let signers = Vec::from_iter(self.list_signers().filter(|&signer| is_selected(signer.0)));
        messages.par_extend(signers.into_par_iter().map(|signer| Message::Statement(self.sign_statement(signer))));
        let authorized_start = if self.elapsed_s <= self.history_s { u32::MAX } else { 0 };
        let origins = self.origins.iter().filter(|origin| is_selected(origin.log.0 / LOGS_PER_VALLEY));
        messages.extend(encode_segments(origins, authorized_start));
        messages
    }

    pub fn collect_distant_updates(&mut self) -> DistantUpdates {
        self.distant_regions.collect_updates(&self.founding, &self.uncached_directory, self.elapsed_s)
    }

    /// Gives `updates` to a phone in a contact with a scripted charger.
    pub fn load_phone(&self, phone: &mut Phone, updates: &[Message]) -> Result<()> {
        // These updates take more bytes than on a real link: no statement is coded, and no entry is stripped.
        let window_bytes = (encode(&updates).len() as u32 + DEFAULT_WINDOW_BYTES).max(3 * DEFAULT_WINDOW_BYTES);
        let plug_in = PlugIn { window_bytes, ..self.plan_plug_in(0) };
        let (mut source, answers) = ScriptedCharger::connect(&self.founding, ChargerId(1), phone, plug_in)?;
        if answers.iter().any(|answer| matches!(answer, Message::Customer(_))) {
            // The wallet asks for a report of its account, which this source does not have.
            source.exchange(phone, &[Message::Refusal(cowbridge_sync::Refusal::Recovering)])?;
        }
        let request_statement = |signer| StatementPosition {
            signer,
            counter: u32::MAX,
            interest_age_hours: 0,
            ..StatementPosition::default()
        };
        let summary = Summary {
            records: std::iter::once(0..u64::MAX).collect(),
            statements: self.list_signers().map(request_statement).collect(),
            ..Summary::default()
        };
        source.exchange(phone, &[Message::Summary(summary.encode(None))])?;
        source.exchange(phone, updates)?;
        Ok(())
    }
}
