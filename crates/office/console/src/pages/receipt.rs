//! What has become of a receipt, and the disputes about sessions.

use std::ops::RangeInclusive;

use anyhow::bail;
use cowbridge_office_service::disputes::{FindDispute, ListDisputes};
use cowbridge_office_service::inspection::{ListPendingSessions, PendingSession};
use cowbridge_office_service::lookup::{FindSession, GetCharger};
use cowbridge_office_service::reports::GetMember;
use cowbridge_protocol::{DriverId, is_same_name};
use cowbridge_treasury::{ChargerRow, Dispute, DisputeError, MemberRow, SessionKey, Standing};
use maud::{Markup, html};

use crate::format::{format_age, format_date, format_duration, format_kwh, format_time};
use crate::forms::render_hidden_input;
use crate::layout::Page;
use crate::operations::members::{OPEN_DISPUTE, RESOLVE_DISPUTE};
use crate::sessions::{MemberHistory, SessionState};
use crate::view::View;
use crate::widgets::{
    format_receipt, render_cells, render_charger_link, render_facts, render_member_link, render_pager,
    render_receipt_link, render_table,
};

pub struct Receipt<'a> {
    charger: &'a ChargerRow,
    sequence: u32,
    /// The values that round to the energy, if that was typed too.
    energy_wh: Option<RangeInclusive<i64>>,
}

/// The app rounds, so `3` and `3.0` stand for any value within half of their last digit.
fn parse_rounded_energy(text: &str) -> Option<RangeInclusive<i64>> {
    let energy_wh: i64 = cowbridge_tables::parse_fixed_point::<u32>(text, 3).ok()?.into();
    let decimal_places = text.split_once(['.', ',']).map_or(0, |(_, fraction)| fraction.len().min(3));
    let tolerance_wh = 500 / 10_i64.pow(decimal_places as u32);
    Some(energy_wh - tolerance_wh..=energy_wh + tolerance_wh)
}

/// Reads a receipt as the phone prints it, `5 kWh at C17, entry 4`, or as `C17 4` or `C17:4`, in any case.
pub fn parse_receipt<'a>(text: &str, chargers: &'a [ChargerRow]) -> Option<Receipt<'a>> {
    const SEPARATORS: [char; 5] = [' ', ',', ':', '#', '/'];
    let lowercase = Vec::from_iter(text.split_whitespace()).join(" ").to_lowercase();
    let (energy, rest) = lowercase.split_once("kwh at ").unwrap_or(("", &lowercase));
    let (name, sequence) = rest.rsplit_once(SEPARATORS)?;
    let name = name.trim_end_matches(SEPARATORS).trim_end_matches("entry").trim_end_matches(SEPARATORS);
    let candidates = chargers.iter().filter(|charger| is_same_name(&charger.name.to_lowercase(), name));
    Some(Receipt {
        charger: candidates.max_by_key(|charger| text.contains(&charger.name))?,
        sequence: sequence.parse().ok()?,
        energy_wh: parse_rounded_energy(energy.trim()),
    })
}

fn render_driver(view: &View, driver: DriverId) -> Markup {
    let key = format!("#{driver}");
    match view.query(GetMember { member: key.clone() }) {
        Ok(member) => render_member_link(&member.format_key(), member.name.as_deref()),
        Err(_) => html! { "Driver " (key) },
    }
}

/// A payment that the office holds.
struct KnownSession {
    state: SessionState,
    is_payment_final: bool,
    driver: DriverId,
    start_time: i64,
    /// Both are energy.
    paid_wh: i64,
    spent_wh: i64,
    /// The tariff's price, and the credit that `spent_wh` has taken.
    tariff_terms: Option<(u32, i64)>,
    duration_minutes: Option<u32>,
    /// `None` for a pending session that is not expected to be billed, and while the office is busy.
    cost_minor: Option<i64>,
}

