//! The list of chargers, one charger, and the proofs against them.

use cowbridge_office_service::fleet::ListFleet;
use cowbridge_office_service::inspection::ListMemberCredit;
use cowbridge_office_service::lookup::{GetCharger, ListChargers, ListStoppedChargers};
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_office_service::reports::ListStrandedCredit;
use cowbridge_office_service::retirement::ListLateSales;
use cowbridge_treasury::{
    AffectedDriver, Basis, ChargerDetails, ChargerRow, LateSaleRow, LateSaleState, Paged, SearchPattern, Standing,
    Tenure, format_decimal, format_next_doubt_reference,
};
use maud::{Markup, html};

use super::charger_health::{ProblemKind, assess_chargers, render_charger_table};
use crate::format::{format_age, format_count, format_date, format_kwh, format_last_entry, format_number};
use crate::forms::render_select;
use crate::layout::Page;
use crate::operations::abandonments::{ABANDON_LOG, ACCEPT_LATE_SALES, MAKE_GOOD_ALL};
use crate::operations::chargers::{
    CANCEL_RETIREMENT, CORRECT_PAYOUT, DECIDE_LATE_SALE, IMPORT_CHARGERS, RELEASE_PAYOUT, RETIRE, SET_FIRST_ENTRY,
    SET_HOST, render_credit_table,
};
use crate::operations::installations::{INSTALL, REPLACE};
use crate::operations::members::MAKE_GOOD;
use crate::operations::outages::{DECLARE_OUTAGE, render_outages};
use crate::view::View;
use crate::widgets::{
    Severity, format_charger_url, render_badge, render_cells, render_charger_link, render_facts, render_filter,
    render_member_link, render_pager, render_table, render_tile,
};

const MAX_LISTED_DRIVERS: usize = 10;

pub fn matches_charger(pattern: &SearchPattern, charger: &ChargerRow) -> bool {
    pattern.matches(&format!("{} {}", charger.name, charger.valley))
}

pub fn render_chargers(view: &View) -> anyhow::Result<Page> {
    let (pattern, problem_name) =
        (SearchPattern::new(&view.fields.find_text("filter").unwrap_or_default()), view.fields.find_text("problem"));
    let mut chargers = assess_chargers(view, view.query(ListChargers)?);
    let problem = ProblemKind::ALL.into_iter().find(|&(_, name, _)| Some(name) == problem_name.as_deref());
    chargers.retain(|charger| {
        matches_charger(&pattern, &charger.row) && problem.is_none_or(|(kind, ..)| charger.has_problem(kind))
    });
    let page = Paged::select(&chargers, view.fields.get_page_index()?);
    let options = [("", "All")].into_iter().chain(ProblemKind::ALL.map(|(_, name, label)| (name, label)));
    let body = html! {
        section {
            (render_filter(view, "Name or valley", render_select(view, "problem", "Show", options)))
            p.note {
                (format_count(chargers.len(), "charger"))
                ", those that need attention first. A silent one may be idle, or selling behind a closed road."
            }
            @if let Some(status) = view.query(ListFleet)?.ledger_key {
                p.note { (status.format_progress(&format_date(status.change_time))) }
            }
            (render_charger_table(view, page.rows, "No charger matches."))
            (render_pager(view, page.has_more)?)
        }
        (render_outages(view, None)?)
    };
    Ok(Page::new("Chargers", body).with_actions(IMPORT_CHARGERS.render_button(view, &[])))
}

