//! An office, chargers and phones, and the contacts between them.

use cowbridge_charger::{BlockingContact, Charger};
use cowbridge_fba::{QuorumPolicy, QuorumSet};
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::{MemoryLease, Office, OfficeContact};
use cowbridge_phone::{Outcome, Phone, PhoneContact, PlugIn};
use cowbridge_protocol::{ChargerId, DriverId, Receipt};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{ContactError, DEFAULT_WINDOW_BYTES, Refusal};

use crate::{DRIVER_COUNT, Founding, Machine};

/// Enough for entries, votes and accepts to reach every charger of a tour, also through a chain of transfers.
const GOSSIP_ROUND_COUNT: usize = 6;

pub struct Cooperative {
    pub founding: &'static Founding,
    pub office: Office,
    pub machines: Vec<Machine>,
    /// Indexed by driver.
    pub phones: Vec<Phone>,
    pub phone_disks: Vec<MemoryDisk>,
    /// Not enrolled: it only relays.
    pub courier: Phone,
    pub time: i64,
    /// Of the contacts that [`Self::plan_plug_in`] plans.
    pub window_bytes: u32,
}

/// What the phone saw of one contact.
#[derive(Debug)]
pub struct Exchange {
    pub outcome: Outcome,
    /// The first error of either end.
    pub error: Option<ContactError>,
    /// Both directions together.
    pub byte_count: usize,
}

impl Exchange {
    fn expect_success(self) -> Outcome {
        assert!(self.error.is_none(), "{self:?}");
        self.outcome
    }
}

/// Runs one contact. The link is cut once `byte_limit` bytes have crossed it.
pub fn run_contact(phone: &mut Phone, charger: &mut Charger, plug_in: PlugIn, byte_limit: usize) -> Exchange {
    run_prepared_contact(phone, charger, plug_in, byte_limit, |_| ())
}

/// Like [`run_contact`]. `prepare` adds the phone's requests.
pub fn run_prepared_contact(
    phone: &mut Phone,
    charger: &mut Charger,
    plug_in: PlugIn,
    byte_limit: usize,
    prepare: fn(&mut PhoneContact),
) -> Exchange {
    let mut contact = match BlockingContact::connect(charger, plug_in.window_bytes, plug_in.time) {
        Ok(contact) => contact,
        Err(error) => return Exchange { outcome: Outcome::default(), error: Some(error), byte_count: 0 },
    };
    let answer = |bytes: &[u8]| contact.receive(charger, bytes, plug_in.time);
    let exchange = drive_phone(phone, plug_in, byte_limit, prepare, answer);
    let disconnect_error = contact.disconnect(charger, plug_in.time).err();
    Exchange { error: exchange.error.or(disconnect_error), ..exchange }
}

/// Runs a whole contact in the default window, and panics on an error of either end.
pub fn complete_contact(phone: &mut Phone, charger: &mut Charger, time: i64, requested_wh: u32) -> Outcome {
    run_contact(phone, charger, build_plug_in(time, requested_wh), usize::MAX).expect_success()
}

/// Like [`complete_contact`], with the office. `answer` returns its reply to the phone's bytes.
pub fn complete_office_contact(phone: &mut Phone, time: i64, mut answer: impl FnMut(&[u8]) -> Vec<u8>) -> Outcome {
    drive_phone(phone, build_plug_in(time, 0), usize::MAX, |_| (), |bytes| Ok(answer(bytes))).expect_success()
}

fn build_plug_in(time: i64, requested_wh: u32) -> PlugIn {
    PlugIn { time, requested_wh, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES }
}

fn drive_phone(
    phone: &mut Phone,
    plug_in: PlugIn,
    byte_limit: usize,
    prepare: fn(&mut PhoneContact),
    mut answer: impl FnMut(&[u8]) -> Result<Vec<u8>, ContactError>,
) -> Exchange {
    let (mut contact, mut bytes) = PhoneContact::begin(phone, plug_in).unwrap();
    prepare(&mut contact);
    let (mut byte_count, mut error, mut is_upload) = (0, None, true);
    while !bytes.is_empty() && byte_count < byte_limit {
        bytes.truncate(byte_limit - byte_count);
        byte_count += bytes.len();
        let result = if is_upload { answer(&bytes) } else { contact.receive(phone, &bytes) };
        bytes = result.map_err(|cause| error = Some(cause)).unwrap_or_default();
        is_upload = !is_upload;
    }
    let error = error.or(phone.mark_outcome_seen(contact.get_outcome()).err().map(ContactError::from));
    Exchange { outcome: contact.get_outcome().clone(), error, byte_count }
}

pub fn open_empty_office(founding: &Founding, policy: QuorumPolicy, time: i64) -> Office {
    let mut secure = MemoryDisk::new();
    provision_identity(&mut secure, &founding.office_identity).unwrap();
    let disks = Disks { data: Box::new(MemoryDisk::new()), secure: Box::new(secure) };
    Office::open(founding.network.clone(), policy, disks, time).unwrap()
}

impl Default for Cooperative {
    /// Four chargers that each trust any three of them.
    fn default() -> Self {
        Self::new(Founding::get_default())
    }
}

