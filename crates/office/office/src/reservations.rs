//! Decides whether a new charger's index needs a reservation, and whether the validators have accepted one.

use cowbridge_protocol::{Acknowledgement, ChargerId, Reservation, Scope};

use crate::{Office, PendingLogs, RecordStatus};

/// Above the roster, blocks of this many indexes alternate between the original office and reservations.
const INDEX_BLOCK_LENGTH: usize = 128;

/// How far the validators have accepted a reservation.
#[derive(Clone, Copy, Debug)]
pub struct ReservationStatus {
    pub reservation: Reservation,
    pub acknowledgement_count: usize,
    /// Two thirds of the validators of all open plans, and at least 1.
    pub required_count: usize,
}

impl ReservationStatus {
    pub fn is_accepted(&self) -> bool {
        self.acknowledgement_count >= self.required_count
    }
}

#[derive(Clone, Copy)]
pub struct IndexReservations<'a> {
    office: &'a Office,
}

impl<'a> IndexReservations<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns whether this directory has founded the cooperative, and its lease or its mirror would have shown any
    /// rollback since. No other copy then uses its indexes.
    pub fn is_original_office(self) -> bool {
        let guard = &self.office.guard;
        // A restored directory raises `min_index` only with its first record.
        let is_restored = guard.chargers.min_index > ChargerId(0) || guard.next_number == 0 && !self.office.has_lease();
        !is_restored && RecordStatus::new(self.office).has_complete_history()
    }

    pub(crate) fn is_reservable(self, index: ChargerId) -> bool {
        let roster_length = self.office.node.get_replica().get_directory().get_roster().chargers.len();
        index.to_index().saturating_sub(roster_length) / INDEX_BLOCK_LENGTH % 2 == 1
    }

    /// Lists the open reservations for the machine with `machine_key`.
    pub fn list_statuses(self, machine_key: [u8; 32]) -> impl Iterator<Item = ReservationStatus> {
        let (node, replica) = (&self.office.node, self.office.node.get_replica());
        let mut validators = node.collect_members();
        validators.retain(|&id| node.is_charger_active(id) && !PendingLogs::new(self.office).is_unissued(id));
        let reservations = replica.get_directory().list_open_reservations();
        reservations.filter(move |(_, held)| held.machine_key == machine_key).map(move |(number, &reservation)| {
            let has_acknowledged = |&&validator: &&ChargerId| {
                let statements = Scope::BOTH.map(|scope| node.get_statements().get_statement(validator, scope));
                statements.into_iter().flatten().any(|statement| {
                    let acknowledgement = Acknowledgement::read_from(&statement.extensions);
                    acknowledgement.includes_reservation(number)
                        && acknowledgement.newest_plan.is_none_or(|plan| replica.get_held_records().contains(&plan))
                })
            };
            ReservationStatus {
                reservation,
                acknowledgement_count: validators.iter().filter(has_acknowledged).count(),
                required_count: (2 * validators.len()).div_ceil(3).max(1),
            }
        })
    }
}
