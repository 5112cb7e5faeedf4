//! Printable statements for members and hosts.

use std::collections::HashMap;
use std::io::Write;

use cowbridge_messages::{Catalog, Translator};
use cowbridge_office_service::languages::ListLanguages;
use cowbridge_office_service::lookup::{BuildStatements, IssuedStatement, ListStatements};
use cowbridge_office_service::{Actor, Execute};
use cowbridge_protocol::DriverId;
use cowbridge_treasury::{
    Currency, HostStatement, MemberStatement, Organization, PaymentRow, Payout, ProgressTracker, SessionRow, VatLine,
};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use crate::translation::{format_kwh, format_money, render_translated_table};
use crate::widgets::render_cells;

pub const STYLESHEET: &str = include_str!("statement.css");
/// Bounds the memory of an export.
const BATCH_SIZE: usize = 200;
const MAX_FILE_STEM_LENGTH: usize = 50;

/// Writes a ZIP archive with one self-contained HTML file per statement of a closed period. Returns their number.
pub fn write_statement_archive(
    office: &impl Execute,
    catalog: &Catalog,
    actor: &Actor,
    period: u32,
    output: impl Write,
    progress: &ProgressTracker,
) -> anyhow::Result<usize> {
    let summaries = office.call(actor.clone(), ListStatements { period })?;
    anyhow::ensure!(!summaries.is_empty(), "period={period} has no statements; only the close of a period issues them");
    let mut translators = HashMap::new();
    let mut archive = ZipWriter::new_stream(output);
    for (batch_index, batch) in summaries.chunks(BATCH_SIZE).enumerate() {
        progress.set_progress("writing statements", (batch_index * BATCH_SIZE) as u64, summaries.len() as u64);
        let statements = office.call(actor.clone(), BuildStatements { period, summaries: batch.into() })?;
        let tags = office.call(actor.clone(), build_language_query(&statements))?;
        for ((summary, statement), tag) in batch.iter().zip(statements).zip(tags) {
            let translator = &*translators.entry(tag).or_insert_with_key(|tag| catalog.build_translator(tag));
            let title = translator.format_message("statement-title", &[("number", &summary.number.to_string())]);
            let party = summary.member.as_ref().or(summary.name.as_ref()).into_iter().flat_map(|party| party.chars());
            let party =
                String::from_iter(party.filter(|character| character.is_alphanumeric()).take(MAX_FILE_STEM_LENGTH));
            archive.start_file(format!("{:07}-{party}.html", summary.number), SimpleFileOptions::default())?;
            let head = html! {
                head {
                    meta charset="utf-8"; title { (title) } style { (PreEscaped(STYLESHEET)) }
                }
            };
            archive.write_all(render_statements(head, &[statement], std::slice::from_ref(translator)).0.as_bytes())?;
        }
    }
    archive.finish()?;
    Ok(summaries.len())
}

/// A host's statement has the cooperative's default language.
pub fn build_language_query(statements: &[IssuedStatement]) -> ListLanguages {
    let find_member_id = |statement: &IssuedStatement| match statement {
        IssuedStatement::Member(statement) => statement.member.member_id.clone(),
        IssuedStatement::Host(_) => None,
    };
    ListLanguages(statements.iter().map(find_member_id).collect())
}

/// Each statement starts a new sheet, and has the translator with its index.
pub fn render_statements(head: Markup, statements: &[IssuedStatement], translators: &[Translator]) -> Markup {
    let page_tag = translators.first().map_or("en", Translator::get_tag);
    html! {
        (DOCTYPE)
        html lang=(page_tag) {
            (head)
            body {
                @for (statement, translator) in statements.iter().zip(translators) {
                    article lang=[Some(translator.get_tag()).filter(|tag| *tag != page_tag)] {
                        @match statement {
                            IssuedStatement::Member(statement) => (render_member_statement(translator, statement)),
                            IssuedStatement::Host(statement) => (render_host_statement(translator, statement)),
                        }
                    }
                }
            }
        }
    }
}

fn render_letterhead(translator: &Translator, issuer: &Organization, recipient: Markup) -> Markup {
    html! {
        header {
            p { (recipient) }
            p.issuer {
                b { (issuer.name) }
                br; (issuer.address) @if let Some(number) = &issuer.vat_number { br; (translator.format_message("statement-vat-number", &[("number", number)])) }
            }
        }
    }
}