fn find_session(view: &View, key: &SessionKey) -> anyhow::Result<Option<KnownSession>> {
    let final_session = view.query(FindSession(key.clone()))?;
    let pending = match final_session {
        Some(_) => Vec::new(),
        None => view.try_query(ListPendingSessions { charger: key.charger.clone() })?.unwrap_or_default(),
    };
    let pending = pending.iter().find(|session| session.sequence == key.sequence);
    let is_payment_final = final_session.is_some();
    let Some(driver) = final_session.map(|session| session.driver).or(pending.map(|session| session.driver)) else {
        return Ok(None);
    };
    let history = MemberHistory::load(view, format!("#{driver}"))?;
    let row =
        history.get_statement().sessions.iter().find(|row| row.sequence == key.sequence && row.charger == key.charger);
    if let Some(row) = row {
        return Ok(Some(KnownSession {
            state: history.get_state(row),
            is_payment_final,
            driver,
            start_time: row.start_time,
            paid_wh: row.compute_energy_wh(row.paid_wh),
            spent_wh: row.compute_energy_wh(row.spent_wh),
            tariff_terms: row.tariff_price_minor_per_kwh.map(|price| (price, row.spent_wh)),
            duration_minutes: row.duration_minutes,
            cost_minor: Some(row.cost_minor),
        }));
    }
    Ok(pending.map(|&PendingSession { start_time, paid_wh, returned_wh, duration_minutes, terms, .. }| {
        let state = if returned_wh.is_some() { SessionState::Pending } else { SessionState::Unclosed };
        let debit_wh = paid_wh - returned_wh.unwrap_or(0);
        let [paid_wh, spent_wh] =
            [paid_wh, debit_wh].map(|it| terms.rate.unwrap_or_default().compute_energy_wh(it).into());
        KnownSession {
            state,
            is_payment_final,
            driver,
            start_time,
            paid_wh,
            spent_wh,
            tariff_terms: terms.rate.map(|rate| (rate.price_minor_per_kwh, debit_wh.into())),
            duration_minutes,
            cost_minor: None,
        }
    }))
}

fn render_session(view: &View, key: &SessionKey, session: &KnownSession) -> Markup {
    let delivery = session
        .duration_minutes
        .map(|minutes| format!("{} in {}", format_kwh(session.spent_wh), format_duration(60 * i64::from(minutes))));
    let cost = session.cost_minor.map(|cost_minor| session.state.qualify_amount(view.format_money(cost_minor)));
    let tariff = session.tariff_terms.map(|(price, debit_wh)| {
        format!("{} per kWh, paid with {} of credit", view.format_money(price.into()), format_kwh(debit_wh))
    });
    render_facts! {
        "Member" => render_driver(view, session.driver),
        "Charger" => render_charger_link(&key.charger),
        "Start" => format_time(session.start_time),
        "State" => session.state.render_badge(),
        "Paid at plug-in" => format_kwh(session.paid_wh),
        "Delivered" => delivery.as_deref().unwrap_or("not known"),
        "Tariff" => tariff.unwrap_or_default(),
        "Cost" => cost.unwrap_or_default(),
    }
}

pub fn render_known_session(view: &View, key: &SessionKey) -> anyhow::Result<Markup> {
    let session = find_session(view, key)?.ok_or_else(|| DisputeError::UnknownSession(key.clone()))?;
    Ok(render_session(view, key, &session))
}

/// The member who holds a receipt. A convicted charger can have given receipts with one number to several members,
/// and the office has at most one of those sessions, so there the number alone identifies nobody.
enum Holder {
    /// The member of the session that the office has under the number, if any.
    SessionMember,
    Other(MemberRow),
    Unknown,
}

/// Takes the holder from the field `member`.
fn identify_holder(view: &View, charger: &ChargerRow, session: Option<&KnownSession>) -> anyhow::Result<Holder> {
    let Some(member) = view.fields.find_text("member") else {
        return Ok(if charger.standing == Standing::Convicted { Holder::Unknown } else { Holder::SessionMember });
    };
    let member = view.query(GetMember { member })?;
    let is_owner = session.is_some_and(|session| member.driver == Some(session.driver));
    Ok(if is_owner { Holder::SessionMember } else { Holder::Other(member) })
}

