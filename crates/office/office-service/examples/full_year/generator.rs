//! Writes signed logs for 1,800 chargers, and gives them to a real office, which checks, finalizes and books them.
//!
//! Each driver pays twice a month, and charges three times a day at chargers among 24. The entries carry no
//! authorizations, like all that a quorum has accepted.

use std::fs;

use anyhow::{Result, ensure};
use cowbridge_fba::QuorumSet;
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::{Office, create_genesis};
use cowbridge_office_service::{Bookkeeper, OfficeDirectory, TopUps};
use cowbridge_protocol::{
    CHANNEL_STEP_COUNT, ChargerId, ChargerInfo, Claim, Directory, DriverId, Entry, LedgerFormat, LedgerKey, Openings,
    Operation, RecordNumber, STEP_WH, Segment, SegmentWriter, TopUpRequest,
};
use cowbridge_runtime::{FileFormat, GenesisFile, get_unix_time};
use cowbridge_storage::FileDisk;
use cowbridge_treasury::banking::PaymentList;
use cowbridge_treasury::{ChargerIndex, CsvImporter, Currency, DAY_S, NewPayment, Periods, Prices, Tariff, Treasury};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::measure_step;
use crate::parties::{CHARGER_COUNT, DRIVER_COUNT, accept_claims, build_quorum_set, derive_key};

/// The time between two payments of a driver.
const ROUND_S: i64 = 365 * DAY_S / 24;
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
    /// Returns the round's segments, encoded.
    fn append_round(&mut self, directory: &Directory, ledger_key: &LedgerKey, log: ChargerId, round: u32) -> Vec<u8> {
        let (key, mut random) =
            (derive_key("charger", log.0), ChaCha8Rng::seed_from_u64((log.0 * 1_000 + round).into()));
        let (mut writer, start) = (SegmentWriter::default(), self.tip.as_ref().map_or(0, Segment::get_end));
        let visitors = std::mem::take(&mut self.visitors);
        let session_count = visitors.len() as i64 * 3 * ROUND_S / DAY_S / i64::from(PART_COUNT);
        for (index, &(driver, key_record, grant)) in (0..session_count).zip(visitors.iter().cycle()) {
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
            operations.extend((index < visitors.len() as i64).then_some(Operation::Deposit { account, record: grant }));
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
            let [minute, next_minute] = [index, index + 1].map(|index| index * ROUND_S / 60 / session_count);
            let entry = Entry { elapsed_minutes: (next_minute - minute) as i32, operations };
            let segment = Segment::append_entry(
                directory,
                (&key, ledger_key),
                log,
                self.tip.as_ref(),
                [&entry.encode(LedgerFormat::BASE), &[]],
            );
            if segment.is_whole_block() || index + 1 == session_count {
                writer.write(&segment, start, u32::MAX, true);
            }
            self.tip = Some(segment);
        }
        writer.take_bytes()
    }
}