pub fn render_charger(view: &View) -> anyhow::Result<Page> {
    let details = view.query(GetCharger { name: view.fields.require_text("name")? })?;
    let (charger, parameters) = (&details.row, [("charger", details.row.name.as_str())]);
    let payouts = if view.office.currency.is_some() { view.query(ListPayouts { period: None })?.1 } else { Vec::new() };
    let drivers = Paged::select(&details.affected_drivers, view.fields.get_page_index()?);
    let health = assess_chargers(view, vec![charger.clone()]);
    let body = html! {
        @for payout in payouts.iter().filter(|payout| payout.charger == charger.name) {
            .tiles {
                (render_tile(
                    "Sold in this period",
                    &format_kwh(payout.sold_wh),
                    &format_count(payout.session_count as usize, "session"),
                ))
                (render_tile(
                    "Payout so far",
                    &view.format_money(payout.payable_minor),
                    &format!("due to {} at the close", payout.payee.as_deref().unwrap_or("the host")),
                ))
            }
        }
        section {
            (render_facts! {
                "State" => health[0].render_state(),
                "Software" => health[0].software_version.as_deref().unwrap_or_default(),
                "Free disk space" => charger.free_disk_mib.map_or_else(String::new, |mib| format_number(mib) + " MiB"),
                "Valley" => charger.valley,
                "Address" => details.address.as_deref().unwrap_or_default(),
                "Host" => details.payee.as_deref().unwrap_or("not set"),
                "Last update" => format_age(charger.update_time, view.time),
                "Last entry" => format_last_entry(charger.held_length),
                "Final entries" => format_number(charger.final_length),
                "Entries not final" => format_number(charger.held_length - charger.final_length),
            })
        }
        (super::service::render_charger_problems(view, &charger.name)?)
        (render_outages(view, Some(&charger.name))?)
        (crate::operations::tariffs::render_charger_tariffs(view, &charger.name)?)
        @if !details.former_tenures.is_empty() {
            section #tenures { h2 { "Former hosts" } (render_tenures(view, &details)) }
        }
        @if charger.standing == Standing::Good && (details.undecided_minor, details.open_withheld_minor) != (0, 0) {
            section #misdated {
                h2 { "Impossible dates" }
                p {
                    "Sales are dated before credit that the charger had received, or after their arrival at the office, \
                     or have a price that the charger's tariff does not have at their date. \
                     A date selects the payout rate, so check the charger's clock before you pay its host."
                }
                (render_facts! { "Withheld payout" => render_withheld_payout(view, &details) })
            }
        }
        @if charger.standing != Standing::Good {
            section {
                h2 {
                    "Consequences"
                } (render_consequences(view, &details, drivers.rows)?) (render_pager(view, drivers.has_more)?)
            }
        } @else if charger.retirement_time.is_some() {
            section #affected { h2 { "Affected by the retirement" } (render_retiring_credit(view, &charger.name)?) }
        }
    };
    let actions = html! {
        (SET_HOST.render_button(view, &parameters))
        (CORRECT_PAYOUT.render_button(view, &parameters))
        @if charger.retirement_time.is_some() {
            (CANCEL_RETIREMENT.render_button(view, &parameters))
        } @else if charger.standing == Standing::Good {
            (DECLARE_OUTAGE.render_button(view, &parameters))
            (RETIRE.render_button(view, &parameters))
        }
        @if charger.update_time.is_none() && charger.standing == Standing::Good {
            (INSTALL.render_button(view, &parameters))
        }
        (REPLACE.render_button(view, &parameters))
        (ABANDON_LOG.render_button(view, &parameters))
    };
    Ok(Page::new(format!("Charger {}", charger.name), body).with_actions(actions).with_parent("/chargers"))
}

fn render_tenures(view: &View, charger: &ChargerDetails) -> Markup {
    let describe_tenure = |tenure: &Tenure| {
        let basis = match tenure.basis {
            Basis::Reading => render_badge(Severity::Success, "read at the charger"),
            Basis::Estimate | Basis::Dates => render_badge(Severity::Neutral, "by the charger's clock"),
            Basis::Doubt => render_badge(Severity::Error, "the date may be wrong"),
        };
        let first_entry =
            tenure.end_sequence.map_or(format!("{} or later", tenure.held_length), |sequence| sequence.to_string());
        let button =
            SET_FIRST_ENTRY.render_button(view, &[("charger", &charger.row.name), ("former_payee", &tenure.payee)]);
        render_cells![tenure.payee, format_date(tenure.end_time), first_entry, basis, button]
    };
    let rows = charger.former_tenures.iter().rev().map(describe_tenure);
    render_table(["Host", "Handover", "First entry after it", "Source", ">"], rows, "")
}

fn render_withheld_payout(view: &View, charger: &ChargerDetails) -> Markup {
    html! {
        (view.format_money(charger.undecided_minor + charger.open_withheld_minor)) " "
        @if charger.undecided_minor != 0 { (RELEASE_PAYOUT.render_button(view, &[("charger", &charger.row.name)])) }
        @if charger.open_withheld_minor != 0 { small { "The open period's part can be decided after its close." } }
    }
}

fn render_retiring_credit(view: &View, charger: &str) -> anyhow::Result<Markup> {
    let Some(members) = view.try_query(ListMemberCredit { charger: charger.into() })? else {
        return Ok(html! { p.note { "The office is busy. Reload the page to see the members with credit there." } });
    };
    let page = Paged::select(members.iter().flatten(), view.fields.get_page_index()?);
    Ok(html! {
        @if let Some(members) = members.as_ref().filter(|members| !members.is_empty()) {
            p {
                "With the retirement, " (format_kwh(members.iter().map(|row| row.credit_wh).sum::<i64>())) " of "
                (format_count(members.len(), "member")) " are replaced at other chargers."
            }
        }
        (render_credit_table(members.as_ref().map(|_| page.rows)))
        (render_pager(view, page.has_more)?)
    })
}

/// Shows what has been given for the credit in doubt, and the button for the rest. A closed account is refunded instead.
fn render_compensation(view: &View, charger: &str, driver: &AffectedDriver) -> Markup {
    let uncompensated_wh = driver.in_doubt_wh - driver.compensated_wh;
    let (energy, reason) = (format_decimal(uncompensated_wh, 3), format!("Credit in doubt at {charger}"));
    let reference = format_next_doubt_reference(charger, &driver.member, driver.compensated_wh);
    let parameters = [("member", &*driver.member), ("energy", &energy), ("reason", &reason), ("reference", &reference)];
    html! {
        @if driver.compensated_wh > 0 {
            (render_badge(Severity::Success, &format!("{} given", format_kwh(driver.compensated_wh))))
        }
        @if uncompensated_wh > 0 && !driver.is_closed { (MAKE_GOOD.render_button(view, &parameters)) }
    }
}

