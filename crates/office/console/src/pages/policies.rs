//! What the office has signed for chargers: rescue allowances and validator plans.

use cowbridge_office::AlarmKind;
use cowbridge_office_service::allowance::ListAllowances;
use cowbridge_office_service::roads::ListRoads;
use cowbridge_office_service::validators::{GetValidatorPolicy, ListValidators, ValleyValidators};
use cowbridge_treasury::{PAGE_SIZE, Paged, SearchPattern};
use maud::html;

use crate::format::{format_count, format_kwh};
use crate::layout::Page;
use crate::operations::abandonments::ABANDON_BLOCKED_LOGS;
use crate::operations::policies::{
    CLOSE_PLANS, DISABLE_AUTOMATIC_PLANS, ENABLE_AUTOMATIC_PLANS, PLAN_ALLOWANCES, PUBLISH_PLAN, REVOKE_ALLOWANCES,
    SIGN_ALLOWANCES,
};
use crate::operations::roads::{DECLARE_ROAD, IMPORT_ROADS, REMOVE_ROAD, render_roads};
use crate::view::View;
use crate::widgets::{
    Severity, render_badge, render_cells, render_charger_link, render_filter, render_pager, render_table, render_tile,
};

pub fn render_allowances(view: &View) -> anyhow::Result<Page> {
    let mut report = view.query(ListAllowances)?;
    let pattern = SearchPattern::new(&view.fields.find_text("filter").unwrap_or_default());
    let has_filter = report.chargers.len() > PAGE_SIZE as usize;
    report.chargers.retain(|(name, _)| pattern.matches(name));
    report.chargers.sort_by_key(|(_, balance)| std::cmp::Reverse((balance.lost_wh, balance.outstanding_wh)));
    let page = Paged::select(&report.chargers, view.fields.get_page_index()?);
    let rows = page.rows.iter().map(|(name, balance)| {
        let [cap, limit, outstanding, lost] =
            [balance.cap_wh, balance.driver_limit_wh, balance.outstanding_wh, balance.lost_wh].map(format_kwh);
        render_cells![render_charger_link(name), cap, limit, outstanding, lost]
    });
    let body = html! {
        p { "With an allowance, a charger advances energy to a member whose credit is at other chargers." }
        .tiles {
            (render_tile("Largest possible loss", &format_kwh(report.signed_bound_wh as i64), "at all chargers"))
            @if let Some(budget_wh) = report.budget_wh {
                (render_tile("Total of the plan", &format_kwh(budget_wh as i64), "the office raises caps within it"))
            }
            (render_tile("Advanced", &format_kwh(report.outstanding_wh as i64), "and not repaid yet"))
            (render_tile("Lost", &format_kwh(report.lost_wh as i64), "not expected to be repaid"))
        }
        section {
            @if has_filter { (render_filter(view, "Charger", html! {})) }
            (render_table(["Charger", ">Cap", ">Per member", ">Advanced", ">Lost"], rows, "No charger has one."))
            (render_pager(view, page.has_more)?)
        }
    };
    let actions = html! {
        @for operation in [PLAN_ALLOWANCES, SIGN_ALLOWANCES, REVOKE_ALLOWANCES] { (operation.render_button(view, &[])) }
    };
    Ok(Page::new("Rescue allowances", body).with_actions(actions))
}

pub fn render_validators(view: &View) -> anyhow::Result<Page> {
    let (valleys, health) = (view.query(ListValidators)?, view.get_health()?);
    let is_stalled = |valley: &str| {
        health.alarms.iter().any(|alarm| alarm.kind == AlarmKind::FinalityStalled && alarm.subject == valley)
    };
    let describe_valley = |valley: &ValleyValidators| {
        let failures = [("convicted", &valley.convicted), ("retired", &valley.retired), ("silent", &valley.silent)];
        let failed = html! {
            @for (cause, names) in failures { @for name in names { (render_charger_link(name)) " (" (cause) ") " } }
        };
        let state = match valley {
            ValleyValidators { is_awaiting_first_plan: true, .. } => render_badge(Severity::Warning, "no plan yet"),
            ValleyValidators { remaining_slack: None, .. } => render_badge(Severity::Error, "blocked"),
            _ if is_stalled(&valley.valley) => render_badge(Severity::Error, "stalled"),
            ValleyValidators { needs_new_plan: true, .. } => render_badge(Severity::Warning, "needs a new plan"),
            ValleyValidators { byzantine_tolerance: 0, .. } => render_badge(Severity::Warning, "tolerates no liar"),
            ValleyValidators { has_earlier_open_plan: true, unswitched, .. } => render_badge(
                Severity::Neutral,
                &format!("changing, {} to go", format_count(unswitched.len(), "charger")),
            ),
            ValleyValidators { has_reduced_tolerance: true, byzantine_tolerance, .. } => render_badge(
                Severity::Warning,
                &format!("tolerates only {}", format_count(*byzantine_tolerance, "liar")),
            ),
            _ => render_badge(Severity::Success, "sufficient"),
        };
        let slack = format!("{} of {}", valley.remaining_slack.unwrap_or(0), valley.planned_slack);
        render_cells![valley.valley, state, valley.validator_count, slack, failed]
    };
    let pattern = SearchPattern::new(&view.fields.find_text("filter").unwrap_or_default());
    let mut matches = Vec::from_iter(valleys.iter().filter(|valley| pattern.matches(&valley.valley)));
    matches.sort_by_key(|it| (it.remaining_slack.is_some() && !is_stalled(&it.valley), !it.needs_new_plan));
    let page = Paged::select(matches, view.fields.get_page_index()?);
    let columns = ["Valley", "State", ">Validators", ">Further failures tolerated", "Failed validators"];
    let body = html! {
        p { "Validators are the chargers whose votes make a valley's sales final." }
        section {
            @if valleys.len() > PAGE_SIZE as usize { (render_filter(view, "Valley", html! {})) }
            (render_table(columns, page.rows.into_iter().map(describe_valley), "There is no such valley."))
            (render_pager(view, page.has_more)?)
        }
        @for alarm in health.alarms.iter().filter(|alarm| alarm.kind == AlarmKind::LogBlocked).take(PAGE_SIZE as usize) { p.alert { (alarm.message) } }
        section {
            h2 { "Roads that may close" }
            (render_roads(&view.query(ListRoads)?, |road| REMOVE_ROAD.render_labelled_button(view, "Remove", &[("road", road)])))
        }
    };
    let toggle =
        if view.query(GetValidatorPolicy)?.is_automatic { DISABLE_AUTOMATIC_PLANS } else { ENABLE_AUTOMATIC_PLANS };
    let actions = html! {
        (PUBLISH_PLAN.render_button(view, &[]))
        (toggle.render_button(view, &[]))
        @for operation in [DECLARE_ROAD, IMPORT_ROADS] { (operation.render_button(view, &[])) }
        @if valleys.iter().any(|valley| valley.has_earlier_open_plan) { (CLOSE_PLANS.render_button(view, &[])) }
        (ABANDON_BLOCKED_LOGS.render_button(view, &[]))
    };
    Ok(Page::new("Validators", body).with_actions(actions))
}
