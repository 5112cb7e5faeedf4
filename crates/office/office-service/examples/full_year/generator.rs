//! Writes signed logs for all chargers, and gives them to a real office, which checks, finalizes and books them.
//!
//! Each driver pays twice a month, and charges three times a day at chargers among 24. The entries carry no
//! authorizations, like all that a quorum has accepted.

use std::fs;
use std::ops::Range;

use anyhow::{Result, ensure};
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::{Office, create_genesis};
use cowbridge_office_service::{Bookkeeper, OfficeDirectory, TopUps};
use cowbridge_protocol::{
    CHANNEL_STEP_COUNT, ChargerId, ChargerInfo, Claim, Directory, DriverId, Entry, LedgerFormat, LedgerKey, Openings,
    Operation, PublicKey, RecordNumber, STEP_WH, Segment, SegmentWriter, TopUpRequest,
};
use cowbridge_runtime::{FileFormat, GenesisFile, get_unix_time};
use cowbridge_storage::FileDisk;
use cowbridge_treasury::banking::PaymentList;
use cowbridge_treasury::{ChargerIndex, CsvImporter, Currency, DAY_S, NewPayment, Periods, Prices, Tariff, Treasury};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::parties::{accept_claims, build_quorum_set, derive_key, get_charger_id};
use crate::{Arguments, measure_step};

/// The time between two payments of a driver.
const ROUND_DAYS: u32 = 15;
const DAILY_SESSION_COUNT: i64 = 3;
const VALLEY_CHARGER_COUNT: u32 = 45;
/// Each grant names one of this many disjoint sets of the driver's chargers.
const CHARGER_SET_COUNT: u32 = 3;
const PART_COUNT: u32 = 8;
const PART_WH: u32 = 30_000;
const PRICE_MINOR_PER_KWH: u32 = 40;

struct Account {
    driver: DriverId,
    channel_number: u32,
    step_count: u32,
}

#[derive(Default)]
struct Log {
    accounts: Vec<Account>,
    tip: Option<Segment>,
    /// This round's drivers, each with their key record and their grant.
    visitors: Vec<(DriverId, RecordNumber, RecordNumber)>,
}

impl Log {
    /// Returns the encoded segments of `days`, which are within one round.
    fn append_days(
        &mut self,
        directory: &Directory,
        ledger_key: &LedgerKey,
        log: ChargerId,
        days: Range<u32>,
    ) -> Vec<u8> {
        let key = derive_key("charger", log.0);
        let mut random = ChaCha8Rng::seed_from_u64(u64::from(log.0) << 32 | u64::from(days.start));
        let (mut writer, start) = (SegmentWriter::default(), self.tip.as_ref().map_or(0, Segment::get_end));
        let (visitor_count, first_day) = (self.visitors.len() as i64, days.start % ROUND_DAYS);
        if first_day == 0 {
            self.visitors.shuffle(&mut random);
        }
        let count_sessions =
            |day_count| visitor_count * DAILY_SESSION_COUNT * i64::from(day_count) / i64::from(PART_COUNT);
        let (round_session_count, end) = (count_sessions(ROUND_DAYS), count_sessions(first_day + days.len() as u32));
        for index in count_sessions(first_day)..end {
            let (driver, key_record, grant) = self.visitors[(index % visitor_count) as usize];
            let close =
                Operation::Close { session_index: 0, returned_wh: random.random_range(0..900), duration_minutes: 20 };
            let mut operations = Vec::from_iter(self.tip.is_some().then_some(close));
            let account =
                self.accounts.iter().position(|account| account.driver == driver).unwrap_or(self.accounts.len()) as u32;
            if account as usize == self.accounts.len() {
                self.accounts.push(Account { driver, channel_number: 0, step_count: CHANNEL_STEP_COUNT });
                operations
                    .extend([Operation::OpenAccount { driver }, Operation::BindKey { account, record: key_record }]);
            }
            operations.extend((index < visitor_count).then_some(Operation::Deposit { account, record: grant }));
            let (state, step_count) =
                (&mut self.accounts[account as usize], random.random_range(40..=PART_WH / STEP_WH / 6));
            if state.step_count + step_count > CHANNEL_STEP_COUNT {
                (state.channel_number, state.step_count) = (state.channel_number + 1, 0);
                operations.push(Operation::OpenChannel {
                    account,
                    number: state.channel_number,
                    root: random.random(),
                });
            }
            state.step_count += step_count;
            operations.push(Operation::Payment { account, amount_wh: step_count * STEP_WH });
            let [minute, next_minute] =
                [index, index + 1].map(|index| index * i64::from(ROUND_DAYS) * DAY_S / 60 / round_session_count);
            let entry = Entry { elapsed_minutes: (next_minute - minute) as i32, operations };
            let segment = Segment::append_entry(
                directory,
                (&key, ledger_key),
                log,
                self.tip.as_ref(),
                [&entry.encode(LedgerFormat::BASE), &[]],
            );
            if segment.is_whole_block() || index + 1 == end {
                writer.write(&segment, start, u32::MAX, true);
            }
            self.tip = Some(segment);
        }
        writer.take_bytes()
    }
}

