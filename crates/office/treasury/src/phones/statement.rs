//! Adds the further phones and the shared balance to a member's statement.

use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use super::balance::EntryKind;
use crate::reports::statement::sum_vat_lines;
use crate::{AccountLine, CreditBalance, MemberStatement, Periods, Result, Statements, Totals, Treasury};

/// One phone's part of a statement.
#[derive(Debug, Deserialize, Serialize)]
pub struct PhoneSummary {
    pub driver: DriverId,
    pub name: String,
    pub monthly_limit_minor: Option<i64>,
    /// From the shared balance, and from payments that the phone has collected whole.
    pub drawn_minor: i64,
    pub session_count: usize,
    pub energy_wh: i64,
    pub cost_minor: i64,
    pub closing: CreditBalance,
}

fn add_credit(sum: &mut CreditBalance, part: CreditBalance) {
    sum.credit_wh += part.credit_wh;
    sum.credit_minor += part.credit_minor;
    sum.uncollected_minor += part.uncollected_minor;
    sum.written_off_minor += part.written_off_minor;
    sum.debt_minor += part.debt_minor;
}

fn add_totals(sum: &mut Totals, part: Totals) {
    sum.granted_wh += part.granted_wh;
    sum.spent_wh += part.spent_wh;
    sum.escrow_wh += part.escrow_wh;
    sum.in_transit_wh += part.in_transit_wh;
    sum.written_off_wh += part.written_off_wh;
    sum.unbalanced_driver_count += part.unbalanced_driver_count;
}

fn merge_statement(sum: &mut MemberStatement, part: MemberStatement) {
    add_totals(&mut sum.balance, part.balance);
    add_credit(&mut sum.opening, part.opening);
    add_credit(&mut sum.closing, part.closing);
    sum.owed_wh += part.owed_wh;
    sum.forgiven_wh += part.forgiven_wh;
    sum.member.block_time = sum.member.block_time.zip(part.member.block_time).map(|(left, right)| left.max(right));
    sum.payments.extend(part.payments);
    sum.grants.extend(part.grants);
    sum.sessions.extend(part.sessions);
    sum.forgiven_debts.extend(part.forgiven_debts);
    sum.account_lines.extend(part.account_lines);
}

fn describe_entry(kind: EntryKind) -> Option<&'static str> {
    match kind {
        EntryKind::Payment | EntryKind::Draw => None,
        EntryKind::Return => Some("Refund of a phone's credit, moved to the shared balance"),
        EntryKind::Debt => Some("Debt repaid from the shared balance"),
        EntryKind::Overdraft => Some("Overdraft of a closed phone, paid from the shared balance"),
        EntryKind::Refund => Some("Refund of the shared balance"),
        EntryKind::Forfeit => Some("Shared balance forfeited"),
        EntryKind::Loss => Some("Debt of the shared balance written off"),
    }
}

/// Sums the payments that have a grant of their own: those from before the shared balance, at the desk, and make-goods.
fn sum_collected_minor(treasury: &Treasury, driver: DriverId, first_period: u32, last_period: u32) -> Result<i64> {
    // A closed period's sum must not change when a lost record returns, or a later period cancels a grant's write-off.
    let sql = "SELECT coalesce(sum(value_minor), 0) FROM grants CROSS JOIN payments
               ON payments.record = grants.record OR (match_key = 'RECORD-' || grants.record AND +void_period > ?3)
               WHERE grants.driver = ?1 AND max(collect_period, grants.period) BETWEEN ?2 AND ?3";
    treasury.query_row(sql, (driver, first_period, last_period))
}

/// `statement` is that of the member's own row, which has their first phone.
pub(crate) fn add_phones(treasury: &Treasury, statement: &mut MemberStatement) -> Result<()> {
    let (first_period, last_period) =
        (statement.period.unwrap_or(0), Periods::new(treasury).resolve_period(statement.period)?);
    let table = if statement.number.is_some() { "statement_phones" } else { "open_statement_phones" };
    let sql = format!(
        "SELECT driver, name, monthly_limit_minor, is_member_closed FROM {table} WHERE period = ? AND member_id = ? ORDER BY driver"
    );
    let phones: Vec<(DriverId, String, Option<i64>, bool)> =
        treasury.query_rows(&sql, (last_period, &statement.member.member_id))?;
    let Some(&(.., is_member_closed)) = phones.first() else { return Ok(()) };
    let sql = "SELECT driver, kind, period, time, amount_minor FROM balance_entries WHERE member_id = ? AND period <= ? ORDER BY rowid";
    let entries: Vec<(Option<DriverId>, EntryKind, u32, i64, i64)> =
        treasury.query_rows(sql, (&statement.member.member_id, last_period))?;
    let (earlier_entries, new_entries) = entries.split_at(entries.partition_point(|entry| entry.2 < first_period));
    if statement.member.driver.is_none() {
        // The neutral value of `merge_statement`, for which a member is blocked if all phones are.
        statement.member.block_time = Some(i64::MIN);
    }
    let mut summaries = Vec::new();
    for (driver, name, monthly_limit_minor, _) in phones {
        let part = Statements::new(treasury).build_account_statement(&format!("#{driver}"), statement.period)?;
        let draws = new_entries.iter().filter(|entry| (entry.0, entry.1) == (Some(driver), EntryKind::Draw));
        let (new_sessions, closes): (Vec<_>, Vec<_>) =
            part.sessions.iter().partition(|session| session.period >= first_period);
        summaries.push(PhoneSummary {
            driver,
            name,
            monthly_limit_minor,
            drawn_minor: sum_collected_minor(treasury, driver, first_period, last_period)?
                - draws.map(|entry| entry.4).sum::<i64>(),
            session_count: new_sessions.len(),
            energy_wh: part.sessions.iter().map(|it| it.compute_energy_wh(it.spent_wh)).sum::<i64>()
                - closes.iter().map(|it| it.compute_energy_wh(it.paid_wh)).sum::<i64>(),
            cost_minor: part.sessions.iter().map(|session| session.cost_minor - session.billed_minor).sum(),
            closing: part.closing,
        });
        if Some(driver) != statement.member.driver {
            merge_statement(statement, part);
        }
    }
    for (credit, entries) in [(&mut statement.opening, earlier_entries), (&mut statement.closing, &entries)] {
        let balance_minor: i64 = entries.iter().map(|entry| entry.4).sum();
        credit.uncollected_minor += balance_minor.max(0);
        credit.debt_minor += (-balance_minor).max(0);
    }
    statement.account_lines.extend(new_entries.iter().filter_map(|&(_, kind, _, time, amount_minor)| {
        let sign = if matches!(kind, EntryKind::Return | EntryKind::Loss) { 1 } else { -1 };
        Some(AccountLine { time, text: describe_entry(kind)?.into(), energy_wh: 0, amount_minor: sign * amount_minor })
    }));
    statement.payments.sort_by_key(|payment| payment.time);
    statement.grants.sort_by_key(|grant| grant.record);
    statement.sessions.sort_by_key(|session| (session.start_time, session.sequence));
    statement.account_lines.sort_by_key(|line| line.time);
    statement.vat_lines = sum_vat_lines(&statement.sessions);
    (statement.member.is_closed, statement.member.phone_count) = (is_member_closed, summaries.len());
    statement.phones = summaries;
    Ok(())
}
