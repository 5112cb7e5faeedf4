//! The office in a replay: it sells credit, and a courier phone connects it to the first charger.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Context;
use cowbridge_audit::{self as audit, Metrics};
use cowbridge_fba::QuorumPolicy;
use cowbridge_ledger::{LogState, PostingKind};
use cowbridge_node::{Disks, Replica};
use cowbridge_office::{
    AccountKeys, AccountReader, Balances, ChargerLifecycle, Destinations, DutyKind, DutyOutcome, LedgerDuty, Office,
    OfficeContact, OfficeError, OutstandingReceipts, ReceiptWait, RecordRecovery, Replacements, ReserveRequests,
    ValidatorPlanner, list_duties, split_amount,
};
use cowbridge_phone::{Phone, PlugIn, ReservePlan};
use cowbridge_placement::Traffic;
use cowbridge_protocol::{ChargerId, DriverId, GrantValue, PublicKey, RESERVE, TopUpRequest, WalletUpdate};
use cowbridge_scenario::{FaultKind, Scenario};
use cowbridge_storage::MemoryDisk;

use crate::allowance::list_past_sessions;
use crate::backups::Backups;
use crate::observer::read_ledger;
use crate::successor_logs::{book_ended_logs, read_abandoned_logs};
use crate::treasurer::Treasurer;
use crate::world::derive_key;
use crate::{OfficeCommand, Radio, World, run_contact};

/// Gives each grant a value, so that its record has the size of a real one.
const PRICE_MINOR_PER_KWH: u64 = 40;

pub struct OfficeClerk {
    pub(crate) treasurer: Treasurer,
    pub office: Office,
    pub(crate) policy: QuorumPolicy,
    courier: Phone,
    /// The office settles no advances, fits no caps and publishes no plans after this, so that the ledger stops growing
    /// before the replay ends.
    last_sale_time: i64,
    /// Whether the scenario restores the office.
    has_restore: bool,
    pub(crate) backups: Backups,
    pub(crate) past_traffic: Traffic,
    pub(crate) founding_tariffs: Vec<cowbridge_scenario::ChargerTariff>,
    pub(crate) have_caps_changed: bool,
    /// See [`ReceiptWait::cut_off_time`].
    cut_off_times: BTreeMap<ChargerId, i64>,
    /// The scenario's index of each driver number.
    pub driver_indexes: BTreeMap<DriverId, u32>,
    /// The drivers enrolled since the founding, in order, each with their index in the scenario.
    pub enrollments: Vec<(DriverId, u32)>,
    pub grants: Vec<audit::Grant>,
}

struct OfficeRadio<'a> {
    office: &'a mut Office,
    contact: OfficeContact,
    time: i64,
    reply: Option<Vec<u8>>,
}

impl Radio for OfficeRadio<'_> {
    fn send(&mut self, bytes: &[u8]) -> bool {
        self.reply = self.office.commit().ok().and_then(|office| self.contact.receive(office, bytes, self.time).ok());
        self.reply.is_some()
    }

    fn receive(&mut self) -> Option<Vec<u8>> {
        self.reply.take()
    }
}

/// Calls `visit` with a link to the office. The phone announces its own window, and the smaller one applies.
pub(crate) fn host_office_contact<T>(
    office: &mut Office,
    time: i64,
    visit: impl FnOnce(&mut dyn Radio) -> T,
) -> anyhow::Result<T> {
    let contact = OfficeContact::new(office, OfficeClerk::WINDOW_BYTES, time)?;
    let mut radio = OfficeRadio { office, contact, time, reply: None };
    let result = visit(&mut radio);
    radio.contact.abort(radio.office, time)?;
    Ok(result)
}

impl OfficeClerk {
    /// The office and the first charger share a building, so their link is faster than a phone's.
    pub const WINDOW_BYTES: u32 = 4_000_000;