fn found_office(directory: &OfficeDirectory, charger_count: u32, time: i64) -> Result<Bookkeeper> {
    let describe_charger = |index| ChargerInfo {
        name: format!("C{index}"),
        key: derive_key("charger", index).get_public_key(),
        valley: format!("V{}", index / VALLEY_CHARGER_COUNT),
        position: Some((
            46.0 + (index / VALLEY_CHARGER_COUNT) as f32 / 30.0,
            8.0 + (index % VALLEY_CHARGER_COUNT) as f32 / 30.0,
        )),
        daily_sessions: 67.0,
    };
    let chargers = (0..=get_charger_id(charger_count - 1).0).map(describe_charger).collect();
    let (genesis, identity) = create_genesis(derive_key("office", 0), time, chargers, &Openings::default());
    let (genesis, path) = (GenesisFile { genesis, enrollments: Vec::new() }, &directory.path);
    let [mut secure, data, _] =
        ["secure", "data", "treasury"].map(|name| FileDisk::open(&path.join(name)).expect("the directory is writable"));
    provision_identity(&mut secure, &identity)?;
    genesis.write(&path.join("genesis"))?;
    genesis.extract_roster().write(&directory.get_roster_path())?;
    fs::write(path.join("office.toml"), "[quorum_set]\nthreshold = 3\nvalidators = ['C0', 'C1', 'C2', 'C3']\n")?;
    let disks = Disks { data: Box::new(data), secure: Box::new(secure) };
    let office = Office::open(genesis.unseal_network(&identity)?, build_quorum_set(), disks, time)?;
    let treasury = Treasury::create(&directory.get_database_path())?;
    let tariff = Tariff {
        price_minor_per_kwh: PRICE_MINOR_PER_KWH,
        payout_minor_per_kwh: 30,
        vat_basis_points: Some(810),
        effective_time: time,
    };
    Prices::new(&treasury).set_tariff(&Currency { code: "CHF".into(), decimal_places: 2 }, tariff, time)?;
    Ok(Bookkeeper::open(office, treasury, time)?)
}

/// Closes every month but the last.
pub fn generate_office(directory: &OfficeDirectory, arguments: &Arguments) -> Result<()> {
    let &Arguments { charger_count, member_count, day_count, generate_only, .. } = arguments;
    // The example `open_apps` continues the ledger from its end, faster than the clock.
    let start_time = get_unix_time() - i64::from(day_count + 1) * DAY_S;
    let mut books = found_office(directory, charger_count, start_time)?;
    let keys = Vec::from_iter((0..member_count).map(|driver| derive_key("driver", driver).get_public_key()));
    books.run_transaction(false, start_time, |books| -> Result<()> {
        let rows = String::from_iter((0..member_count).map(|index| format!("M{index},Member {index}\n")));
        CsvImporter::new(&books.treasury)
            .import_members("members.csv".as_ref(), format!("member_id,name\n{rows}").as_bytes())?;
        ChargerIndex::new(&books.treasury).store_chargers(&books.office)?;
        let rows = String::from_iter(
            (0..charger_count)
                .map(|index| get_charger_id(index).0)
                .map(|index| format!("C{index},Host {}\n", index / 3)),
        );
        CsvImporter::new(&books.treasury).import_sites(
            "sites.csv".as_ref(),
            format!("charger_id,payee\n{rows}").as_bytes(),
            start_time,
        )?;
        Ok(keys
            .iter()
            .enumerate()
            .try_for_each(|(index, &key)| books.link_phone(&format!("M{index}"), key, start_time))?)
    })?;
    let mut logs = Vec::from_iter((0..books.office.get_node().get_replica().count_logs()).map(|_| Log::default()));
    let mut first_day = 0;
    while first_day < day_count {
        // The last day is a batch of its own.
        let end_day = (first_day + 1).next_multiple_of(ROUND_DAYS).min(day_count - 1).max(first_day + 1);
        let [start_time, time] = [first_day, end_day].map(|day| start_time + i64::from(day) * DAY_S);
        if first_day % ROUND_DAYS == 0 {
            measure_step("payments and grants of all members", || {
                pay_round(&mut books, &keys, &mut logs, first_day / ROUND_DAYS, start_time)
            })?;
        }
        let days = first_day..end_day;
        finalize_days(&mut books.office, &mut logs, days.clone(), time)?;
        if end_day < day_count || !generate_only {
            measure_step(&format!("booking days {days:?}"), || {
                books.run_transaction(false, time, |books| books.refresh(time))
            })?;
        }
        if end_day % (2 * ROUND_DAYS) == 0 && end_day < day_count {
            books.run_transaction(false, time, |books| {
                Periods::new(&books.treasury).close_period(false, &books.progress, time)
            })?;
        }
        first_day = end_day;
    }
    Ok(())
}