fn found_office(directory: &OfficeDirectory, quorum_set: &QuorumSet, time: i64) -> Result<Bookkeeper> {
    let describe_charger = |index| ChargerInfo {
        name: format!("C{index}"),
        key: derive_key("charger", index).get_public_key(),
        valley: format!("V{}", index / 60),
        position: Some((46.0 + (index / 60) as f32 / 30.0, 8.0 + (index % 60) as f32 / 30.0)),
        daily_sessions: 67.0,
    };
    let chargers = (0..CHARGER_COUNT).map(describe_charger).collect();
    let (genesis, identity) = create_genesis(derive_key("office", 0), time, chargers, &Openings::default());
    let (genesis, path) = (GenesisFile { genesis, enrolments: Vec::new() }, &directory.path);
    let [mut secure, data, _] =
        ["secure", "data", "treasury"].map(|name| FileDisk::open(&path.join(name)).expect("the directory is writable"));
    provision_identity(&mut secure, &identity)?;
    genesis.write(&path.join("genesis"))?;
    genesis.extract_roster().write(&directory.get_roster_path())?;
    fs::write(path.join("office.toml"), "[quorum_set]\nthreshold = 3\nvalidators = ['C0', 'C1', 'C2', 'C3']\n")?;
    let disks = Disks { data: Box::new(data), secure: Box::new(secure) };
    let office = Office::open(genesis.unseal_network(&identity)?, quorum_set.clone(), disks, time)?;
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
pub fn generate_office(directory: &OfficeDirectory, month_count: u32) -> Result<()> {
    let (quorum_set, start_time) = (build_quorum_set(), get_unix_time() - i64::from(2 * month_count) * ROUND_S);
    let mut books = found_office(directory, &quorum_set, start_time)?;
    let keys = Vec::from_iter((0..DRIVER_COUNT).map(|driver| derive_key("driver", driver).get_public_key()));
    books.run_transaction(false, start_time, |books| -> Result<()> {
        let rows = String::from_iter((0..DRIVER_COUNT).map(|index| format!("M{index},Member {index}\n")));
        CsvImporter::new(&books.treasury)
            .import_members("members.csv".as_ref(), format!("member_id,name\n{rows}").as_bytes())?;
        ChargerIndex::new(&books.treasury).store_chargers(books.office.get_node())?;
        let rows = String::from_iter((0..CHARGER_COUNT).map(|index| format!("C{index},Host {}\n", index / 3)));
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
    let mut logs = Vec::from_iter((0..CHARGER_COUNT).map(|_| Log::default()));
    for round in 0..2 * month_count {
        let time = start_time + i64::from(round) * ROUND_S;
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
            for (driver, &key) in DriverId::enumerate(&keys) {
                let first_charger = driver.0 + round % CHARGER_SET_COUNT * PART_COUNT;
                let parts_wh = (0..PART_COUNT)
                    .map(|index| (ChargerId((first_charger + index) % CHARGER_COUNT), PART_WH))
                    .collect();
                let request = TopUpRequest { key, parts_wh, last_record: Some(RecordNumber::MAX), records: Vec::new() };
                TopUps::new(books, time).credit_payments(driver, &request)?;
                let member = books.office.get_member(driver)?;
                let visitor = (driver, member.key_record.unwrap_or(0), member.grants[member.grants.len() - 1].record);
                request.parts_wh.iter().for_each(|part| logs[part.0].visitors.push(visitor));
            }
            Ok(())
        })?;
        let (node, time) = (books.office.get_node_mut(), time + ROUND_S);
        let (roster, ledger_key) = (node.get_replica().get_directory().clone(), node.get_identity().ledger_key.clone());
        let append_round = |(index, log): (usize, &mut Log)| {
            log.append_round(&roster, &ledger_key, ChargerId::from_index(index), round)
        };
        let messages: Vec<_> = logs.par_iter_mut().enumerate().map(append_round).collect();
        let get_claim =
            |log: &Log| log.tip.as_ref().map(|tip| Claim { length: tip.get_end(), hash: tip.get_head().value.hash });
        let claims = Vec::from_iter(logs.iter().map(get_claim));
        accept_claims(node, &claims, time)?;
        for bytes in messages {
            ensure!(node.receive_segments(&bytes)? == 0, "the office rejects a segment");
        }
        node.commit(time)?;
        measure_step(&format!("booking half-month {}", round + 1), || {
            books.run_transaction(false, time, |books| books.refresh(time))
        })?;
        let replica = books.office.get_node().get_replica();
        let is_final = ChargerId::enumerate(&claims)
            .all(|(log, claim)| claim.is_some_and(|claim| claim.length == replica.get_final_length(log)));
        ensure!(is_final, "not every entry is final: {:?}", books.office.get_node().get_log_status(ChargerId(0)));
        if round % 2 == 1 && round + 1 < 2 * month_count {
            books.run_transaction(false, time, |books| {
                books.refresh(time)?;
                Periods::new(&books.treasury).close_period(false, &books.progress, time)
            })?;
        }
    }
    Ok(())
}
