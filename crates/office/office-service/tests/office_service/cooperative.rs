//! The service on real files and a simulated clock, with six chargers and their phones in memory.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use cowbridge_charger::Charger;
use cowbridge_charger_service::ChargerConfig;
use cowbridge_charger_service::installation::{Installer, Site};
use cowbridge_harness::{complete_contact, complete_office_contact};
use cowbridge_node::{Disks, load_identity, provision_identity};
use cowbridge_office_service::accounts::{Collect, TopUp};
use cowbridge_office_service::backup::{BackUp, SetMirror};
use cowbridge_office_service::charger_keys::{EnrollCharger, IssuedCharger};
use cowbridge_office_service::duties::{DutyReport, RunDuties};
use cowbridge_office_service::founding::{Founding, found_office};
use cowbridge_office_service::imports::{ImportChargers, ImportMembers, ImportPayments, InputFile};
use cowbridge_office_service::key_backup::GetPassphrase;
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::reports::{
    ExportCdrs, ExportJournal, ExportStatements, GetStatement, ListPayouts, Reconcile,
};
use cowbridge_office_service::restore::{Restore, RestoreReport, restore_office};
use cowbridge_office_service::{
    Action, Actor, Call, Collection, DeskTopUp, Execute, Machine, OfficeDirectory, OfficeService, Request, ServiceError,
};
use cowbridge_phone::{Phone, Region};
use cowbridge_protocol::{ChargerId, Epoch, LedgerFormat, ReceiptTerms, Release, SecretKey, TopUpRequest};
use cowbridge_runtime::installation::InstallationFile;
use cowbridge_runtime::{Endpoint, FileFormat, GenesisFile, PortableFile, RequestFile, RosterFile};
use cowbridge_storage::{FileDisk, MemoryDisk};
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use cowbridge_treasury::{Account, CdrOperator, Currency, ImportSummary, MemberStatement, Reconciliation};
use tempfile::TempDir;

pub const CHARGER_COUNT: usize = 6;
/// 2027-01-01.
const START_TIME: i64 = 1_798_761_600;

/// Member `Mi` owns `phones[i]`. A kWh costs 0.40 with 8.1% VAT, and its host gets 0.30.
pub struct Cooperative {
    pub service: Option<OfficeService>,
    root: TempDir,
    machine: Machine,
    clock: Arc<AtomicI64>,
    /// Added to the office's clock alone.
    pub office_clock_error_s: Arc<AtomicI64>,
    region: Region,
    pub chargers: Vec<Charger>,
    /// The last one is a courier.
    pub phones: Vec<Phone>,
}

/// `COWBRIDGE_OFFICE_SEED` repeats the tests with other keys and epochs.
pub fn read_seed() -> u64 {
    std::env::var("COWBRIDGE_OFFICE_SEED").map_or(0, |text| text.parse().expect("COWBRIDGE_OFFICE_SEED is a number"))
}

/// Returns the directory `office` in `root`, on a machine of its own.
pub fn create_office_directory(root: &Path, seed: u64) -> OfficeDirectory {
    let lease_directory = root.join("leases");
    fs::create_dir(&lease_directory).unwrap();
    OfficeDirectory { path: root.join("office"), machine: Machine::simulate(seed, lease_directory) }
}

pub fn build_file(text: &str) -> InputFile {
    InputFile { name: "input.csv".into(), canonical_path: None, modification_time: None, bytes: text.into() }
}

pub fn build_price(price_minor_per_kwh: u32, payout_minor_per_kwh: u32) -> SetPrice {
    let (currency, vat_basis_points) = (Currency { code: "CHF".into(), decimal_places: 2 }, Some(810));
    SetPrice {
        currency,
        price_minor_per_kwh,
        payout_minor_per_kwh,
        vat_basis_points,
        effective_time: None,
        allows_loss: false,
    }
}

pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        if source.is_dir() { copy_directory(&source, &target) } else { _ = fs::copy(source, target).unwrap() }
    }
}

impl Cooperative {
    pub fn new(member_count: usize) -> Self {
        Self::with_installed_chargers(member_count, CHARGER_COUNT)
    }

    /// The keys of the other chargers stay at the office.
    pub fn with_installed_chargers(member_count: usize, installed_count: usize) -> Self {
        Self::with_extra_roster_rows(member_count, installed_count, "")
    }

