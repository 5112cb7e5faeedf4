//! What has become of a receipt, and the disputes about sessions.

use anyhow::Context;
use cowbridge_office_service::disputes::{FindDispute, ListDisputes};
use cowbridge_office_service::inspection::ListPendingSessions;
use cowbridge_office_service::lookup::FindSession;
use cowbridge_office_service::reports::GetMember;
use cowbridge_treasury::{ChargerRow, Dispute, SessionKey, SessionRow, Standing};
use maud::{Markup, html};

use crate::format::{format_age, format_date, format_duration, format_kwh, format_time};
use crate::layout::Page;
use crate::operations::members::{OPEN_DISPUTE, RESOLVE_DISPUTE};
use crate::view::View;
use crate::widgets::{
    format_receipt, render_cells, render_charger_link, render_facts, render_member_link, render_pager,
    render_receipt_link, render_table,
};

pub struct Receipt<'a> {
    charger: &'a ChargerRow,
    sequence: u32,
    /// If it was typed too.
    paid_wh: Option<i64>,
}

/// Reads a receipt as the phone prints it, `5 kWh at C17, entry 4`, or as `C17 4` or `C17:4`, in any case.
pub fn parse_receipt<'a>(text: &str, chargers: &'a [ChargerRow]) -> Option<Receipt<'a>> {
    const SEPARATORS: [char; 5] = [' ', ',', ':', '#', '/'];
    let lowercase = text.to_lowercase();
    let (energy, rest) = lowercase.split_once(" kwh at ").unwrap_or(("", &lowercase));
    let (name, sequence) = rest.rsplit_once(SEPARATORS)?;
    let name = name.trim_end_matches(SEPARATORS).trim_end_matches("entry").trim_end_matches(SEPARATORS);
    let candidates = chargers.iter().filter(|charger| charger.name.to_lowercase() == name);
    Some(Receipt {
        charger: candidates.max_by_key(|charger| text.contains(&charger.name))?,
        sequence: sequence.parse().ok()?,
        paid_wh: cowbridge_tables::parse_fixed_point(energy, 3).ok(),
    })
}

fn render_driver(view: &View, driver: u32) -> Markup {
    let key = format!("#{driver}");
    match view.query(GetMember { member: key.clone() }) {
        Ok(member) => render_member_link(&member.format_key(), member.name.as_deref()),
        Err(_) => html! { "Driver " (key) },
    }
}

fn render_session(view: &View, session: &SessionRow) -> Markup {
    let delivery = session
        .duration_minutes
        .map(|minutes| format!("{} in {}", format_kwh(session.spent_wh), format_duration(60 * i64::from(minutes))));
    render_facts! {
        "Member" => render_driver(view, session.driver),
        "Charger" => render_charger_link(&session.charger),
        "Start" => format_time(session.start_time),
        "Paid at plug-in" => format_kwh(session.paid_wh),
        "Delivered" =>
            delivery.as_deref().unwrap_or(
                "not known yet; the unused part returns when the end of the session is final",
            ),
        "Cost" => format!("{} in period {}", view.format_money(session.cost_minor), session.period),
    }
}

pub fn render_final_session(view: &View, key: &SessionKey) -> anyhow::Result<Markup> {
    Ok(render_session(
        view,
        &view.query(FindSession(key.clone()))?.with_context(|| format!("{key} is not a final session"))?,
    ))
}

pub fn render_receipt(view: &View, receipt: &Receipt) -> anyhow::Result<Markup> {
    let key = SessionKey { charger: receipt.charger.name.clone(), sequence: receipt.sequence };
    Ok(html! {
        h2 { "Receipt " (format_receipt(&key.charger, key.sequence)) }
        @match view.query(FindSession(key.clone()))? {
            Some(session) => {
                (render_finality(receipt, &session)) (render_session(view, &session)) (render_dispute_state(view, key)?)
            }
            None if receipt.sequence < receipt.charger.final_length => p.notice {
                "This entry is final, but it holds no payment. "
                @if receipt.charger.standing == Standing::Convicted {
                    "The charger is convicted: a receipt with this number will never be billed."
                }
            }
            None => (render_pending_receipt(view, receipt)?),
        }
    })
}