/// Returns the key of the session's member, and whether the request shows that this member holds the receipt. Fails
/// if it names another member.
pub fn get_disputing_member(view: &View, key: &SessionKey) -> anyhow::Result<(String, bool)> {
    let charger = view.query(GetCharger { name: key.charger.clone() })?.row;
    let session = find_session(view, key)?.ok_or_else(|| DisputeError::UnknownSession(key.clone()))?;
    let holder = identify_holder(view, &charger, Some(&session))?;
    if let Holder::Other(member) = holder {
        bail!(
            "the session under this number is not that of member={:?}, who is not billed for it and cannot dispute it",
            member.format_key()
        );
    }
    let member = view.query(GetMember { member: format!("#{}", session.driver) })?;
    Ok((member.format_key(), matches!(holder, Holder::SessionMember)))
}

pub fn render_receipt(view: &View, receipt: &Receipt) -> anyhow::Result<Markup> {
    let key = SessionKey { charger: receipt.charger.name.clone(), sequence: receipt.sequence };
    let session = find_session(view, &key)?;
    let charger_link = render_charger_link(&key.charger);
    Ok(html! {
        h2 { "Receipt " (format_receipt(&key.charger, key.sequence)) }
        @match (identify_holder(view, receipt.charger, session.as_ref())?, &session) {
            (Holder::Other(member), _) => {
                (render_unknown_payment(view, receipt, session.is_some()))
                (render_facts! {
                    "Member" => render_member_link(&member.format_key(), member.name.as_deref()),
                    "Charger" => charger_link,
                })
            }
            (Holder::Unknown, Some(_)) => {
                p.notice {
                    "This charger is convicted, and may have given this number to several members. At most one of \
                     them is billed, and any other receipt will never be billed. Whose receipt is it?"
                }
                form.actions {
                    (render_hidden_input(view, "q")?)
                    input name="member" aria-label="Member ID" placeholder="Member ID" required;
                    button.primary { "Look up the receipt" }
                }
                (render_facts! { "Charger" => charger_link })
            }
            (_, None) => { (render_unknown_payment(view, receipt, false)) (render_facts! { "Charger" => charger_link }) }
            (Holder::SessionMember, Some(session)) => {
                (render_finality(view, receipt, Some(session)))
                (render_mismatch(receipt, session)) (render_session(view, &key, session))
                (render_dispute_state(view, &key, session.driver)?)
            }
        }
    })
}

/// For a receipt whose payment the office lacks. It may have another member's payment under that number.
fn render_unknown_payment(view: &View, receipt: &Receipt, has_other_payment: bool) -> Markup {
    match receipt.charger.standing {
        Standing::Convicted if receipt.sequence < receipt.charger.final_length => html! {
            p.notice {
                "This receipt will never be billed: the convicted charger has used its number twice, and the other \
                 entry is final. The credit is replaced, or listed as in doubt on the charger's page."
            }
        },
        Standing::Good | Standing::Retired if has_other_payment => html! {
            p.alert { "The payment under this number is not this member's. Check the charger and the number." }
        },
        _ => render_finality(view, receipt, None),
    }
}

/// A convicted charger can also have given one member two receipts with one number.
fn render_mismatch(receipt: &Receipt, session: &KnownSession) -> Markup {
    let is_different = (receipt.energy_wh.as_ref())
        .is_some_and(|range| !range.contains(&session.paid_wh) && !range.contains(&session.spent_wh));
    // The phone can know of a delivery that the office does not.
    let may_be_delivery = session.state == SessionState::Unclosed
        && receipt.energy_wh.as_ref().is_some_and(|range| *range.start() <= session.paid_wh);
    html! {
        @if receipt.charger.standing == Standing::Convicted {
            p.notice {
                "This charger is convicted, and may have used this number twice. If the receipt shows another \
                 payment than the one below, it will never be billed."
            }
        } @else if is_different && !may_be_delivery {
            p.alert { "The energy that you typed is not that of this session. Check the charger and the number." }
        }
    }
}