    /// `extra_rows` follow those of valley V in the roster.
    pub fn with_extra_roster_rows(member_count: usize, installed_count: usize, extra_rows: &str) -> Self {
        Self::found_with_seed(read_seed(), member_count, installed_count, extra_rows)
    }

    /// `seed` determines the keys and the epochs, so another one gives a foreign office.
    pub fn found_with_seed(seed: u64, member_count: usize, installed_count: usize, extra_rows: &str) -> Self {
        let root = tempfile::tempdir().unwrap();
        let (directory, roster) = (create_office_directory(root.path(), seed), root.path().join("roster.csv"));
        let rows = String::from_iter((0..CHARGER_COUNT).map(|index| format!("C{index},V,46.8{index},9.3\n")));
        fs::write(&roster, format!("charger_id,valley,latitude,longitude\n{rows}{extra_rows}")).unwrap();
        found_office(&directory, Founding { roster, ..Founding::default() }, START_TIME).unwrap();
        let region = Region::new(RosterFile::read(&directory.get_roster_path()).unwrap().build_directory().unwrap());
        let (service, office_clock_error_s, chargers, phones) = Default::default();
        let (machine, clock) = (directory.machine, Arc::new(START_TIME.into()));
        let mut this = Self { service, root, machine, clock, office_clock_error_s, region, chargers, phones };
        this.restart_office();
        (0..installed_count).for_each(|_| this.issue_next_charger());
        this.phones = (0..=member_count).map(|index| this.create_phone(index)).collect();
        this.call(build_price(40, 30));
        this.import_names("Member");
        this
    }

    pub fn issue_next_charger(&mut self) {
        self.issue_named_charger(&format!("C{}", self.chargers.len()));
    }

    /// `name` is the next one in the roster.
    pub fn issue_named_charger(&mut self, name: &str) {
        let index = self.chargers.len();
        self.issue_charger(name, &format!("C{index}"));
        self.install_charger(index);
    }

    /// Enrols and installs a charger that is not in the roster.
    pub fn enroll_next_charger(&mut self, valley: &str) -> ChargerId {
        let name = format!("C{}", self.chargers.len());
        let enrollment = EnrollCharger { valley: Some(valley.into()), ..self.build_enrollment(&name, &name) };
        self.install_enrollment(enrollment, &name);
        self.install_charger(self.chargers.len());
        self.chargers.last().unwrap().get_id()
    }

    /// Returns the request of the machine in the directory `machine`.
    pub fn build_enrollment(&self, name: &str, machine: &str) -> EnrollCharger {
        let request = Installer::for_directory(&self.get_path(machine)).unwrap().prepare_request().unwrap();
        EnrollCharger {
            name: name.into(),
            request,
            valley: Some("V".into()),
            position: None,
            is_never_issued: true,
            is_only_office: true,
        }
    }

    pub fn issue_charger(&self, name: &str, machine: &str) -> IssuedCharger {
        self.install_enrollment(self.build_enrollment(name, machine), machine)
    }

    fn install_enrollment(&self, enrollment: EnrollCharger, machine: &str) -> IssuedCharger {
        let issued = self.call(enrollment);
        self.install_issued_key(&issued, machine);
        issued
    }

    pub fn install_issued_key(&self, issued: &IssuedCharger, machine: &str) {
        let file = InstallationFile::decode_file(&issued.file_bytes).unwrap();
        let site = Site { listen: "127.0.0.1:0".parse().unwrap(), stations: None };
        Installer::for_directory(&self.get_path(machine)).unwrap().install_charger(&file, &site).unwrap();
    }