/// A convicted charger can have given two drivers receipts with one number.
fn render_finality(receipt: &Receipt, session: &SessionRow) -> Markup {
    html! {
        @if receipt.paid_wh.is_some_and(|paid_wh| ![session.paid_wh, session.spent_wh].contains(&paid_wh)) {
            p.alert {
                "The ledger has a different payment under this number, shown below. A receipt for the amount that \
                 you typed will never be billed."
            }
        } @else if receipt.charger.standing == Standing::Convicted {
            p.notice {
                "This charger is convicted, and may have used this number twice. Only the payment below is billed. \
                 If the "
                "receipt shows another member or amount, it will never be billed."
            }
        } @else {
            p.success { "Final." }
        }
    }
}

fn render_pending_receipt(view: &View, &Receipt { charger, sequence, .. }: &Receipt) -> anyhow::Result<Markup> {
    let sessions = view.try_query(ListPendingSessions { charger: charger.name.clone() })?;
    Ok(html! {
        p.notice {
            @if charger.standing != Standing::Good {
                "Not final, and not expected to become final, because the charger is "
                @if charger.standing == Standing::Convicted { "convicted" } @else { "retired" }
                ". The member is not billed. The credit is replaced, or listed as in doubt on the charger's page."
            } @else if sequence < charger.held_length {
                "Pending. This entry has reached the office, and normally becomes final within three days."
            } @else {
                "This entry has not reached the office yet. Last update from the charger: "
                (format_age(charger.news_time, view.time)) "."
            }
        }
        @if sessions.is_none() { p.note { "The office is busy. Reload the page for the details." } }
        (render_facts! { "Charger" => render_charger_link(&charger.name) })
        @for session in sessions.iter().flatten().filter(|session| session.sequence == sequence) {
            (render_facts! {
                "Member" => render_driver(view, session.driver),
                "Start" => format_time(session.start_time),
                "Paid at plug-in" => format_kwh(session.paid_wh),
                "Delivered" =>
                    session.returned_wh.map_or(
                    "not known yet".into(),
                    |returned_wh| format_kwh(session.paid_wh - returned_wh),
                ),
            })
            @if charger.standing == Standing::Convicted {
                p.note { "This is the office's copy. The receipt may show another payment." }
            }
        }
    })
}

fn render_dispute_state(view: &View, key: SessionKey) -> anyhow::Result<Markup> {
    Ok(match view.query(FindDispute(key.clone()))? {
        Some(dispute) => {
            render_facts! { "Complaint" => dispute.complaint, "Decision" => render_decision(view, &dispute) }
        }
        None => {
            html! {
                .actions {
                    (OPEN_DISPUTE.render_button(
                        view,
                        &[("charger", &key.charger), ("sequence", &key.sequence.to_string())],
                    ))
                }
            }
        }
    })
}

fn render_decision(view: &View, dispute: &Dispute) -> Markup {
    html! {
        @match &dispute.resolution {
            None => {
                "Open "
                (RESOLVE_DISPUTE.render_button(
                    view,
                    &[("charger", &dispute.charger), ("sequence", &dispute.sequence.to_string())],
                ))
            }
            Some(resolution) if dispute.made_good_wh == 0 => { "Rejected: " (resolution) }
            Some(resolution) => { (format_kwh(dispute.made_good_wh)) " given back: " (resolution) }
        }
    }
}

pub fn render_disputes(view: &View) -> anyhow::Result<Page> {
    let disputes = view.query(ListDisputes { page_index: view.fields.get_page_index()? })?;
    let describe_dispute = |dispute: &Dispute| {
        let (member, receipt) = (
            render_member_link(&dispute.member, dispute.name.as_deref()),
            render_receipt_link(&dispute.charger, dispute.sequence),
        );
        render_cells![format_date(dispute.time), member, receipt, dispute.complaint, render_decision(view, dispute)]
    };
    let empty_text = "No session is disputed. To record a dispute, open the receipt from the member's page.";
    let table = render_table(
        ["Recorded", "Member", "Receipt", "Complaint", "Decision"],
        disputes.rows.iter().map(describe_dispute),
        empty_text,
    );
    Ok(Page::new("Disputed sessions", html! { section { (table) (render_pager(view, disputes.has_more)?) } }))
}