fn render_consequences<'a>(
    view: &View,
    charger: &ChargerDetails,
    drivers: impl IntoIterator<Item = &'a AffectedDriver>,
) -> anyhow::Result<Markup> {
    let describe_driver = |driver: &AffectedDriver| {
        let [replaced, waiting, in_doubt, unclosed] =
            [driver.replaced_wh, driver.waiting_wh, driver.in_doubt_wh, driver.unclosed_wh].map(format_kwh);
        let link = render_member_link(&driver.member, driver.name.as_deref());
        render_cells![link, replaced, waiting, in_doubt, unclosed, render_compensation(view, &charger.row.name, driver)]
    };
    let columns = ["Member", ">Replaced", ">To be replaced", ">In doubt", ">Paid, delivery unknown", ""];
    let rows = drivers.into_iter().map(describe_driver);
    Ok(html! {
        p { (charger.row.proof.as_deref().unwrap_or("The office retired it, or abandoned its log. There is no proof against it.")) }
        (render_facts! {
            "Affected members" => charger.affected_drivers.len(),
            "Withheld payout" => render_withheld_payout(view, charger),
        })
        (render_table(columns, rows, "No member had credit there."))
        (render_late_sales(view, &charger.row.name)?)
    })
}

fn render_late_sales(view: &View, charger: &str) -> anyhow::Result<Markup> {
    let describe_sale = |sale: &LateSaleRow| {
        let member = sale.member_id.clone().unwrap_or_else(|| format!("#{}", sale.driver));
        let parameters = [("charger", charger), ("sequence", &sale.sequence.to_string())];
        render_cells![
            render_member_link(&member, None),
            format_date(sale.start_time),
            format_kwh(sale.delivered_wh.unwrap_or(sale.paid_wh)),
            sale.get_kind_name(),
            if sale.is_authorized { "yes" } else { "unknown" },
            sale.state.get_name(),
            html! { @if sale.state != LateSaleState::Accepted { (DECIDE_LATE_SALE.render_button(view, &parameters)) } }
        ]
    };
    let rows =
        Vec::from_iter(view.query(ListLateSales)?.iter().filter(|sale| sale.charger == charger).map(describe_sale));
    let columns = ["Member", "Date", ">Energy", "Kind", "Authorized by the member", "State", ""];
    Ok(html! { @if !rows.is_empty() { h3 { "Late sales" } (render_table(columns, rows, "")) } })
}

pub fn render_proofs(view: &View) -> anyhow::Result<Page> {
    let mut retiring = assess_chargers(view, view.query(ListChargers)?);
    retiring.retain(|charger| charger.has_problem(ProblemKind::Retiring));
    let mut chargers = view.query(ListStoppedChargers)?;
    chargers.sort_by_key(|charger| (charger.row.proof.is_none(), std::cmp::Reverse(charger.row.update_time)));
    let page = Paged::select(chargers, view.fields.get_page_index()?);
    let body = html! {
        p {
            "A proof consists of a charger's own signatures, so none can exist against an honest one. Its payout is "
            "withheld, and members get their credit there back at other chargers."
        }
        @if !retiring.is_empty() {
            section #retiring {
                h2 { "Pending retirements" } (render_charger_table(view, &retiring, ""))
                p.note { "A charger's page lists the members who have credit there." }
            }
        }
        @if page.rows.is_empty() { p.success { "No charger is convicted or retired." } }
        @for charger in &page.rows {
            section {
                h2 {
                    (render_charger_link(&charger.row.name)) " in " (charger.row.valley) " "
                    @match charger.row.standing {
                        Standing::Convicted => (render_badge(Severity::Error, "convicted")),
                        _ => (render_badge(Severity::Neutral, "retired")),
                    }
                }
                (render_consequences(view, charger, charger.affected_drivers.iter().take(MAX_LISTED_DRIVERS))?)
                @if charger.affected_drivers.len() > MAX_LISTED_DRIVERS {
                    p { a href=(format_charger_url(&charger.row.name)) { "Show all members" } }
                }
            }
        }
        (render_pager(view, page.has_more)?)
    };
    let has_doubt = view.query(ListStrandedCredit)?.iter().any(|row| row.in_doubt_wh > row.compensated_wh);
    let has_open_sale = view.query(ListLateSales)?.iter().any(|sale| sale.state == LateSaleState::Open);
    let actions = html! {
        @if has_open_sale { (ACCEPT_LATE_SALES.render_button(view, &[])) }
        @if has_doubt { (MAKE_GOOD_ALL.render_button(view, &[])) }
    };
    Ok(Page::new("Proofs and retirements", body).with_actions(actions))
}