    /// The secure disk must be provisioned with the world's office identity.
    pub fn open(
        world: &World,
        scenario: &Scenario,
        commands: &[OfficeCommand],
        policy: QuorumPolicy,
        disks: Disks,
    ) -> anyhow::Result<Self> {
        let opening_grants = scenario.topups.iter().take_while(|topup| topup.time <= 0).map(|topup| audit::Grant {
            time: topup.time,
            driver: topup.driver,
            amount_wh: topup.amount_wh.into(),
            kind: audit::GrantKind::Topup,
        });
        Ok(Self {
            office: Office::open(world.network.clone(), policy.clone(), disks, 0)?,
            courier: Phone::create(
                world.region.clone(),
                derive_key(world.seed, "courier", 0, 0),
                Box::new(MemoryDisk::new()),
            )?,
            last_sale_time: scenario.get_last_sale_time(),
            has_restore: scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::RestoreOffice { .. })),
            backups: Backups::new(scenario),
            past_traffic: Traffic::new(list_past_sessions(scenario)),
            founding_tariffs: scenario.tariffs.iter().copied().filter(|tariff| tariff.time == 0).collect(),
            have_caps_changed: false,
            cut_off_times: BTreeMap::new(),
            treasurer: Treasurer::new(scenario, commands),
            driver_indexes: (0..world.network.openings.0.len() as u32)
                .map(|driver| (DriverId(driver), driver))
                .collect(),
            enrollments: Vec::new(),
            policy,
            grants: opening_grants.collect(),
        })
    }

    pub(crate) fn find_number(&self, driver: u32) -> Option<DriverId> {
        let is_founder = self.driver_indexes.get(&DriverId(driver)) == Some(&driver);
        is_founder
            .then_some(DriverId(driver))
            .or_else(|| Some(DriverId(self.driver_indexes.iter().rfind(|(_, index)| **index == driver)?.0.0)))
    }

    pub(crate) fn record_online_driver(&mut self, driver: u32, time: i64) {
        self.find_number(driver).into_iter().for_each(|number| self.office.record_online_member(number, time));
    }

    /// Enrols the driver at their first top-up. `topup_index` serves as the payment reference.
    pub fn top_up(
        &mut self,
        driver: u32,
        request: &TopUpRequest,
        topup_index: usize,
        time: i64,
    ) -> anyhow::Result<WalletUpdate> {
        if self.find_number(driver).is_none() {
            let number = AccountKeys::new(&mut self.office).enroll_driver(request.key, time)?.driver;
            self.driver_indexes.insert(number, driver);
            self.enrollments.push((number, driver));
        }
        let request = &self.redirect_unknown_parts(request)?;
        let amount_wh: u64 = request.parts_wh.iter().map(|&(_, amount_wh)| u64::from(amount_wh)).sum();
        let value = GrantValue { value_minor: (amount_wh * PRICE_MINOR_PER_KWH / 1_000) as i64, repaid_minor: 0 };
        self.office.sign_top_up(request, &topup_index.to_string(), Some(value), time)?;
        let update = AccountReader::new(&self.office).build_update(request.key, request.last_record)?;
        self.grants.push(audit::Grant { time, driver, amount_wh, kind: audit::GrantKind::Topup });
        Ok(update)
    }

    /// A restored office may lack an enrolment that the phone knows. Like the office's service, it then chooses other
    /// chargers for that part of the request. A part for an abandoned log goes to its successor.
    fn redirect_unknown_parts(&self, request: &TopUpRequest) -> anyhow::Result<TopUpRequest> {
        let directory = self.office.get_node().get_replica().get_directory();
        let driver = self.office.get_registry()?.find_driver(&request.key);
        let redirect_part = |&(charger, amount_wh): &(ChargerId, u32)| match (driver, directory.get_charger(charger)) {
            (Some(driver), None) if self.has_restore && charger != RESERVE => {
                split_amount(amount_wh, &Destinations::new(&self.office).choose_destinations(driver, charger))
            }
            _ => vec![(directory.find_current_log(charger), amount_wh)],
        };
        Ok(TopUpRequest { parts_wh: request.parts_wh.iter().flat_map(redirect_part).collect(), ..request.clone() })
    }

    /// Answers a wallet that is online, after granting what its `plan` asks of its reserve. Returns `None` if its key
    /// is not a current one. Like the member API, it answers also if it cannot grant anything now.
    pub fn answer_wallet(
        &mut self,
        request: &TopUpRequest,
        plan: Option<&ReservePlan>,
        time: i64,
    ) -> anyhow::Result<Option<WalletUpdate>> {
        RecordRecovery::new(&mut self.office).receive_request(request, time)?;
        if self.office.get_registry()?.find_driver(&request.key).is_none() {
            return Ok(None);
        }
        // Recalls and repayments make chargers write entries, for which the rest of the drain may be too short.
        if let Some(plan) = plan.filter(|_| time <= self.last_sale_time && !self.treasurer.is_restoring(time)) {
            match ReserveRequests::new(&mut self.office).grant_request(request, plan, time) {
                Ok(_)
                | Err(
                    OfficeError::OnHold(_)
                    | OfficeError::Recovering { .. }
                    | OfficeError::LedgerIncomplete { .. }
                    | OfficeError::TooManyReserveGrants { .. },
                ) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Some(AccountReader::new(&self.office).build_update(request.key, request.last_record)?))
    }

    pub fn replace_phone(&mut self, driver: u32, key: PublicKey, time: i64) -> anyhow::Result<Option<WalletUpdate>> {
        Ok(self
            .find_number(driver)
            .map(|number| AccountKeys::new(&mut self.office).replace_key(number, key, time))
            .transpose()?)
    }

    /// Takes new records to the first charger, if it answers, brings its updates back, and acts on them.
    pub fn run_round(&mut self, time: i64, charger_radio: Option<&mut dyn Radio>) -> anyhow::Result<()> {
        let plug_in = PlugIn { time, requested_wh: 0, connector: 0, window_bytes: Self::WINDOW_BYTES };
        self.visit_office(plug_in)?;
        if let Some(radio) = charger_radio {
            run_contact(&mut self.courier, plug_in, radio, &mut Metrics::default())?;
            self.visit_office(plug_in)?;
        }
        let is_held = self.treasurer.review_hold(&mut self.office, time)?;
        let retiring_logs = self.list_retirement_notices(time).into_iter().map(|(log, _)| log).collect();
        Replacements::new(&mut self.office).set_retiring_chargers(retiring_logs);
        Replacements::new(&mut self.office).set_destroyed_chargers(self.treasurer.list_reported_chargers(time));
        book_ended_logs(&mut self.office)?;
        ValidatorPlanner::new(&mut self.office).set_installation(self.treasurer.describe_installation());
        if !is_held {
            self.treasurer.run_due_commands(&mut self.office, time)?;
        }
        if !is_held && time <= self.last_sale_time {
            self.backups.run_due_backup(&mut self.office, time)?;
        }
        list_duties(is_held).try_for_each(|duty| self.run_duty(duty.kind, time).context(duty.name))
    }

    /// Lists the current log of each charger with a notice, and the end of its grace period.
    fn list_retirement_notices(&self, time: i64) -> Vec<(ChargerId, i64)> {
        let directory = self.office.get_node().get_replica().get_directory();
        let notices = self.treasurer.list_retirement_notices(time);
        notices.map(|(charger, due_time)| (directory.find_current_log(charger), due_time)).collect()
    }

    fn run_duty(&mut self, kind: DutyKind, time: i64) -> anyhow::Result<()> {
        match kind {
            // These make chargers write entries, for which the rest of the drain may be too short.
            DutyKind::Ledger(
                LedgerDuty::Advances | LedgerDuty::Caps | LedgerDuty::Outages | LedgerDuty::BatchedKeyChange,
            )
            | DutyKind::Plans
                if time > self.last_sale_time => {}
            DutyKind::Ledger(duty) => match self.office.run_duty(duty, time)? {
                DutyOutcome::Replacements(replacements) => {
                    for replacement in replacements {
                        let (driver, amount_wh) = (self.driver_indexes[&replacement.driver], replacement.amount_wh);
                        self.grants.push(audit::Grant { time, driver, amount_wh, kind: audit::GrantKind::Replacement });
                    }
                }
                DutyOutcome::Caps { changed_count } => self.have_caps_changed |= changed_count > 0,
                _ => {}
            },
            DutyKind::Retirements => {
                let notices = self.list_retirement_notices(time).into_iter();
                for (charger, due_time) in notices.filter(|&(_, due_time)| due_time <= time) {
                    let receipts = OutstandingReceipts::new(&self.office);
                    if receipts.is_valley_cut_off(charger, due_time) {
                        self.cut_off_times.insert(charger, time);
                    }
                    let cut_off_time = self.cut_off_times.get(&charger).copied();
                    if !receipts.awaits_receipts(charger, ReceiptWait { due_time, cut_off_time, known_length: 0 }, time)
                    {
                        ChargerLifecycle::new(&mut self.office).retire_charger(charger, time)?;
                    }
                }
                ChargerLifecycle::new(&mut self.office).announce_retirements(time)?;
            }
            DutyKind::Plans => {
                if let Some(task) = ValidatorPlanner::new(&mut self.office).prepare_planning(time) {
                    let proposal = task.build_proposal(|times| anyhow::Ok(self.list_final_sessions(times)));
                    ValidatorPlanner::new(&mut self.office).submit_proposal(proposal)?;
                }
                ValidatorPlanner::new(&mut self.office).publish_proposal(time)?;
            }
            // A replay has no database, and its phones collect every payment themselves.
            DutyKind::Reports | DutyKind::Tariffs | DutyKind::Delivery | DutyKind::Checkpoint => {}
        }
        Ok(())
    }

    /// Reads from the ledger what `office serve` reads from its database.
    fn list_final_sessions(&self, times: Range<i64>) -> Vec<cowbridge_slices::PlugIn> {
        let (replica, mut sessions) = (self.office.get_node().get_replica(), Vec::new());
        let start_time = replica.get_directory().get_roster().start_time;
        for charger in replica.list_log_ids() {
            replica.replay_final_entries(&mut LogState::new(charger), |entry| {
                let time_s = start_time + 60 * i64::from(entry.state.get_minute());
                let payments = entry.postings.iter().filter(|it| matches!(it.kind, PostingKind::Payment { .. }));
                let drivers = payments.filter(|_| times.contains(&time_s)).map(|payment| payment.driver);
                sessions.extend(drivers.map(|driver| cowbridge_slices::PlugIn { time_s, driver: driver.0, charger }));
            });
        }
        sessions.sort_by_key(|session| session.time_s);
        sessions
    }

    pub fn list_balances(&mut self) -> anyhow::Result<Vec<audit::Balance>> {
        book_ended_logs(&mut self.office)?;
        let convert = |balance: cowbridge_office::Balance| audit::Balance {
            driver: self.driver_indexes[&balance.driver],
            granted_wh: balance.granted_wh,
            spent_wh: balance.spent_wh,
            escrow_wh: balance.escrow_wh,
            in_transit_wh: balance.in_transit_wh,
            written_off_wh: balance.written_off_wh,
        };
        Ok(Balances::new(&mut self.office).list_balances()?.into_iter().map(convert).collect())
    }

    /// Returns the office's final ledger, unless it has applied the same entries as `first_replica`.
    pub fn read_differing_ledger(&self, first_replica: &Replica) -> anyhow::Result<Option<Vec<audit::LedgerRow>>> {
        let replica = self.office.get_node().get_replica();
        let find_hash = |replica: &Replica, log| {
            replica.get_processed_claim(log).filter(|claim| claim.length > 0).map(|claim| claim.hash)
        };
        let is_equal = replica.list_log_ids().all(|log| find_hash(replica, log) == find_hash(first_replica, log));
        if is_equal {
            return Ok(None);
        }
        let mut rows = read_ledger(replica, &self.driver_indexes, &mut Metrics::default())?;
        read_abandoned_logs(self.office.get_node(), &self.driver_indexes, &mut rows);
        Ok(Some(rows))
    }

    fn visit_office(&mut self, plug_in: PlugIn) -> anyhow::Result<()> {
        let visit = |radio: &mut dyn Radio| run_contact(&mut self.courier, plug_in, radio, &mut Metrics::default());
        let exchange = host_office_contact(&mut self.office, plug_in.time, visit)??;
        anyhow::ensure!(
            exchange.outcome.is_synced,
            "the courier's contact with the office failed: {:?}",
            exchange.error
        );
        Ok(())
    }
}
