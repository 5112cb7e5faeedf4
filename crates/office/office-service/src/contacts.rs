//! Contacts and wallets' reads. They need only the office, and so wait for no transaction that has lent it.

use std::sync::Arc;

use cowbridge_office::{Office, OfficeContact};
use cowbridge_runtime::{Endpoint, Responder};
use cowbridge_sync::ContactError;
use cowbridge_treasury::TreasuryError;
use parking_lot::Mutex;

use crate::OfficeService;

/// Wallets are answered after each this many bytes of an upload.
const UPLOAD_STEP_BYTES: usize = 32 * 1_024;

fn convert_error(error: impl ToString) -> ContactError {
    ContactError::Storage(error.to_string())
}

impl OfficeService {
    /// Returns the office's end of a contact with a phone.
    pub fn begin_contact(&self, window_bytes: u32) -> Result<impl Responder, ContactError> {
        let time = self.get_time();
        let contact = self.run_contact_step(false, move |office| OfficeContact::new(office, window_bytes, time))?;
        Ok(OfficeResponder { service: self, contact: Arc::new(contact.into()) })
    }

    /// Counts the owner of `wallet` among today's online members.
    pub fn record_online_wallet(&self, wallet: cowbridge_protocol::PublicKey) -> Result<(), ContactError> {
        let time = self.get_time();
        self.run_contact_step(false, move |office| {
            let driver = office.get_registry().map_err(convert_error)?.find_driver(&wallet);
            driver.into_iter().for_each(|driver| office.record_online_member(driver, time));
            Ok(())
        })
    }

    pub(crate) fn read_office<T: Send + 'static>(
        &self,
        read: impl Clone + FnOnce(&Office) -> T + Send + 'static,
    ) -> Result<T, TreasuryError> {
        let result = self.get_scheduler().push_read(read.clone()).recv();
        result.or_else(|_| self.retry_cancelled_task(|office| read(office)))
    }

    fn run_contact_step<T: Send + 'static>(
        &self,
        is_continuation: bool,
        step: impl Clone + FnOnce(&mut Office) -> Result<T, ContactError> + Send + 'static,
    ) -> Result<T, ContactError> {
        let result = self.get_scheduler().push_contact_step(is_continuation, step.clone()).recv();
        result.or_else(|_| self.retry_cancelled_task(step)).map_err(convert_error)?
    }

    /// Runs `task` only if the treasury and its mirror now commit the records that they lack.
    fn retry_cancelled_task<T>(&self, task: impl FnOnce(&mut Office) -> T) -> Result<T, TreasuryError> {
        let mut books = self.lock_books();
        books.commit_records(self.get_time())?;
        Ok(task(&mut books.office))
    }
}

struct OfficeResponder<'a> {
    service: &'a OfficeService,
    contact: Arc<Mutex<OfficeContact>>,
}

impl Endpoint for OfficeResponder<'_> {
    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        let mut reply = Vec::new();
        for (index, chunk) in bytes.chunks(UPLOAD_STEP_BYTES).enumerate() {
            let (contact, chunk, time) = (self.contact.clone(), Arc::<[u8]>::from(chunk), self.service.get_time());
            reply.append(&mut self.service.run_contact_step(index > 0, move |office| {
                contact.lock().receive(office.commit().map_err(convert_error)?, &chunk, time)
            })?);
        }
        Ok(reply)
    }

    fn is_done(&self) -> bool {
        self.contact.lock().is_done()
    }
}

