//! Printable statements for members and hosts.

use std::io::Write;

use cowbridge_office_service::lookup::{BuildStatements, IssuedStatement, ListStatements};
use cowbridge_office_service::{Actor, Execute};
use cowbridge_protocol::DriverId;
use cowbridge_treasury::{
    Currency, HostStatement, Organization, PaymentRow, Payout, ProgressTracker, SessionRow, Statement, VatLine,
};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use crate::format::{format_date, format_kwh, format_money, format_percent, format_time};
use crate::widgets::{format_receipt, render_cells, render_table};

pub const STYLESHEET: &str = include_str!("statement.css");
/// Bounds the memory of an export.
const BATCH_SIZE: usize = 200;
const MAX_FILE_STEM_LENGTH: usize = 50;

/// Writes a ZIP archive with one self-contained HTML file per statement of a closed period. Returns their number.
pub fn write_statement_archive(
    office: &impl Execute,
    actor: &Actor,
    period: u32,
    output: impl Write,
    progress: &ProgressTracker,
) -> anyhow::Result<usize> {
    let summaries = office.call(actor.clone(), ListStatements { period })?;
    anyhow::ensure!(!summaries.is_empty(), "period={period} has no statements; only the close of a period issues them");
    let mut archive = ZipWriter::new_stream(output);
    for (batch_index, batch) in summaries.chunks(BATCH_SIZE).enumerate() {
        progress.set_progress("writing statements", (batch_index * BATCH_SIZE) as u64, summaries.len() as u64);
        for (summary, statement) in
            batch.iter().zip(office.call(actor.clone(), BuildStatements { period, summaries: batch.into() })?)
        {
            let party = summary.member.as_ref().or(summary.name.as_ref()).into_iter().flat_map(|party| party.chars());
            let party =
                String::from_iter(party.filter(|character| character.is_alphanumeric()).take(MAX_FILE_STEM_LENGTH));
            archive.start_file(format!("{:07}-{party}.html", summary.number), SimpleFileOptions::default())?;
            let head = html! {
                head {
                    meta charset="utf-8"; title { "Statement " (summary.number) } style { (PreEscaped(STYLESHEET)) }
                }
            };
            archive.write_all(render_statements(head, &[statement]).0.as_bytes())?;
        }
    }
    archive.finish()?;
    Ok(summaries.len())
}

/// Each statement starts a new sheet.
pub fn render_statements(head: Markup, statements: &[IssuedStatement]) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            (head)
            body {
                @for statement in statements {
                    article {
                        @match statement {
                            IssuedStatement::Member(statement) => (render_member_statement(statement)),
                            IssuedStatement::Host(statement) => (render_host_statement(statement)),
                        }
                    }
                }
            }
        }
    }
}

fn render_letterhead(issuer: &Organization, recipient: Markup) -> Markup {
    html! {
        header {
            p { (recipient) }
            p.issuer {
                b { (issuer.name) }
                br; (issuer.address) @if let Some(number) = &issuer.vat_number { br; "VAT number " (number) }
            }
        }
    }
}

fn render_period(period: u32, start_time: Option<i64>, close_time: i64) -> Markup {
    let [start, close] = [start_time.unwrap_or(close_time), close_time].map(format_date);
    html! { p { "Period " (period) ", from " (start) " to " (close) } }
}

fn render_vat_lines(lines: &[VatLine], currency: Option<&Currency>) -> Markup {
    let rows = lines.iter().map(|line| {
        let [net, vat, gross] =
            [line.net_minor, line.vat_minor, line.gross_minor].map(|minor| format_money(minor, currency));
        render_cells![format_percent(line.vat_basis_points), net, vat, html! { b { (gross) } }]
    });
    html! { h2 { "Total and VAT" } (render_table(["VAT rate", ">Net", ">VAT", ">Total"], rows, "Nothing is billed.")) }
}

pub fn format_payment_state(payment: &PaymentRow) -> &str {
    match payment.state.as_str() {
        "collected" => "credit issued",
        "uncollected" => "credit not issued yet",
        state => state,
    }
}

