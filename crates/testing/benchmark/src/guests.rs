//! The drivers who stop at a synthetic charger outside their habits. Each first stop opens another account.

use std::collections::HashMap;

use cowbridge_harness::derive_key;
use cowbridge_protocol::{
    Allowance, ChannelId, ChargerId, Directory, DriverId, Operation, PrivateRecord, SingleUsePayment,
};
use rand::Rng;

use crate::origin::{DAY_S, DRIVER_COUNT};

pub const YEAR_S: i64 = 365 * DAY_S;
/// One in this many sessions is a guest's.
pub const SESSIONS_PER_GUEST: u32 = 4;
/// A guest borrows this much, and the close returns it, so that no grant has to repay it.
pub const GUEST_SESSION_WH: u32 = 9_000;
/// The drivers who live or work in a charger's valley.
const LOCAL_DRIVER_COUNT: u32 = 1_300;
/// Of those: 15% newcomers, and 20% who have moved.
const YEARLY_ARRIVAL_COUNT: i64 = 455;
/// One in this many guests is on a long trip.
const GUESTS_PER_TRAVELLER: u32 = 190;
const CHARGERS_PER_ALLOWANCE: u32 = 64;

/// Returns the allowance that takes the place of grant `number`, if that is one of the first.
pub fn build_allowance(number: u32) -> Option<PrivateRecord> {
    let first_charger = number.checked_mul(CHARGERS_PER_ALLOWANCE)?;
    ((first_charger as usize) < cowbridge_protocol::MAX_FORMAT_3_CHARGER_COUNT).then(|| {
        let caps_wh =
            (first_charger..first_charger + CHARGERS_PER_ALLOWANCE).map(|charger| (charger, GUEST_SESSION_WH));
        PrivateRecord::Allowance(Allowance {
            driver_limit_wh: GUEST_SESSION_WH,
            caps_wh: caps_wh.map(|(charger, cap_wh)| (ChargerId(charger), cap_wh)).collect(),
        })
    })
}

struct GuestAccount {
    index: u32,
    channel_number: u32,
}

/// The guests of one log.
pub struct Guests {
    log: ChargerId,
    first_local_driver: DriverId,
    /// `None` for a driver whose account is no guest's.
    accounts: HashMap<DriverId, Option<GuestAccount>>,
}

impl Guests {
    /// `drivers` are those of the log's other accounts, which are all opened first.
    pub fn new(log: ChargerId, drivers: &[DriverId]) -> Self {
        Self {
            log,
            first_local_driver: DriverId(drivers[drivers.len() - 1].0 + 1),
            accounts: drivers.iter().map(|&driver| (driver, None)).collect(),
        }
    }

    /// Adds the operations of one session, and returns its authorization if `signing_directory` is given.
    pub fn draft_session(
        &mut self,
        elapsed_s: i64,
        signing_directory: Option<&Directory>,
        random: &mut impl Rng,
        operations: &mut Vec<Operation>,
    ) -> Vec<u8> {
        let first_driver = self.first_local_driver.0 + (YEARLY_ARRIVAL_COUNT * elapsed_s / YEAR_S) as u32;
        // Numbers beyond the founders' stand for later members. They have no keys, so they occur only in the history.
        let draw_driver = || match signing_directory.is_none() && random.random_ratio(1, GUESTS_PER_TRAVELLER) {
            true => random.random_range(0..2 * DRIVER_COUNT),
            false => (first_driver + random.random_range(0..LOCAL_DRIVER_COUNT)) % DRIVER_COUNT,
        };
        let mut drivers = std::iter::repeat_with(draw_driver);
        let driver = drivers
            .by_ref()
            .map(DriverId)
            .find(|driver| self.accounts.get(driver).is_none_or(Option::is_some))
            .expect("the draws never end");
        let index = self.accounts.len() as u32;
        let account = self.accounts.entry(driver).or_default().get_or_insert_with(|| {
            operations.push(Operation::OpenAccount { driver });
            GuestAccount { index, channel_number: 0 }
        });
        account.channel_number += 1;
        let (channel, amount_wh) =
            (ChannelId { driver, charger: self.log, number: account.channel_number }, GUEST_SESSION_WH);
        operations.push(Operation::ExtendedPayment {
            account: account.index,
            amount_wh,
            advanced_wh: amount_wh,
            is_signed: true,
        });
        signing_directory.map_or_else(Vec::new, |directory| {
            let signed =
                derive_key("driver", driver.0).sign(directory.get_network(), SingleUsePayment { channel, amount_wh });
            signed.signature.as_bytes().to_vec()
        })
    }

    pub fn cite_allowance(&self) -> Operation {
        Operation::CiteAllowance { record: (self.log.0 / CHARGERS_PER_ALLOWANCE).into() }
    }
}
