//! The canonical encoding of a [`LogState`]: a function of the log's prefix alone. Certificates commit to it, so it must
//! never change.
//!
//! Nodes differ in the latest link that they have verified, and in which accounts they have evicted. The encoding has the
//! channel's root instead, to which every verified link hashes, and all accounts.

use std::num::NonZeroU32;

use cowbridge_protocol::codec::{Reader, append_encoding, require_range};
use cowbridge_protocol::{BlockRates, CHANNEL_STEP_COUNT, ChannelId, ChargerId, DecodeError, DriverId, FaultReport};
use serde::{Deserialize, Serialize};

use crate::state::Declarations;
use crate::{Account, Channel, Citations, DatedReport, LogState, RedeemedVouchers, Rejection};

/// The bits below it tell which of an account's numbers are not zero.
const HAS_OPEN_CHANNEL: u8 = 1 << NUMBER_COUNT;
const NUMBER_COUNT: usize = 6;

/// The first two variants encode as an `Option<DatedReport>`, which is all that a state had before format 4.
#[derive(Deserialize, Serialize)]
enum Reports {
    None,
    Plain(DatedReport),
    WithFaults(Option<DatedReport>, Box<FaultReport>),
    /// From format 5.
    WithBlockRates(Option<DatedReport>, Option<Box<FaultReport>>, BlockRates),
}

fn encode_account(account: &Account, log: ChargerId, output: &mut Vec<u8>) {
    let Account { driver, escrow_wh, deposited_wh, key_record_end, order_nonce, payment_end, channel } = *account;
    let numbers: [u64; NUMBER_COUNT] = [
        escrow_wh.into(),
        deposited_wh.into(),
        key_record_end.into(),
        order_nonce.into(),
        payment_end.into(),
        channel.number.into(),
    ];
    // No payment can continue a channel that is used up, so it needs no root.
    let is_open = channel.number > 0 && u32::from(channel.position) < CHANNEL_STEP_COUNT;
    let mask = numbers.iter().rfold(0, |mask, &number| mask << 1 | u8::from(number > 0));
    append_encoding(output, &(driver, mask | if is_open { HAS_OPEN_CHANNEL } else { 0 }));
    numbers.iter().filter(|&&number| number > 0).for_each(|number| append_encoding(output, number));
    if is_open {
        let id = ChannelId { driver, charger: log, number: channel.number };
        let root = id.rewind_link(channel.verified_link, channel.verified_position.into(), 0);
        append_encoding(output, &(channel.position, root));
    }
}

fn decode_account(reader: &mut Reader) -> Result<Account, DecodeError> {
    let (driver, mask): (DriverId, u8) = reader.read_value()?;
    require_range(mask < 2 * HAS_OPEN_CHANNEL, "account_mask", mask)?;
    let mut numbers = [0_u64; NUMBER_COUNT];
    for (_, number) in numbers.iter_mut().enumerate().filter(|(index, _)| mask >> index & 1 == 1) {
        *number = reader.read_value()?;
    }
    let [escrow_wh, deposited_wh, key_record_end, order_nonce, payment_end, number] = numbers;
    let narrow = |value: u64| u32::try_from(value).map_err(|_| DecodeError::OutOfRange { field: "account", value });
    let (position, root) = match mask & HAS_OPEN_CHANNEL {
        0 => (if number > 0 { CHANNEL_STEP_COUNT as u16 } else { 0 }, Default::default()),
        _ => reader.read_value()?,
    };
    Ok(Account {
        driver,
        escrow_wh: narrow(escrow_wh)?,
        deposited_wh: narrow(deposited_wh)?,
        key_record_end: key_record_end.into(),
        order_nonce: narrow(order_nonce)?,
        payment_end: narrow(payment_end)?,
        channel: Channel { position, ..Channel::new(narrow(number)?, root) },
    })
}

impl LogState {
    /// Fails only if a page of evicted accounts is damaged.
    ///
    /// # Panics
    ///
    /// If the state is [partial](Self::into_partial).
    pub fn encode_canonical(&self, citations: &impl Citations) -> Result<Vec<u8>, Rejection> {
        let Self {
            log,
            length,
            minute,
            write_budget,
            accounts: _,
            open_sessions,
            transfer_ends,
            advances,
            recalls,
            selected_epoch,
            declarations:
                Declarations { last_report, format_3_start, deposit_base, key_selections, faults, vouchers, block_rates },
            plan_switches,
            unknown_escrows,
        } = self;
        assert!(unknown_escrows.is_none(), "log={log}: a partial state has no canonical encoding");
        let mut output = Vec::new();
        append_encoding(&mut output, &(log, length, minute, write_budget, selected_epoch, plan_switches));
        let reports = match (*last_report, faults.clone(), block_rates.as_deref().cloned()) {
            (None, None, None) => Reports::None,
            (Some(report), None, None) => Reports::Plain(report),
            (report, Some(faults), None) => Reports::WithFaults(report, faults),
            (report, faults, Some(rates)) => Reports::WithBlockRates(report, faults, rates),
        };
        append_encoding(&mut output, &(reports, format_3_start, deposit_base, key_selections));
        append_encoding(&mut output, &(open_sessions, transfer_ends, advances, recalls, &**vouchers));
        for index in 0..self.count_accounts() {
            encode_account(&self.read_account(index, citations)?, *log, &mut output);
        }
        Ok(output)
    }

    /// The inverse of [`Self::encode_canonical`]. The result knows no link of a channel but its root.
    pub fn decode_canonical(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let (log, length, minute, write_budget, selected_epoch, plan_switches) = reader.read_value()?;
        let (reports, format_3_start, deposit_base, key_selections): (_, Option<NonZeroU32>, _, _) =
            reader.read_value()?;
        let (last_report, faults, block_rates) = match reports {
            Reports::None => (None, None, None),
            Reports::Plain(report) => (Some(report), None, None),
            Reports::WithFaults(report, faults) => (report, Some(faults), None),
            Reports::WithBlockRates(report, faults, rates) => (report, faults, Some(rates.into())),
        };
        let (open_sessions, transfer_ends, advances, recalls) = reader.read_value()?;
        let vouchers = reader.read_value::<RedeemedVouchers>()?.into();
        let mut accounts = Vec::new();
        while !reader.is_empty() {
            accounts.push(decode_account(&mut reader)?);
        }
        accounts.shrink_to_fit();
        Ok(Self {
            log,
            length,
            minute,
            write_budget,
            accounts: accounts.into(),
            open_sessions,
            transfer_ends,
            advances,
            recalls,
            selected_epoch,
            declarations: Declarations {
                last_report,
                format_3_start,
                deposit_base,
                key_selections,
                faults,
                vouchers,
                block_rates,
            },
            plan_switches,
            unknown_escrows: None,
        })
    }
}