fn render_finality(
    view: &View,
    &Receipt { charger, sequence, .. }: &Receipt,
    session: Option<&KnownSession>,
) -> Markup {
    let standing = if charger.standing == Standing::Convicted { "convicted" } else { "retired" };
    let text = match (session, charger.standing == Standing::Good) {
        (Some(KnownSession { state: SessionState::Final, .. }), _) => return html! { p.success { "Final." } },
        (Some(KnownSession { is_payment_final: true, .. }), true) => {
            "Pending. The payment is booked, and the unused part returns once the end of the session is final.".into()
        }
        (Some(KnownSession { is_payment_final: true, .. }), false) => {
            format!(
                "The whole payment is billed, because the charger was {standing} before the end of the session was final. \
                 The unused part returns only if validators had already voted for that end."
            )
        }
        (None, true) if sequence < charger.final_length => "This entry holds no payment. Check the number.".into(),
        (Some(_), false) if charger.standing == Standing::Retired => {
            "The charger was retired before this payment was final. It is billed only if the treasurer accepts it, among \
             the late sales on the charger's page."
                .into()
        }
        (_, false) => format!(
            "No such payment is final, and the charger is {standing}. It can still be billed if validators had already \
             voted for it, or as a late sale of a retired charger. Otherwise it is not billed, and the credit is replaced \
             or listed as in doubt on the charger's page."
        ),
        _ if session.is_some() || sequence < charger.held_length => {
            "Pending. This entry has reached the office, and normally becomes final within three days.".into()
        }
        _ => format!(
            "This entry has not reached the office yet. Last update from the charger: {}.",
            format_age(charger.update_time, view.time)
        ),
    };
    html! { p.notice { (text) } }
}

fn render_dispute_state(view: &View, key: &SessionKey, driver: DriverId) -> anyhow::Result<Markup> {
    let (sequence, member) = (key.sequence.to_string(), format!("#{driver}"));
    let parameters = [("charger", &*key.charger), ("sequence", &sequence), ("member", &member)];
    Ok(match view.query(FindDispute(key.clone()))? {
        Some(dispute) => {
            render_facts! { "Complaint" => dispute.complaint, "Decision" => render_decision(view, &dispute) }
        }
        None => html! { .actions { (OPEN_DISPUTE.render_button(view, &parameters)) } },
    })
}

fn render_decision(view: &View, dispute: &Dispute) -> Markup {
    html! {
        @match dispute.resolution.as_ref().filter(|_| !dispute.is_voided) {
            None => {
                @if dispute.is_voided { "The credit for it was voided " } @else { "Open " }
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

pub fn render_dispute_table(view: &View, disputes: &[Dispute]) -> Markup {
    let describe_dispute = |dispute: &Dispute| {
        let (member, receipt) = (
            render_member_link(&dispute.member, dispute.name.as_deref()),
            render_receipt_link(&dispute.charger, dispute.sequence, &dispute.member),
        );
        render_cells![format_date(dispute.time), member, receipt, dispute.complaint, render_decision(view, dispute)]
    };
    let empty_text = "No session is disputed. To record a dispute, open the receipt from the member's page.";
    render_table(
        ["Recorded", "Member", "Receipt", "Complaint", "Decision"],
        disputes.iter().map(describe_dispute),
        empty_text,
    )
}

pub fn render_disputes(view: &View) -> anyhow::Result<Page> {
    let disputes = view.query(ListDisputes { page_index: view.fields.get_page_index()? })?;
    let table = render_dispute_table(view, &disputes.rows);
    Ok(Page::new("Disputed sessions", html! { section { (table) (render_pager(view, disputes.has_more)?) } }))
}