fn render_period(translator: &Translator, period: u32, start_time: Option<i64>, close_time: i64) -> Markup {
    let [start, close] = [start_time.unwrap_or(close_time), close_time].map(|time| translator.format_date(time));
    html! { p { (translator.format_message("statement-period", &[("period", &period.to_string()), ("start", &start), ("end", &close)])) } }
}

fn render_vat_lines(translator: &Translator, lines: &[VatLine], currency: Option<&Currency>) -> Markup {
    let rows = lines.iter().map(|line| {
        let [net, vat, gross] =
            [line.net_minor, line.vat_minor, line.gross_minor].map(|minor| format_money(translator, minor, currency));
        let rate = translator.format_ungrouped(&(f64::from(line.vat_basis_points) / 100.0).to_string());
        let rate = translator.format_message("format-percent", &[("number", &rate)]);
        render_cells![rate, net, vat, html! { b { (gross) } }]
    });
    html! { h2 { (translator.get_text("statement-total")) } (render_translated_table(translator, ["column-vat-rate", ">column-net", ">column-vat", ">column-total"], rows, "statement-nothing-billed")) }
}

pub fn format_payment_state(payment: &PaymentRow) -> &str {
    match payment.state.as_str() {
        "collected" => "credit issued",
        "uncollected" => "credit not issued yet",
        state => state,
    }
}

fn render_member_statement(translator: &Translator, statement: &MemberStatement) -> Markup {
    let MemberStatement { member, opening, closing, .. } = statement;
    let format_amount = |minor| format_money(translator, minor, statement.currency.as_ref());
    let close_time = statement.status.refresh_time.unwrap_or_default();
    let balances = [
        ("statement-credit-value", opening.credit_minor, closing.credit_minor),
        ("statement-uncollected", opening.uncollected_minor, closing.uncollected_minor),
        ("statement-in-doubt", opening.written_off_minor, closing.written_off_minor),
        ("statement-debt", opening.debt_minor, closing.debt_minor),
    ];
    let balance_rows = (balances.into_iter().filter(|&(_, opening, closing)| opening != 0 || closing != 0)).map(
        |(label, opening, closing)| {
            render_cells![translator.get_text(label), format_amount(opening), format_amount(closing)]
        },
    );
    let credit_row = render_cells![
        translator.get_text("statement-credit"),
        format_kwh(translator, opening.credit_wh),
        format_kwh(translator, closing.credit_wh)
    ];
    let describe_payment = |payment: &PaymentRow| {
        let text = payment.reason.as_ref().unwrap_or(&payment.reference);
        render_cells![
            translator.format_date(payment.time),
            text,
            translator.translate_term(format_payment_state(payment)),
            format_kwh(translator, payment.amount_wh),
            format_amount(payment.amount_minor)
        ]
    };
    let describe_session = |session: &SessionRow| {
        // A session of an earlier period appears again if its close has returned energy since.
        let (note_id, billed_wh) = if Some(session.period) < statement.period {
            (Some("statement-returned"), session.paid_wh)
        } else if session.duration_minutes.is_none() {
            (Some("statement-unfinished"), 0)
        } else {
            (None, 0)
        };
        let price = session.get_rate().and(session.price_minor_per_kwh).map(|price_minor| {
            let credit = format_kwh(translator, session.spent_wh - billed_wh);
            translator
                .format_message("statement-tariff", &[("price", &format_amount(price_minor)), ("credit", &credit)])
        });
        let receipt = translator.format_message(
            "statement-receipt",
            &[("charger", &session.charger), ("number", &session.sequence.to_string())],
        );
        let details = [Some(receipt), price, note_id.map(|id| translator.get_text(id))];
        render_cells![
            translator.format_time(session.start_time),
            Vec::from_iter(details.into_iter().flatten()).join(", "),
            format_kwh(translator, session.compute_energy_wh(session.spent_wh) - session.compute_energy_wh(billed_wh)),
            format_amount(session.cost_minor - session.billed_minor),
        ]
    };
    let render_sessions = |driver: Option<DriverId>| {
        let sessions = statement.sessions.iter().filter(|session| driver.is_none_or(|driver| driver == session.driver));
        render_translated_table(
            translator,
            ["column-start", "column-receipt", ">column-energy", ">column-cost"],
            sessions.map(describe_session),
            "statement-no-sessions",
        )
    };
    html! {
        (render_letterhead(
            translator,
            &statement.organization,
            html! { b { (member.name.as_deref().unwrap_or_default()) } br; (translator.format_message("statement-member", &[("member", &member.format_key())])) },
        ))
        h1 { (translator.format_message("statement-title", &[("number", &statement.number.unwrap_or_default().to_string())])) }
        (render_period(translator, statement.period.unwrap_or_default(), statement.start_time, close_time))
        (render_translated_table(translator, ["", ">column-opening", ">column-closing"], [credit_row].into_iter().chain(balance_rows), ""))
        h2 { (translator.get_text("statement-payments")) }
        (render_translated_table(
            translator,
            ["column-date", "column-reference", "column-state", ">column-energy", ">column-amount"],
            statement.payments.iter().map(describe_payment),
            "statement-no-payments",
        ))
        @if statement.phones.is_empty() {
            h2 { (translator.get_text("statement-sessions")) } (render_sessions(None))
        } @else {
            @let rows = statement.phones.iter().map(|phone| {
                render_cells![
                    phone.name,
                    phone.monthly_limit_minor.map(format_amount).unwrap_or_default(),
                    format_amount(phone.drawn_minor),
                    phone.session_count,
                    format_kwh(translator, phone.energy_wh),
                    format_amount(phone.cost_minor),
                    format_amount(phone.closing.credit_minor)
                ]
            });
            h2 { (translator.get_text("statement-phones")) }
            (render_translated_table(translator, ["column-phone", ">column-limit", ">column-issued", ">column-sessions", ">column-energy", ">column-cost", ">column-left"], rows, ""))
            @for phone in &statement.phones {
                h2 { (translator.format_message("statement-phone-sessions", &[("phone", &phone.name)])) } (render_sessions(Some(phone.driver)))
            }
        }
        @if !statement.forgiven_debts.is_empty() {
            @let rows = statement.forgiven_debts.iter().map(|debt| {
                render_cells![translator.format_date(debt.time), format_kwh(translator, debt.energy_wh), format_amount(debt.value_minor)]
            });
            h2 { (translator.get_text("statement-forgiven")) }
            (render_translated_table(translator, ["column-date", ">column-energy", ">column-amount"], rows, ""))
        }
        @if !statement.account_lines.is_empty() {
            @let rows = statement.account_lines.iter().map(|line| {
                let energy = Some(line.energy_wh).filter(|&energy_wh| energy_wh != 0).map(|energy_wh| format_kwh(translator, energy_wh));
                render_cells![translator.format_date(line.time), translator.translate_term(&line.text), energy.unwrap_or_default(), format_amount(line.amount_minor)]
            });
            h2 { (translator.get_text("statement-adjustments")) }
            (render_translated_table(translator, ["column-date", "", ">column-energy", ">column-amount"], rows, ""))
        }
        @if member.is_closed { p { (translator.get_text("statement-closed")) } }
        (render_vat_lines(translator, &statement.vat_lines, statement.currency.as_ref()))
        p.note {
            (translator.get_text("statement-note"))
        }
    }
}

