//! Rescue allowances and validator plans.

use std::collections::HashMap;

use cowbridge_office_service::Call;
use cowbridge_office_service::allowance::{AllowanceReport, ListAllowances, RevokeAllowances, SignAllowances};
use cowbridge_office_service::allowance_plan::PlanAllowances;
use cowbridge_office_service::validators::{ClosePlans, ListValidators, PublishPlan, SetAutomaticPlans};
use cowbridge_treasury::Role;
use maud::{Markup, html};

use super::prices::find_current_tariff;
use super::{Operation, Outcome};
use crate::format::{format_count, format_kwh, format_names};
use crate::forms::Input;
use crate::view::View;
use crate::widgets::{render_cells, render_facts, render_table};

const MAX_VISIBLE_CHARGERS: usize = 10;

fn render_chargers_input(view: &View) -> Markup {
    let hint = "Names, separated by commas. The default is all chargers.";
    html! { (Input::new(view, "chargers", "Chargers").make_optional().with_hint(hint)) }
}

fn parse_charger_names(view: &View) -> Vec<String> {
    let names = view.fields.find_text("chargers");
    names.iter().flat_map(|names| names.split(',')).map(|name| name.trim().to_owned()).collect()
}

fn render_limit_input(view: &View) -> Markup {
    html! { (Input::new(view, "member_limit", "Limit per member, in kWh").with_decimal_keyboard().make_optional()) }
}

fn parse_limit(view: &View) -> anyhow::Result<Option<u32>> {
    view.fields.find_text("member_limit").map(|_| view.fields.parse_fixed_point("member_limit", 3)).transpose()
}

/// Submits `call`, and lists the allowances that it changes.
fn change_allowances(view: &View, call: impl Call<Output = AllowanceReport>) -> anyhow::Result<Outcome> {
    let (previous, report) = (view.query(ListAllowances)?, view.submit(call)?);
    let ends_plan = previous.budget_wh.is_some() && report.budget_wh.is_none();
    let previous = HashMap::<_, _>::from_iter(previous.chargers);
    let rows = Vec::from_iter(report.chargers.iter().filter_map(|(name, new)| {
        let old = previous.get(name).copied().unwrap_or_default();
        let [old_cap, cap, limit] = [old.cap_wh, new.cap_wh, new.driver_limit_wh].map(format_kwh);
        ((old.cap_wh, old.driver_limit_wh) != (new.cap_wh, new.driver_limit_wh))
            .then(|| render_cells![name, old_cap, cap, limit])
    }));
    let loss_wh = report.signed_bound_wh as i64;
    let loss = find_current_tariff(view)?.map(|tariff| view.format_money(tariff.compute_value_minor(loss_wh)));
    let body = html! {
        (render_facts! {
            "Chargers with an allowance" => report.chargers.iter().filter(|(_, balance)| balance.cap_wh > 0).count(),
            "Largest possible loss" => format_kwh(loss_wh),
            "At today's price" => loss.unwrap_or_default(),
        })
        details open[rows.len() <= MAX_VISIBLE_CHARGERS] {
            summary { "Changes at " (format_count(rows.len(), "charger")) }
            (render_table(["Charger", ">Cap before", ">New cap", ">Limit per member"], rows, "Nothing changes."))
        }
        @if ends_plan { p.notice { "This ends the plan for all chargers: the office no longer adjusts their caps." } }
        p { "A charger can use its highest cap until it hears of a lower one, which takes days." }
    };
    Ok(Outcome::new("/allowances", body))
}

pub const SIGN_ALLOWANCES: Operation = Operation {
    path: "/allowances/set",
    parent_path: "/allowances",
    title: "Set allowances",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            (Input::new(view, "cap", "Cap per charger, in kWh").with_decimal_keyboard())
            (render_limit_input(view))
            (render_chargers_input(view))
        })
    },
    run: |view| {
        let (driver_limit_wh, chargers) = (parse_limit(view)?, parse_charger_names(view));
        let cap_wh = view.fields.parse_fixed_point("cap", 3)?;
        change_allowances(view, SignAllowances { cap_wh, driver_limit_wh, chargers, reserve_percent: None })
    },
};

pub const PLAN_ALLOWANCES: Operation = Operation {
    path: "/allowances/plan",
    parent_path: "/allowances",
    title: "Plan from traffic",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "This sizes each charger's cap from four weeks of sessions, within one total." }
            (Input::new(view, "served_percent", "Demand to serve, in percent")
                .with_decimal_keyboard()
                .make_optional()
                .with_hint("The plan risks the least that is expected to serve it. The default is 99."))
            (Input::new(view, "days", "Or the largest possible loss, in days of sales").with_decimal_keyboard().make_optional())
            (render_limit_input(view))
        })
    },
    run: plan_allowances,
};