    /// Imports all members and sites, with `label` in every name, payee and address.
    pub fn import_names(&self, label: &str) {
        let rows = String::from_iter((0..self.phones.len() - 1).map(|index| format!("M{index},{label} {index}\n")));
        self.call(ImportMembers(build_file(&format!("member_id,name\n{rows}"))));
        let header = "charger_id,payee,address,city,evse_id,connector_standard,connector_format,connector_power_type";
        let format_row =
            |index| format!("C{index},{label} host {},{label} road,V,E{index},CHADEMO,CABLE,DC\n", index / 2);
        self.call(ImportChargers(build_file(&format!(
            "{header}\n{}",
            String::from_iter((0..CHARGER_COUNT).map(format_row))
        ))));
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn get_directory(&self) -> OfficeDirectory {
        self.get_named_directory("office")
    }

    pub fn get_named_directory(&self, name: &str) -> OfficeDirectory {
        OfficeDirectory { path: self.get_path(name), machine: self.machine.clone() }
    }

    /// Returns the new time.
    pub fn advance_time(&self, duration_s: i64) -> i64 {
        self.clock.fetch_add(duration_s, Ordering::Relaxed) + duration_s
    }

    pub fn open_service(&self, name: &str) -> OfficeService {
        let clocks = [self.clock.clone(), self.office_clock_error_s.clone()];
        let clock = move || clocks.iter().map(|clock| clock.load(Ordering::Relaxed)).sum();
        OfficeService::open_with_clock(self.get_named_directory(name), Box::new(clock)).unwrap()
    }

    pub fn restart_office(&mut self) {
        self.service = None;
        self.service = Some(self.open_service("office"));
    }

    /// A second machine with the key of one charger forks its log.
    pub fn install_charger(&mut self, index: usize) {
        let path = self.get_path(&format!("C{index}"));
        let identity = load_identity(&FileDisk::open_read_only(&path.join("secure")).unwrap()).unwrap();
        let network = GenesisFile::read(&path.join("genesis")).unwrap().unseal_network(&identity).unwrap();
        let installed = ChargerConfig::read(&path.join("charger.toml")).unwrap().open_charger().unwrap();
        let (policy, mut secure_disk) = (installed.get_node().get_policy().clone(), MemoryDisk::new());
        provision_identity(&mut secure_disk, &identity).unwrap();
        let disks = Disks { data: Box::new(MemoryDisk::new()), secure: Box::new(secure_disk) };
        self.chargers.push(Charger::open(network, policy, disks).unwrap());
    }

    /// Gives the member's wallet to a phone that runs release 0.5.0.
    pub fn install_old_wallet(&mut self, member: usize) {
        let mut directory =
            RosterFile::read(&self.get_directory().get_roster_path()).unwrap().build_directory().unwrap();
        directory.set_release(Release { format: LedgerFormat::VERSION_4, ..Release::get_current() });
        let region = std::mem::replace(&mut self.region, Region::new(directory));
        self.clear_relay_cache(member);
        self.region = region;
    }

    fn create_phone(&self, index: usize) -> Phone {
        let key = SecretKey::from(SecretKey::from([7; 32]).derive::<32>("phone", &index));
        Phone::create(self.region.clone(), key, Box::new(MemoryDisk::new())).unwrap()
    }

    /// Audits all payouts after each close of a period.
    pub fn try_call<C: Call>(&self, call: C) -> Result<C::Output, ServiceError> {
        self.advance_time(1);
        let request = Request { actor: Actor::Shell, is_dry_run: false, action: call.into() };
        let is_close = matches!(request.action, Action::ClosePeriod(_));
        let reply = self.service.as_ref().unwrap().execute(request)?;
        if is_close {
            crate::payout_audit::assert_audits_pass(self);
        }
        Ok(C::extract_output(reply))
    }

    #[track_caller]
    pub fn call<C: Call>(&self, call: C) -> C::Output {
        self.try_call(call).unwrap()
    }

    #[track_caller]
    pub fn assert_refusal(&self, call: impl Call, expected_text: &str) {
        let message = self.try_call(call).err().expect("the request is refused").message;
        assert!(message.contains(expected_text), "{message}");
    }

    /// `rows` have the columns reference, member_id and amount.
    #[track_caller]
    pub fn import_payments(&self, rows: &str) -> ImportSummary {
        self.call(ImportPayments(build_file(&format!("reference,member_id,amount\n{rows}"))))
    }

    /// Like [`Self::import_payments`], for one row that the bank has booked today.
    #[track_caller]
    pub fn import_dated_payment(&self, row: &str) {
        self.import_dated_payments(&self.format_dated_payment(row));
    }

    /// Appends today's date to `row`.
    pub fn format_dated_payment(&self, row: &str) -> String {
        format!("{row},{}", jiff::Timestamp::from_second(self.advance_time(0)).unwrap().strftime("%F"))
    }

    #[track_caller]
    pub fn import_dated_payments(&self, rows: &str) {
        self.call(ImportPayments(build_file(&format!("reference,member_id,amount,date\n{rows}"))));
    }

    pub fn build_request(&self, member: usize, parts_wh: &[(ChargerId, u32)]) -> RequestFile {
        let top_up = TopUpRequest {
            parts_wh: parts_wh.into(),
            ..self.phones[member].request_top_up(1_000, self.advance_time(0))
        };
        RequestFile { network: *self.phones[member].get_directory().get_network(), top_up }
    }

    pub fn try_collect(&mut self, member: usize, charger: ChargerId) -> Result<Collection, ServiceError> {
        let answer = self.try_call(Collect {
            request: self.build_request(member, &[(charger, 1)]),
            member: Some(format!("M{member}")),
        })?;
        self.phones[member].apply_update(&answer.update).unwrap();
        Ok(answer.summary)
    }

    /// Imports a payment, and collects it for `charger`.
    #[track_caller]
    pub fn buy_credit(&mut self, member: usize, charger: ChargerId, reference: &str, amount: &str) {
        self.import_payments(&format!("{reference},M{member},{amount}"));
        assert_eq!(self.try_collect(member, charger).unwrap().payment_count, 1);
    }

    pub fn try_top_up(
        &mut self,
        member: usize,
        parts_wh: &[(ChargerId, u32)],
        reference: &str,
    ) -> Result<DeskTopUp, ServiceError> {
        let (request, amount_wh) = (self.build_request(member, parts_wh), parts_wh.iter().map(|part| part.1).sum());
        let answer = self.try_call(TopUp { request, amount_wh, reference: reference.into() })?;
        self.phones[member].apply_update(&answer.update).unwrap();
        Ok(answer.summary)
    }

    /// Returns the terms of the sale, if there is one.
    pub fn plug_in(&mut self, phone: usize, charger: usize, requested_wh: u32) -> Option<ReceiptTerms> {
        let (time, charger) = (self.advance_time(60), &mut self.chargers[charger]);
        let outcome = complete_contact(&mut self.phones[phone], charger, time, requested_wh);
        outcome.sale?.ok().map(|receipt| receipt.terms)
    }

    /// Gives the member a new phone with the same wallet, and returns the old one.
    pub fn clear_relay_cache(&mut self, member: usize) -> Phone {
        let mut clone = self.create_phone(member);
        clone.restore_wallet(&self.phones[member].back_up_wallet()).unwrap();
        std::mem::replace(&mut self.phones[member], clone)
    }

    /// Pays with a clone of the phone, so that the wallet orders no transfers. Returns the payment's sequence number.
    #[track_caller]
    pub fn start_session(&mut self, member: usize, charger: usize, paid_wh: u32) -> u32 {
        let phone = self.clear_relay_cache(member);
        let terms = self.plug_in(member, charger, paid_wh).expect("the charger sells");
        self.phones[member] = phone;
        assert_eq!(terms.paid_wh, paid_wh);
        terms.sequence
    }

    pub fn close_session(&mut self, charger: usize, sequence: u32, delivered_wh: u32) {
        let time = self.advance_time(60);
        self.chargers[charger].close_session(sequence, delivered_wh, time).unwrap();
    }

    #[track_caller]
    pub fn charge_car(&mut self, member: usize, charger: usize, energy_wh: u32) {
        let sequence = self.start_session(member, charger, energy_wh);
        self.close_session(charger, sequence, energy_wh);
    }

    /// Makes a twin of `charger` sell to the member, whose phone then carries the fork to another charger.
    pub fn fork_log(&mut self, member: usize, charger: usize) {
        self.install_charger(charger);
        self.plug_in(member, CHARGER_COUNT, 1_100);
        self.chargers.pop();
        self.plug_in(member, (charger + 1) % CHARGER_COUNT, 0);
    }

    pub fn visit_office(&mut self, phone: usize) {
        let time = self.advance_time(60);
        let mut contact = self.service.as_ref().unwrap().begin_contact(DEFAULT_WINDOW_BYTES).unwrap();
        complete_office_contact(&mut self.phones[phone], time, |bytes| contact.receive(bytes).unwrap());
    }

    /// Sends the courier around until all agree, and runs the duties.
    pub fn spread_updates(&mut self) -> DutyReport {
        self.spread_updates_among(0..CHARGER_COUNT)
    }

    /// Like [`Self::spread_updates`], while the other chargers are unreachable.
    pub fn spread_updates_among(&mut self, chargers: impl Clone + Iterator<Item = usize>) -> DutyReport {
        let courier = self.phones.len() - 1;
        for _ in 0..5 {
            chargers.clone().for_each(|charger| _ = self.plug_in(courier, charger, 0));
            self.visit_office(courier);
        }
        self.call(RunDuties)
    }

    pub fn reconcile_books(&self) -> Reconciliation {
        self.call(Reconcile { period: None })
    }

    /// Asserts that the books balance, and returns the accounts' balances, debits positive.
    #[track_caller]
    pub fn get_balances_minor<const N: usize>(&self, accounts: [Account; N]) -> [i64; N] {
        let books = self.reconcile_books();
        assert!(books.is_balanced, "{:?} {:?}", books.discrepancies, books.caveats);
        accounts.map(|account| books.accounts[account as usize].closing_minor)
    }

    pub fn get_statement(&self, member: usize, period: Option<u32>) -> MemberStatement {
        self.call(GetStatement { member: format!("M{member}"), period })
    }

    /// Returns every report and export of a closed period.
    pub fn export_period(&self, number: u32) -> String {
        let (period, output) = (Some(number), self.get_path("export"));
        let [country_code, party_id, country] = ["CH", "CBU", "CHE"].map(String::from);
        let operator = CdrOperator { country_code, party_id, country, vat_basis_points: None };
        let mut text =
            serde_json::to_string(&(self.call(Reconcile { period }), self.call(ListPayouts { period }))).unwrap();
        self.call(ExportCdrs { period, operator, output: output.clone() });
        text += &fs::read_to_string(&output).unwrap();
        self.call(ExportJournal { period, output: output.clone() });
        text += &fs::read_to_string(&output).unwrap();
        self.call(ExportStatements { period: number, output: output.clone() });
        text + &fs::read_to_string(&output).unwrap()
    }

    /// Simulates a crash after the signatures of `run`, and before the treasury's commit.
    pub fn lose_commits(&mut self, run: impl FnOnce(&mut Self)) {
        let (treasury, copy) = (self.get_path("office/treasury"), self.get_path("treasury-copy"));
        copy_directory(&treasury, &copy);
        run(self);
        self.service = None;
        fs::remove_dir_all(&treasury).and_then(|()| fs::rename(copy, treasury)).unwrap();
        self.restart_office();
    }

    /// Replaces the directory `backup`.
    pub fn back_up_office(&self) {
        _ = fs::remove_dir_all(self.get_path("backup"));
        self.call(BackUp { output_directory: self.get_path("backup"), passphrase: None });
    }

    pub fn start_mirror(&self) {
        self.call(SetMirror(Some(BackUp { output_directory: self.get_path("mirror"), passphrase: None })));
    }

    /// Restores the backup without the lease in shared memory, so that nothing shows which records are lost.
    pub fn restore_on_new_machine(&mut self) {
        self.remove_founding_lease();
        self.restore_office("office", &["backup"]);
    }

    pub fn remove_founding_lease(&self) {
        fs::remove_file(self.get_founding_lease_path()).unwrap();
    }

    pub fn get_founding_lease_path(&self) -> PathBuf {
        let identity = load_identity(&FileDisk::open_read_only(&self.get_path("office/secure")).unwrap()).unwrap();
        let name = hex::encode(identity.secret_key.derive::<16>("epoch lease name", &Epoch::FOUNDING));
        self.machine.get_lease_directory().join(format!("cowbridge-epoch-{name}"))
    }

    /// Deletes `lost_path`, and restores the office from `sources`.
    pub fn restore_office(&mut self, lost_path: &str, sources: &[&str]) -> RestoreReport {
        let (passphrase, sources) =
            (Some(self.call(GetPassphrase)), sources.iter().map(|name| self.get_path(name)).collect());
        self.service = None;
        fs::remove_dir_all(self.get_path(lost_path)).unwrap();
        let report =
            restore_office(&self.get_directory(), &Restore { sources, passphrase, replaces_damaged_treasury: true });
        self.restart_office();
        report.unwrap()
    }
}
