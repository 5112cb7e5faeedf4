//! Which contacts a charger keeps when too many phones connect.
//!
//! Each stage of a contact has its own pool, and a contact is evicted only by another one of its pool. Connections
//! without a driver's key therefore cannot evict a payment. See `journal/decisions/charger/charger-state-machine.md`.

use std::cmp::Reverse;

use cowbridge_protocol::DriverId;

use crate::ContactId;

/// The most contacts that have neither authenticated a driver nor begun to gossip.
pub const MAX_OPENING_CONTACT_COUNT: usize = 256;
/// The capacity of each other pool. A contact buffers at most one window, so this bounds memory.
pub const MAX_ACTIVE_CONTACT_COUNT: usize = 32;
/// Several times what a phone sends before it authenticates. A contact that sends more counts as gossip.
pub(crate) const MAX_OPENING_BYTES: usize = 32 * 1_024;
/// An opening contact cannot be evicted until the clock has changed by this much, which takes over 1 s. A phone needs
/// two round trips to authenticate.
const OPENING_GRACE_PERIOD_S: u64 = 2;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Pool {
    Opening,
    /// From the driver's authentication to the end of the sale.
    Sale,
    Gossip,
}

/// What admission control knows of one contact.
#[derive(Clone, Copy)]
pub(crate) struct Admission {
    pub contact: ContactId,
    pub pool: Pool,
    pub driver: Option<DriverId>,
    pub start_time: i64,
    /// The number of inputs that the charger had received, from any phone, at this contact's last input.
    pub last_input_index: u64,
}

pub(crate) enum AdmissionDecision {
    Available,
    AfterEvicting(ContactId),
    Unavailable,
}

/// Decides on a new connection. Making it wait, instead of evicting a younger contact, bounds the rate at which
/// reconnecting peers can turn the pool over.
pub(crate) fn decide_opening_admission(
    contacts: impl Iterator<Item = Admission> + Clone,
    time: i64,
) -> AdmissionDecision {
    let members = contacts.filter(|member| member.pool == Pool::Opening);
    if members.clone().count() < MAX_OPENING_CONTACT_COUNT {
        return AdmissionDecision::Available;
    }
    // The absolute difference keeps a clock that was set back from extending the grace period.
    let expired = members.filter(|member| time.abs_diff(member.start_time) >= OPENING_GRACE_PERIOD_S);
    expired.map(|member| member.contact).min().map_or(AdmissionDecision::Unavailable, AdmissionDecision::AfterEvicting)
}

/// If `pool` is over its capacity, returns the longest idle contact of the driver who has the most contacts in it. All
/// anonymous contacts count as those of one driver.
pub(crate) fn select_eviction(contacts: impl Iterator<Item = Admission>, pool: Pool) -> Option<ContactId> {
    let members = Vec::from_iter(contacts.filter(|member| member.pool == pool));
    if members.len() <= MAX_ACTIVE_CONTACT_COUNT {
        return None;
    }
    let count_contacts = |driver| members.iter().filter(|member| member.driver == driver).count();
    let evicted = members.iter().max_by_key(|member| (count_contacts(member.driver), Reverse(member.last_input_index)));
    evicted.map(|member| member.contact)
}
