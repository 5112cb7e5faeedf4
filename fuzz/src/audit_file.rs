//! A host's audit file from an office that signs any close.

use arbitrary::{Result, Unstructured};
use cowbridge_harness::Cooperative;
use cowbridge_ledger::LogState;
use cowbridge_payout_audit::{
    Audit, BaseRate, BookedClose, BookedSession, BookedShare, Books, ClosedPeriod, Figures, LogBooks, LogScanner,
    MerkleTree, PeriodClose, Share,
};
use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{ChargerId, DriverId, Rate, SaleTerms};

const CHARGER: ChargerId = ChargerId(0);
const PAYEE: &str = "Inn";
const SOLD_WH: u32 = 1_000;

/// Mostly returns `honest`.
fn generate_u32(input: &mut Unstructured, honest: u32) -> Result<u32> {
    Ok(match input.int_in_range(0..=15)? {
        14 => *input.choose(&[0, 1, 2, u32::MAX])?,
        15 => input.arbitrary()?,
        _ => honest,
    })
}

/// Likewise.
fn generate_i64(input: &mut Unstructured, honest: i64) -> Result<i64> {
    Ok(match input.int_in_range(0..=15)? {
        14 => *input.choose(&[0, 1, -1, i64::MIN, i64::MAX])?,
        15 => input.arbitrary()?,
        _ => honest,
    })
}

fn generate_figures(input: &mut Unstructured) -> Result<Figures> {
    Ok(Figures {
        session_count: generate_i64(input, 1)?,
        sold_wh: generate_i64(input, SOLD_WH.into())?,
        correction_minor: generate_i64(input, 0)?,
        released_minor: generate_i64(input, 0)?,
        payable_minor: generate_i64(input, 30)?,
        withheld_minor: generate_i64(input, 0)?,
    })
}

fn generate_session(input: &mut Unstructured, sequence: u32, start_time: i64) -> Result<BookedSession> {
    let mut terms = SaleTerms::default();
    if input.int_in_range(0..=3)? == 3 {
        let (price_minor_per_kwh, base_minor_per_kwh) = (generate_u32(input, 60)?, generate_u32(input, 40)?);
        terms.rate = Some(Rate { price_minor_per_kwh, base_minor_per_kwh });
        (terms.tariff_payout_minor_per_kwh, terms.host_payout_minor_per_kwh) = input.arbitrary()?;
    }
    let close =
        BookedClose { returned_wh: generate_u32(input, 0)?, share_index: Some(generate_u32(input, 0)? as usize) };
    Ok(BookedSession {
        sequence: generate_u32(input, sequence)?,
        start_time: generate_i64(input, start_time)?,
        paid_wh: generate_u32(input, SOLD_WH)?,
        base_rate_id: generate_u32(input, 1)?,
        terms,
        share_index: (generate_u32(input, 1)? > 0).then_some(generate_u32(input, 0)? as usize),
        close: input.arbitrary::<bool>()?.then_some(close),
    })
}

/// A signed share whose energy is not that of the log's sale is never accepted without a remark.
pub fn fuzz_audit_file(bytes: &[u8]) -> Result<()> {
    let (mut cooperative, input) = (Cooperative::default(), &mut Unstructured::new(bytes));
    let sequence = cooperative.buy_energy(DriverId(0), CHARGER, SOLD_WH).unwrap().terms.sequence;
    let (replica, office) =
        (cooperative.machines[CHARGER].get_node().get_replica(), &cooperative.founding.office_identity);
    let (directory, length) = (replica.get_directory(), replica.get_held_length(CHARGER));
    if let Ok((books, log)) = decode::<(Books, LogBooks)>(bytes) {
        Audit::new(directory, &books).check_log(&log, None);
    }
    let share = Share {
        salt: [0; _],
        charger: CHARGER,
        payee: Some(PAYEE.into()),
        host_count: generate_u32(input, 1)?,
        start_length: generate_u32(input, 0)?,
        length: generate_u32(input, length)?,
        hash: replica.get_hash(CHARGER, length).unwrap(),
        figures: generate_figures(input)?,
    };
    let (tree, period) = (MerkleTree::new(vec![share.compute_hash()]), generate_u32(input, 1)?);
    let (payout_minor_per_kwh, effective_time) = (generate_u32(input, 30)?, generate_i64(input, 0)?);
    let base_rates = vec![BaseRate { id: 1, payout_minor_per_kwh, effective_time, is_cancelled: input.arbitrary()? }];
    let (close_time, decimal_places) = (generate_i64(input, 86_400)?, generate_u32(input, 2)?);
    let close = PeriodClose {
        period,
        close_time,
        previous_digest: None,
        currency_code: "CHF".into(),
        decimal_places,
        base_rates: base_rates.clone(),
        share_count: generate_u32(input, 1)?,
        share_root: tree.get_root(),
    };
    let close = (generate_u32(input, 1)? > 0).then(|| office.secret_key.sign(&office.network, close));
    let periods = vec![ClosedPeriod { period, close_time, close, has_release_1_totals: input.arbitrary()? }];
    let payee = (!input.arbitrary::<bool>()?).then(|| PAYEE.into());
    let books = Books { payee, currency_code: "CHF".into(), decimal_places, base_rates, periods };
    let booked = BookedShare {
        period: generate_u32(input, period)?,
        recipient: share.payee.clone(),
        host_count: generate_u32(input, 1)?,
        figures: share.figures,
        signed: Some((share.clone(), tree.build_path(0))),
        statement_figures: Some(generate_figures(input)?),
        statement_excess_minor: generate_i64(input, 0)?,
        payable_minor: Some(share.figures.payable_minor),
        later_withheld_minor: generate_i64(input, 0)?,
        carried_wh: generate_i64(input, 0)?,
        carried_thousandths: generate_i64(input, 0)?,
    };
    let shares = vec![booked; generate_u32(input, 1)?.clamp(1, 3) as usize];
    let sessions = (0..generate_u32(input, 1)?.min(3)).map(|_| generate_session(input, sequence, cooperative.time));
    let log = LogBooks { shares, sessions: sessions.collect::<Result<_>>()?, ..LogBooks::new(CHARGER) };

    let mut scanner =
        LogScanner::new(directory, replica.get_ledger_keys(), &LogState::new(CHARGER), log.list_signed_lengths());
    replica.read_segments(CHARGER, 0, length).for_each(|segment| scanner.push_segment(&segment));
    let (scan, mut audit) = (scanner.finish_scan(true), Audit::new(directory, &books));
    audit.check_log(&log, (!input.arbitrary::<bool>()?).then_some(&scan));
    let report = audit.finish_report();
    let has_remark = !report.discrepancies.is_empty() || !report.assertions.is_empty();
    assert!(has_remark || share.figures.sold_wh == i64::from(SOLD_WH), "{report:?}");
    Ok(())
}
