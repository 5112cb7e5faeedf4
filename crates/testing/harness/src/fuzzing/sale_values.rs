//! Hostile messages about vouchers and meter values.

use arbitrary::{Result, Unstructured};
use cowbridge_ledger::Citations;
use cowbridge_protocol::{ChargerId, DriverId, EntryId, VoucherClaim};
use cowbridge_sync::{Message, MeterValue, Refusal, VoucherRequest, VoucherResult};

use super::values::{generate_bytes, generate_list, generate_number};
use crate::{Founding, derive_key};

/// Returns claims with valid signatures, of vouchers that the office has not issued.
pub fn generate_voucher_requests(input: &mut Unstructured) -> Result<Message> {
    let generate_request = |input: &mut Unstructured| {
        let (key, driver) = (derive_key("voucher", generate_number(input)?), DriverId(generate_number(input)?));
        let driver_key = derive_key("driver", driver.0).get_public_key();
        let claim = VoucherClaim { charger: ChargerId(generate_number(input)?), driver, driver_key };
        let claim = key.sign(Founding::get_default().get_network(), claim);
        Ok(VoucherRequest { voucher_key: key.get_public_key(), claim })
    };
    generate_list(input, 3, generate_request).map(Message::Vouchers)
}

pub fn generate_voucher_results(input: &mut Unstructured) -> Result<Message> {
    let generate_result = |input: &mut Unstructured| {
        let redeemed =
            VoucherResult::Redeemed { amount_wh: generate_number(input)?, value_minor: generate_number(input)? };
        input.choose(&[redeemed, VoucherResult::AlreadyUsed, VoucherResult::Refused(Refusal::OutOfService)]).copied()
    };
    generate_list(input, 2, generate_result).map(Message::VoucherResults)
}

pub fn generate_meter_values(input: &mut Unstructured) -> Result<Message> {
    let generate_value = |input: &mut Unstructured| {
        let prefix = *input.choose(&["", "OCMF|", "OCMF|{}|"])?;
        Ok(MeterValue {
            payment: EntryId { log: ChargerId(generate_number(input)?), sequence: generate_number(input)? },
            has_end_reading: input.arbitrary()?,
            ocmf: format!("{prefix}{}", String::from_utf8_lossy(generate_bytes(input)?)),
            public_key: generate_bytes(input)?.to_vec(),
        })
    };
    generate_list(input, 2, generate_value).map(Message::MeterValues)
}