fn render_host_statement(translator: &Translator, statement: &HostStatement) -> Markup {
    let describe_payout = |payout: &Payout| {
        let [adjustment, withheld, payable] =
            [payout.correction_minor + payout.released_minor, payout.withheld_minor, payout.payable_minor]
                .map(|minor| format_money(translator, minor, Some(&statement.currency)));
        render_cells![
            payout.charger,
            payout.session_count,
            format_kwh(translator, payout.sold_wh),
            adjustment,
            withheld,
            payable
        ]
    };
    let correction_rows = statement.corrections.iter().map(|correction| {
        render_cells![
            correction.charger,
            correction.reason,
            format_money(translator, correction.amount_minor, Some(&statement.currency))
        ]
    });
    let recipient = html! { b { (statement.payee) } @if let Some(number) = &statement.vat_number { br; (translator.format_message("statement-vat-number", &[("number", number)])) } };
    html! {
        (render_letterhead(translator, &statement.organization, recipient))
        h1 { (translator.format_message("statement-payout-title", &[("number", &statement.number.to_string())])) }
        (render_period(translator, statement.period, statement.start_time, statement.close_time))
        (render_translated_table(
            translator,
            ["column-charger", ">column-sessions", ">column-energy", ">column-adjustments", ">column-withheld", ">column-payout"],
            statement.payouts.iter().map(describe_payout),
            "",
        ))
        @if !statement.corrections.is_empty() {
            h2 { (translator.get_text("statement-corrections")) } (render_translated_table(translator, ["column-charger", "column-reason", ">column-amount"], correction_rows, ""))
        }
        (render_vat_lines(translator, &statement.vat_lines, Some(&statement.currency)))
    }
}