/// Credits a payment of every driver, and makes them the visitors of `logs`.
fn pay_round(books: &mut Bookkeeper, keys: &[PublicKey], logs: &mut [Log], round: u32, time: i64) -> Result<()> {
    let charger_count = books.office.list_active_chargers().count() as u32;
    logs.iter_mut().for_each(|log| log.visitors.clear());
    books.run_transaction(false, time, |books| -> Result<()> {
        let payments = Vec::from_iter((0..keys.len()).map(|driver| NewPayment {
            id: format!("{:X}", rand::random::<u128>()),
            member_id: format!("M{driver}"),
            amount_minor: (PART_COUNT * PART_WH * PRICE_MINOR_PER_KWH / 1_000).into(),
            booking_time: Some(time),
            utc_time: None,
            text: None,
        }));
        let list = PaymentList::new(&books.treasury, &payments, None, time)?;
        payments.iter().try_for_each(|payment| list.record_payment(payment).map(drop))?;
        for (driver, &key) in DriverId::enumerate(keys) {
            let first_charger = driver.0 + round % CHARGER_SET_COUNT * PART_COUNT;
            let parts_wh = (0..PART_COUNT)
                .map(|index| (get_charger_id((first_charger + index) % charger_count), PART_WH))
                .collect();
            let request = TopUpRequest { key, parts_wh, last_record: Some(RecordNumber::MAX), records: Vec::new() };
            TopUps::new(books, time).credit_payments(driver, &request)?;
            let member = books.office.get_member(driver)?;
            let visitor = (driver, member.key_record.unwrap_or(0), member.grants[member.grants.len() - 1].record);
            request.parts_wh.iter().for_each(|part| logs[part.0.to_index()].visitors.push(visitor));
        }
        Ok(())
    })
}

fn finalize_days(office: &mut Office, logs: &mut [Log], days: Range<u32>, time: i64) -> Result<()> {
    let node = office.get_node();
    let (roster, ledger_key) = (node.get_replica().get_directory().clone(), node.get_identity().ledger_key.clone());
    let append_days = |(index, log): (usize, &mut Log)| {
        log.append_days(&roster, &ledger_key, ChargerId::from_index(index), days.clone())
    };
    let messages: Vec<_> = logs.par_iter_mut().enumerate().map(append_days).collect();
    let get_claim =
        |log: &Log| log.tip.as_ref().map(|tip| Claim { length: tip.get_end(), hash: tip.get_head().value.hash });
    let claims = Vec::from_iter(logs.iter().map(get_claim));
    measure_step(&format!("checking and finalizing days {days:?}"), || {
        let node = office.get_node_mut();
        accept_claims(node, &claims, time)?;
        for bytes in messages {
            ensure!(node.receive_segments(&bytes)? == 0, "the office rejects a segment");
        }
        Ok(office.commit_ledger(time)?)
    })?;
    let node = office.get_node();
    let is_final = ChargerId::enumerate(&claims)
        .all(|(log, claim)| claim.map_or(0, |claim| claim.length) == node.get_replica().get_final_length(log));
    ensure!(is_final, "not every entry is final: {:?}", node.get_log_status(ChargerId(0)));
    Ok(())
}