impl Cooperative {
    /// Every charger, and the office, trusts any three of the first four chargers.
    pub fn new(founding: &'static Founding) -> Self {
        let (network, quorum_set) = (&founding.network, QuorumSet::new_flat(3, ChargerId::range(0..4)));
        let provision = |charger| Machine::provision(network, &founding.derive_identity(charger), quorum_set.clone());
        let phone_disks = Vec::from_iter((0..DRIVER_COUNT).map(|_| MemoryDisk::new()));
        Self {
            founding,
            office: open_empty_office(founding, quorum_set.clone().into(), 0),
            machines: ChargerId::range(0..network.directory.count_logs() as u32).map(provision).collect(),
            phones: DriverId::enumerate(&phone_disks)
                .map(|(driver, disk)| founding.create_phone(driver, disk))
                .collect(),
            phone_disks,
            courier: founding.create_phone(DriverId(DRIVER_COUNT), &MemoryDisk::new()),
            time: 0,
            window_bytes: DEFAULT_WINDOW_BYTES,
        }
    }

    /// Moves the office to a new machine, with a backup from the founding.
    pub fn restore_office(&mut self) {
        self.office = open_empty_office(self.founding, self.office.get_node().get_policy().clone(), self.time);
        self.office.lease_epoch_from(MemoryLease::new(self.time as u32));
    }

    /// Advances the clock by a minute.
    pub fn plan_plug_in(&mut self, requested_wh: u32) -> PlugIn {
        self.time += 60;
        PlugIn { window_bytes: self.window_bytes, ..build_plug_in(self.time, requested_wh) }
    }

    pub fn plug_in(&mut self, driver: DriverId, charger: ChargerId, requested_wh: u32, byte_limit: usize) -> Exchange {
        let plug_in = self.plan_plug_in(requested_wh);
        run_contact(&mut self.phones[driver], &mut self.machines[charger].charger, plug_in, byte_limit)
    }

    /// Runs a whole contact with a purchase, and then delivers the energy.
    pub fn buy_energy(&mut self, driver: DriverId, charger: ChargerId, requested_wh: u32) -> Result<Receipt, Refusal> {
        let exchange = self.plug_in(driver, charger, requested_wh, usize::MAX);
        assert!(exchange.outcome.is_synced, "{exchange:?}");
        self.machines[charger].close_sessions(self.time);
        exchange.outcome.sale.unwrap()
    }

    /// Buys credit, split as the driver's wallet asks.
    pub fn top_up(&mut self, driver: DriverId, amount_wh: u32) {
        self.time += 60;
        let phone = &mut self.phones[driver];
        let update = self.office.top_up(&phone.request_top_up(amount_wh, self.time), &self.time.to_string(), self.time);
        phone.apply_update(&update.unwrap()).unwrap();
    }

    pub fn run_relay_contact(&mut self, charger: ChargerId) -> Exchange {
        let plug_in = self.plan_plug_in(0);
        run_contact(&mut self.courier, &mut self.machines[charger].charger, plug_in, usize::MAX)
    }

    pub fn send_courier_to_office(&mut self) {
        let plug_in = self.plan_plug_in(0);
        let mut contact = OfficeContact::new(&mut self.office, plug_in.window_bytes, plug_in.time).unwrap();
        let answer = |bytes: &[u8]| contact.receive(self.office.commit().unwrap(), bytes, plug_in.time);
        let exchange = drive_phone(&mut self.courier, plug_in, usize::MAX, |_| (), answer);
        assert!(exchange.outcome.is_synced, "{exchange:?}");
    }

    /// Gives the courier an empty cache, so that it carries nothing from its earlier tours.
    pub fn replace_courier(&mut self) {
        self.courier = self.founding.create_phone(DriverId(DRIVER_COUNT), &MemoryDisk::new());
    }

    /// Sends the courier around `chargers` until they have nothing more to tell each other.
    pub fn gossip_among(&mut self, chargers: &[ChargerId]) {
        for &charger in chargers.iter().cycle().take(GOSSIP_ROUND_COUNT * chargers.len()) {
            let exchange = self.run_relay_contact(charger);
            assert!(exchange.outcome.is_synced, "charger={charger}: {exchange:?}");
        }
    }

    /// Lets all chargers gossip, and asserts that every entry is then final everywhere and that nobody is convicted.
    #[track_caller]
    pub fn converge(&mut self) {
        self.gossip_among(&Vec::from_iter(ChargerId::range(0..self.machines.len() as u32)));
        for (id, machine) in ChargerId::enumerate(&self.machines) {
            let status = machine.get_node().get_status();
            assert_eq!(machine.list_final_claims(), self.machines[0].list_final_claims(), "charger={id}: {status:?}");
            assert_eq!(
                (status.final_entry_count, status.waiting_entry_count),
                (status.held_entry_count, 0),
                "charger={id}: {status:?}"
            );
            assert_eq!((status.unavailable, status.recovering_log_count), (None, 0), "charger={id}: {status:?}");
            assert_eq!(status.convicted, [], "charger={id}");
        }
    }
}