fn plan_allowances(view: &View) -> anyhow::Result<Outcome> {
    let parse_number = |name| {
        let hundredths = view.fields.find_text(name).map(|_| view.fields.parse_fixed_point::<u32>(name, 2));
        anyhow::Ok(hundredths.transpose()?.map(|hundredths| f64::from(hundredths) / 100.0))
    };
    let (day_count, served_percent) = (parse_number("days")?, parse_number("served_percent")?);
    let plan = view.submit(PlanAllowances {
        day_count,
        served_percent,
        driver_limit_wh: parse_limit(view)?,
        ..Default::default()
    })?;
    let facts = render_facts! {
        "Chargers" => plan.charger_count,
        "Caps" => format!("{} to {}", format_kwh(plan.min_cap_wh), format_kwh(plan.max_cap_wh)),
        "Limit per member" => format_kwh(plan.driver_limit_wh),
        "Largest possible loss" => format_kwh(plan.max_loss_wh as i64),
        "In days of sales" => plan.day_count,
        "At today's price" => plan.max_loss.unwrap_or_default(),
        "Demand served, estimated" => format!("{:.1}%", 100.0 * plan.served_share_with),
        "With members online" => format!("{:.0}%", 100.0 * plan.online_share),
        "The same without allowances" => format!("{:.1}%", 100.0 * plan.served_share_without),
    };
    Ok(Outcome::new("/allowances", facts))
}

pub const REVOKE_ALLOWANCES: Operation = Operation {
    path: "/allowances/revoke",
    parent_path: "/allowances",
    title: "Revoke allowances",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| Ok(render_chargers_input(view)),
    run: |view| change_allowances(view, RevokeAllowances { chargers: parse_charger_names(view) }),
};

pub const PUBLISH_PLAN: Operation = Operation {
    path: "/validators/plan",
    parent_path: "/validators",
    title: "Plan new validators",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "The plan uses four weeks of sessions, and only chargers that are running." }
            (Input::new(view, "valley_tolerance", "Whole valleys that may fail").make_optional())
        })
    },
    run: |view| {
        let valley_tolerance = view.fields.parse_optional("valley_tolerance")?;
        let plan = view.submit(PublishPlan { valley_tolerance, ..PublishPlan::default() })?;
        let facts = render_facts! { "Valleys with new validators" => format_names(&plan.changed_valleys) };
        let warning = html! { @if let Some(warning) = plan.find_warning() { p.alert { (warning) } } };
        Ok(Outcome::new("/validators", html! { (warning) (facts) p.message { (plan.summary) } }))
    },
};

pub const CLOSE_PLANS: Operation = Operation {
    path: "/validators/close",
    parent_path: "/validators",
    title: "Close earlier plans",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |_| {
        Ok(html! { p { "The office does this by itself once every charger has switched to the new plan." } })
    },
    run: close_plans,
};

fn close_plans(view: &View) -> anyhow::Result<Outcome> {
    let facts = if view.is_preview {
        let unswitched = Vec::from_iter(view.query(ListValidators)?.into_iter().flat_map(|valley| valley.unswitched));
        render_facts! { "Chargers that have not switched" => format_names(&unswitched) }
    } else {
        render_facts! { "Valleys whose earlier plans are closed" => format_names(&view.submit(ClosePlans)?) }
    };
    Ok(Outcome::new("/validators", facts))
}

pub const ENABLE_AUTOMATIC_PLANS: Operation = Operation {
    path: "/validators/automatic",
    parent_path: "/validators",
    title: "Turn automatic plans on",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |_| Ok(html! { p { "The office replaces validators that fail, and adds those that are installed." } }),
    run: |view| set_automatic_plans(view, true),
};

pub const DISABLE_AUTOMATIC_PLANS: Operation = Operation {
    path: "/validators/manual",
    parent_path: "/validators",
    title: "Turn automatic plans off",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |_| Ok(html! { p { "You then have to publish a plan before too many validators have failed." } }),
    run: |view| set_automatic_plans(view, false),
};

fn set_automatic_plans(view: &View, is_automatic: bool) -> anyhow::Result<Outcome> {
    view.submit(SetAutomaticPlans { is_automatic })?;
    Ok(Outcome::new("/validators", render_facts! { "Automatic plans" => if is_automatic { "on" } else { "off" } }))
}