fn render_member_statement(statement: &Statement) -> Markup {
    let Statement { member, opening, closing, .. } = statement;
    let format_amount = |minor| format_money(minor, statement.currency.as_ref());
    let close_time = statement.status.refresh_time.unwrap_or_default();
    let balances = [
        ("Value of the credit", opening.credit_minor, closing.credit_minor),
        ("Paid, credit not issued yet", opening.uncollected_minor, closing.uncollected_minor),
        ("Credit in doubt or to be refunded", opening.written_off_minor, closing.written_off_minor),
        ("Owed to the cooperative", opening.debt_minor, closing.debt_minor),
    ];
    let balance_rows = (balances.into_iter().filter(|&(_, opening, closing)| opening != 0 || closing != 0))
        .map(|(label, opening, closing)| render_cells![label, format_amount(opening), format_amount(closing)]);
    let credit_row = render_cells!["Credit", format_kwh(opening.credit_wh), format_kwh(closing.credit_wh)];
    let describe_payment = |payment: &PaymentRow| {
        let text = payment.reason.as_ref().unwrap_or(&payment.reference);
        render_cells![
            format_date(payment.time),
            text,
            format_payment_state(payment),
            format_kwh(payment.amount_wh),
            format_amount(payment.amount_minor)
        ]
    };
    let describe_session = |session: &SessionRow| {
        // A session of an earlier period appears again if its close has returned energy since.
        let (suffix, billed_wh) = if Some(session.period) < statement.period {
            (", unused part returned", session.paid_wh)
        } else if session.duration_minutes.is_none() {
            (", paid at plug-in; any unused part returns on a later statement", 0)
        } else {
            ("", 0)
        };
        let price = session.get_rate().and(session.price_minor_per_kwh).map(|price_minor| {
            let credit = format_kwh(session.spent_wh - billed_wh);
            format!(", at {} per kWh ({credit} of credit)", format_amount(price_minor))
        });
        render_cells![
            format_time(session.start_time),
            format_receipt(&session.charger, session.sequence) + &price.unwrap_or_default() + suffix,
            format_kwh(session.compute_energy_wh(session.spent_wh) - session.compute_energy_wh(billed_wh)),
            format_amount(session.cost_minor - session.billed_minor),
        ]
    };
    let render_sessions = |driver: Option<DriverId>| {
        let sessions = statement.sessions.iter().filter(|session| driver.is_none_or(|driver| driver == session.driver));
        render_table(["Start", "Receipt", ">Energy", ">Cost with VAT"], sessions.map(describe_session), "No sessions.")
    };
    html! {
        (render_letterhead(
            &statement.organization,
            html! { b { (member.name.as_deref().unwrap_or_default()) } br; "Member " (member.format_key()) },
        ))
        h1 { "Statement " (statement.number.unwrap_or_default()) }
        (render_period(statement.period.unwrap_or_default(), statement.start_time, close_time))
        (render_table(["", ">At the start", ">At the close"], [credit_row].into_iter().chain(balance_rows), ""))
        h2 { "Payments" }
        (render_table(
            ["Date", "Reference", "State", ">Energy", ">Amount"],
            statement.payments.iter().map(describe_payment),
            "No payments.",
        ))
        @if statement.phones.is_empty() {
            h2 { "Charging sessions" } (render_sessions(None))
        } @else {
            @let rows = statement.phones.iter().map(|phone| {
                render_cells![
                    phone.name,
                    phone.monthly_limit_minor.map(format_amount).unwrap_or_default(),
                    format_amount(phone.drawn_minor),
                    phone.session_count,
                    format_kwh(phone.energy_wh),
                    format_amount(phone.cost_minor),
                    format_amount(phone.closing.credit_minor)
                ]
            });
            h2 { "Phones" }
            (render_table(["Phone", ">Monthly limit", ">Credit issued", ">Sessions", ">Energy", ">Cost with VAT", ">Credit left"], rows, ""))
            @for phone in &statement.phones {
                h2 { "Charging sessions of " (phone.name) } (render_sessions(Some(phone.driver)))
            }
        }
        @if !statement.forgiven_debts.is_empty() {
            @let rows = statement.forgiven_debts.iter().map(|debt| {
                render_cells![format_date(debt.time), format_kwh(debt.energy_wh), format_amount(debt.value_minor)]
            });
            h2 { "Advances forgiven" }
            (render_table(["Date", ">Energy", ">Amount"], rows, ""))
        }
        @if !statement.account_lines.is_empty() {
            @let rows = statement.account_lines.iter().map(|line| {
                let energy = Some(line.energy_wh).filter(|&energy_wh| energy_wh != 0).map(format_kwh);
                render_cells![format_date(line.time), line.text, energy.unwrap_or_default(), format_amount(line.amount_minor)]
            });
            h2 { "Closure, refunds and adjustments" }
            (render_table(["Date", "", ">Energy", ">Amount"], rows, ""))
        }
        @if member.is_closed { p { "This account is closed." } }
        (render_vat_lines(&statement.vat_lines, statement.currency.as_ref()))
        p.note {
            "Sessions are paid from credit. Those of the last days before the close appear on the next statement."
        }
    }
}

fn render_host_statement(statement: &HostStatement) -> Markup {
    let describe_payout = |payout: &Payout| {
        let [adjustment, withheld, payable] =
            [payout.correction_minor + payout.released_minor, payout.withheld_minor, payout.payable_minor]
                .map(|minor| format_money(minor, Some(&statement.currency)));
        render_cells![payout.charger, payout.session_count, format_kwh(payout.sold_wh), adjustment, withheld, payable]
    };
    let correction_rows = statement.corrections.iter().map(|correction| {
        render_cells![
            correction.charger,
            correction.reason,
            format_money(correction.amount_minor, Some(&statement.currency))
        ]
    });
    let recipient =
        html! { b { (statement.payee) } @if let Some(number) = &statement.vat_number { br; "VAT number " (number) } };
    html! {
        (render_letterhead(&statement.organization, recipient))
        h1 { "Statement " (statement.number) ": payout" }
        (render_period(statement.period, statement.start_time, statement.close_time))
        (render_table(
            ["Charger", ">Sessions", ">Energy", ">Adjustments", ">Withheld", ">Payout"],
            statement.payouts.iter().map(describe_payout),
            "",
        ))
        @if !statement.corrections.is_empty() {
            h2 { "Corrections" } (render_table(["Charger", "Reason", ">Amount"], correction_rows, ""))
        }
        (render_vat_lines(&statement.vat_lines, Some(&statement.currency)))
    }
}
