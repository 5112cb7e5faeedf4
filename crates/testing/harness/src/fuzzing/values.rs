//! Arbitrary values that are often small enough to name something that exists.

use arbitrary::{Result, Unstructured};
use cowbridge_fba::QuorumSet;
use cowbridge_protocol::{
    ChargerId, DatedFault, DriverId, Fault, FaultCause, FaultReport, MAX_AMOUNT_WH, Operation, RateId, RateSelection,
    TransferOrder, VendorCode,
};

use crate::{Founding, OPENING_WH};

pub fn generate_number(input: &mut Unstructured) -> Result<u32> {
    Ok(match input.int_in_range(0..=7)? {
        0..=3 => input.int_in_range(0..=4)?,
        4 | 5 => input.int_in_range(0..=255)?,
        6 => *input.choose(&[4_096, 8_191, 50_000, (1 << 30) - 1, MAX_AMOUNT_WH, u32::MAX - 1, u32::MAX])?,
        _ => input.arbitrary()?,
    })
}

pub fn generate_list<T>(
    input: &mut Unstructured,
    max_count: u8,
    mut generate: impl FnMut(&mut Unstructured) -> Result<T>,
) -> Result<Vec<T>> {
    (0..input.int_in_range(0..=max_count)?).map(|_| generate(input)).collect()
}

pub fn generate_bytes<'a>(input: &mut Unstructured<'a>) -> Result<&'a [u8]> {
    let length = usize::from(input.arbitrary::<u8>()?);
    input.bytes(length.min(input.len()))
}

pub fn generate_order(input: &mut Unstructured) -> Result<TransferOrder> {
    let [driver, source, destination, limit_wh, nonce] = [(); 5].map(|()| generate_number(input));
    Ok(TransferOrder {
        driver: DriverId(driver?),
        source: ChargerId(source?),
        destination: ChargerId(destination?),
        limit_wh: limit_wh?,
        nonce: nonce?,
    })
}

pub fn generate_operation(input: &mut Unstructured) -> Result<Operation> {
    let (kind, account, number) = (input.int_in_range(0..=11)?, generate_number(input)?, generate_number(input)?);
    Ok(match kind {
        0 => Operation::OpenAccount { driver: DriverId(number) },
        1 => Operation::BindKey { account, record: number.into() },
        2 => Operation::Deposit { account, record: number.into() },
        3 => Operation::OpenChannel { account, number, root: [0; 16] },
        4 => Operation::Payment { account, amount_wh: number },
        5 => {
            Operation::Close { session_index: account, returned_wh: number, duration_minutes: generate_number(input)? }
        }
        6 => {
            let TransferOrder { destination, limit_wh, nonce, .. } = generate_order(input)?;
            Operation::TransferOut { account, destination, amount_wh: number, limit_wh, nonce }
        }
        7 => Operation::TransferIn { account, source: ChargerId(number), sequence: generate_number(input)? },
        8 => {
            let advanced_wh = generate_number(input)?;
            Operation::AdvancedPayment { account, amount_wh: OPENING_WH.saturating_add(number), advanced_wh, record: 4 }
        }
        9 if input.ratio(1, 4)? => Operation::EndLog,
        9 if input.ratio(1, 4)? => {
            Operation::ContinueLog(cowbridge_protocol::Claim { length: number, hash: [0; 32] }.into())
        }
        9 if input.ratio(1, 4)? => Operation::SelectRate(*input.choose(&[
            RateSelection::Base,
            RateSelection::Cited(RateId { record: account.into(), index: number }),
            RateSelection::Repeated { citation_index: account / 2, index: number },
        ])?),
        9 if input.ratio(1, 4)? => {
            let (cause, vendor_code) = (FaultCause::GroundFailure, VendorCode::new(input.arbitrary()?));
            let fault = Fault { connector: account as u16, cause, is_out_of_service: input.arbitrary()?, vendor_code };
            Operation::FaultReport(FaultReport::new(vec![DatedFault { fault, start_minute: number }]).into())
        }
        9 if input.ratio(1, 2)? => {
            let guest_key = input.arbitrary::<Option<[u8; 32]>>()?.map(cowbridge_protocol::PublicKey);
            let redemption =
                cowbridge_protocol::Redemption { index: input.int_in_range(0..=15)?, amount_wh: OPENING_WH, guest_key };
            Operation::RedeemVoucher { account, record: number.into(), redemption: redemption.into() }
        }
        9 if input.ratio(1, 3)? => {
            Operation::SelectSigning { minute_offset: input.arbitrary::<bool>()?.then_some(number as i32) }
        }
        9 => Operation::SelectFormat,
        10 => Operation::RelativeDeposit { account, distance: number as i32 },
        _ if input.arbitrary()? => Operation::ExpiringRequest(generate_order(input)?),
        _ => Operation::TransferRequest(Founding::get_default().sign_order(generate_order(input)?).into()),
    })
}

/// Returns a valid quorum set, which may name chargers that do not exist.
pub fn generate_quorum_set(input: &mut Unstructured, depth: u32) -> Result<QuorumSet> {
    if !input.ratio(1, 4)? || input.is_empty() {
        return Ok(QuorumSet::new_flat(3, ChargerId::range(0..4)));
    }
    let first = generate_number(input)? % 8_000;
    let mut set = QuorumSet::new_flat(1, (first..=first + input.int_in_range(0..=5)?).map(ChargerId));
    if depth > 1 {
        set.inner_sets = generate_list(input, 2, |input| generate_quorum_set(input, depth - 1))?;
    }
    set.threshold = input.int_in_range(1..=set.count_members() as u32)?;
    Ok(set)
}