impl Responder for OfficeResponder<'_> {
    fn abort(self) -> Result<(), ContactError> {
        let (contact, time) = (self.contact, self.service.get_time());
        self.service.run_contact_step(false, move |office| contact.lock().abort(office, time))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::TryRecvError;
    use std::thread;

    use cowbridge_harness::Cooperative;
    use cowbridge_office::{AccountKeys, AccountReader, Revocation};
    use cowbridge_protocol::{ChargerId, DriverId, PublicKey, SecretKey};
    use cowbridge_sync::DEFAULT_WINDOW_BYTES;
    use cowbridge_treasury::{Currency, Prices, SessionIndex, Tariff, Treasury};
    use tempfile::TempDir;

    use super::*;
    use crate::bookkeeper::Worker;
    use crate::founding::{Founding, found_office};
    use crate::{Actor, Bookkeeper, Context, OfficeDirectory};

    fn open_service() -> (TempDir, OfficeService, PublicKey) {
        let root = tempfile::tempdir().unwrap();
        let (directory, roster) = (
            OfficeDirectory {
                path: root.path().join("office"),
                machine: crate::Machine::simulate(0, root.path().into()),
            },
            root.path().join("roster.csv"),
        );
        std::fs::write(&roster, "charger_id,valley\nA,V\nB,V\nC,V\nD,V\n").unwrap();
        found_office(&directory, Founding { roster, ..Founding::default() }, 0).unwrap();
        (root, OfficeService::open(directory).unwrap(), SecretKey::from([1; 32]).get_public_key())
    }

    #[test]
    fn wallet_and_contact_are_served_during_and_after_work_on_the_treasury() {
        let (_root, service, key) = open_service();
        let serve_phone = || {
            service.begin_contact(DEFAULT_WINDOW_BYTES).unwrap().abort().unwrap();
            service.find_revocation(&key).unwrap()
        };
        let serve_in_thread = || thread::scope(|scope| scope.spawn(serve_phone).join().unwrap());
        let during = service.run_exclusively(|| {
            service.lock_books().run_transaction(true, 0, |books| {
                Context::new(&service, books, &Actor::Shell, true, 0).run_on_treasury(|_, _| Ok(serve_in_thread()))
            })
        });
        assert_eq!([during.unwrap(), serve_in_thread()], [Some(Revocation::Unknown); 2]);
    }

    #[test]
    fn connection_without_a_handshake_is_no_exchange_of_updates() {
        let (_root, service, _) = open_service();
        service.begin_contact(DEFAULT_WINDOW_BYTES).unwrap().abort().unwrap();
        assert_eq!(service.read_office(|office| office.get_monitor().get_last_contact_time()).unwrap(), None);
    }

    #[test]
    fn dry_run_fails_if_a_contact_brings_records_during_it() {
        for is_dry_run in [false, true] {
            let (_root, service, key) = open_service();
            let add_record = move |office: &mut Office| AccountKeys::new(office).enroll_driver(key, 0).map(drop);
            let result = service.lock_books().run_transaction(is_dry_run, 0, |books| {
                Context::new(&service, books, &Actor::Shell, is_dry_run, 0).run_on_treasury(|_, _| {
                    Ok(service.get_scheduler().push_contact_step(false, add_record).recv().unwrap()?)
                })
            });
            assert_eq!(result.is_err(), is_dry_run);
            assert_eq!(service.find_revocation(&key).unwrap(), None);
        }
    }

    #[test]
    fn only_reads_run_between_a_dry_run_and_its_command() {
        let (_root, service, key) = open_service();
        let step = service.run_exclusively(|| {
            let step = service.get_scheduler().push_contact_step(false, |_| ());
            // The worker would run the step before the second read.
            (0..2).for_each(|_| assert_eq!(service.find_revocation(&key).unwrap(), Some(Revocation::Unknown)));
            assert_eq!(step.try_recv(), Err(TryRecvError::Empty));
            step
        });
        assert_eq!(step.recv(), Ok(()));
    }

    #[test]
    fn waiting_contact_runs_between_two_commands() {
        let (_root, service, key) = open_service();
        service.find_revocation(&key).unwrap();
        let mut books = service.lock_books();
        for _ in 0..100 {
            let step = service.get_scheduler().push_contact_step(false, |_| ());
            drop(books);
            books = service.lock_books();
            assert_eq!(step.try_recv(), Ok(()));
        }
    }

    #[test]
    fn nothing_is_served_after_a_panic_in_a_contact() {
        let (_root, service, key) = open_service();
        service.find_revocation(&key).unwrap();
        let step = service.get_scheduler().push_contact_step::<()>(false, |_| panic!("injected panic"));
        assert!(matches!(step.recv(), Err(std::sync::mpsc::RecvError)));
        assert!(thread::scope(|scope| scope.spawn(|| service.find_revocation(&key)).join()).is_err());
    }

    #[test]
    fn wallet_is_answered_during_a_refresh_unless_its_transaction_has_signed() {
        let (_root, service, key) = open_service();
        AccountKeys::new(&mut service.lock_books().office)
            .enroll_driver(SecretKey::from([2; 32]).get_public_key(), 0)
            .unwrap();
        let mut books = service.lock_books();
        let transaction = books.run_transaction(false, 0, |books| {
            let [earlier, later] = [false, true].map(|is_signed| {
                if is_signed {
                    AccountKeys::new(&mut books.office).enroll_driver(key, 0).unwrap();
                }
                let result = service
                    .get_scheduler()
                    .push_read(move |office| AccountReader::new(office).find_revocation(&key).unwrap());
                books.refresh(0).unwrap();
                result
            });
            assert_eq!(earlier.try_recv(), Ok(Some(Revocation::Unknown)));
            assert_eq!(later.try_recv(), Err(TryRecvError::Empty));
            anyhow::Ok(later)
        });
        drop(books);
        // The worker thread answers it.
        assert_eq!(transaction.unwrap().recv_timeout(std::time::Duration::from_secs(300)), Ok(None));
    }

    /// Returns books with a final sale at each of four chargers, of which none is booked. Contacts are paused.
    fn open_books_with_backlog() -> (TempDir, Bookkeeper, Worker, i64) {
        let (root, mut cooperative) = (tempfile::tempdir().unwrap(), Cooperative::default());
        ChargerId::range(0..4).for_each(|charger| _ = cooperative.buy_energy(DriverId(0), charger, 1_000).unwrap());
        cooperative.converge();
        cooperative.send_courier_to_office();
        let (treasury, time) = (Treasury::create(&root.path().join("treasury")).unwrap(), cooperative.time);
        let tariff =
            Tariff { price_minor_per_kwh: 40, payout_minor_per_kwh: 30, vat_basis_points: None, effective_time: 0 };
        Prices::new(&treasury).set_tariff(&Currency { code: "CHF".into(), decimal_places: 2 }, tariff, 0).unwrap();
        let mut books = Bookkeeper::open(cooperative.office, treasury, time).unwrap();
        books.commit_records(time).unwrap();
        books.office.release();
        books.office.acquire();
        let worker = Worker::spawn(&books.office);
        (root, books, worker, time)
    }

    fn count_unbooked_entries(books: &Bookkeeper) -> u64 {
        SessionIndex::new(&books.treasury).count_unbooked_entries(books.office.get_node().get_replica()).unwrap()
    }

    #[test]
    fn contact_runs_during_the_slices_of_a_backlog_and_during_no_other_refresh() {
        let (_root, mut books, worker, time) = open_books_with_backlog();
        let step = worker.get_scheduler().push_contact_step(false, |_| ());
        books.run_transaction(false, time, |books| books.refresh(time)).unwrap();
        assert_eq!((step.try_recv(), count_unbooked_entries(&books)), (Err(TryRecvError::Empty), 0));

        let (_root, mut books, worker, time) = open_books_with_backlog();
        let entry_count = count_unbooked_entries(&books);
        assert!(entry_count >= 4, "entry_count={entry_count}");
        books.begin_backlog(1).unwrap();
        for expected_count in (1..entry_count).rev() {
            let step = worker.get_scheduler().push_contact_step(false, |_| ());
            while books.is_booking_backlog() && count_unbooked_entries(&books) > expected_count {
                books.book_backlog_slice(1, time).unwrap();
            }
            let state = (step.try_recv(), books.is_booking_backlog(), count_unbooked_entries(&books));
            assert_eq!(state, (Ok(()), true, expected_count));
        }
    }

    #[test]
    fn nested_transactions_share_one_sync_of_the_records() {
        let (_root, service, _) = open_service();
        let read_journal = || std::fs::read(service.get_directory().path.join("data/journal")).ok();
        let mut books = service.lock_books();
        let journal = books.run_transaction(false, 0, |books| {
            let journal = read_journal();
            for key in [2, 3].map(|seed| SecretKey::from([seed; 32]).get_public_key()) {
                books.run_transaction(false, 0, |books| {
                    anyhow::Ok(AccountKeys::new(&mut books.office).enroll_driver(key, 0)?)
                })?;
            }
            assert_eq!(read_journal(), journal);
            anyhow::Ok(journal)
        });
        assert_ne!(read_journal(), journal.unwrap());
    }
}
