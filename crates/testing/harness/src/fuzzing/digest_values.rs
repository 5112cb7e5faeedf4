//! Hostile messages of the exchange of digests.

use arbitrary::{Result, Unstructured};
use cowbridge_protocol::ChargerId;
use cowbridge_sync::{DigestReport, GroupDigests, LogSet, Message, SummaryScope, ValleyDigest};

use super::values::{generate_list, generate_number};

/// The logs may be unknown, and rarely beyond the limit of the decoder.
fn generate_log_set(input: &mut Unstructured) -> Result<LogSet> {
    Ok(generate_list(input, 4, generate_number)?.into_iter().map(|index| ChargerId(index >> 1)).collect())
}

pub fn generate_group_digests(input: &mut Unstructured) -> Result<Message> {
    let digests = generate_list(input, 3, |input| Ok([input.int_in_range(0..=1)?; _]))?;
    Ok(Message::GroupDigests(GroupDigests { has_checkpoints: input.arbitrary()?, digests }))
}

pub fn generate_digest_report(input: &mut Unstructured) -> Result<Message> {
    let generate_digest = |input: &mut Unstructured| {
        let (entry_count, logs, statements, certificate) = input.arbitrary()?;
        Ok(ValleyDigest { entry_count, logs, statements, certificate })
    };
    let report = DigestReport {
        differing_groups: input.arbitrary()?,
        valleys: generate_log_set(input)?,
        digests: generate_list(input, 4, generate_digest)?,
        proposal_digests: generate_list(input, 2, |input| {
            Ok((ChargerId(generate_number(input)?), input.arbitrary()?))
        })?,
        requested_logs: generate_log_set(input)?,
        partition: input.arbitrary()?,
    };
    Ok(Message::DigestReport(report.into()))
}

/// Returns a scope that usually fits a summary with `position_count` positions of logs.
pub fn generate_summary_scope(input: &mut Unstructured, position_count: u32) -> Result<Message> {
    let start = input.int_in_range(0..=2)?;
    let mut scope = SummaryScope {
        log_count: start + position_count + input.int_in_range(0..=4)?,
        logs: ChargerId::range(start..start + position_count).collect(),
        equal_valleys: generate_log_set(input)?,
        skipped_valleys: generate_log_set(input)?,
        statement_valleys: generate_log_set(input)?,
    };
    if input.ratio(1, 8)? {
        (scope.log_count, scope.logs) = (generate_number(input)?, generate_log_set(input)?);
    }
    Ok(Message::SummaryScope(scope.into()))
}
