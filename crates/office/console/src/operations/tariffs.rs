//! Named tariffs, their chargers, and hosts' own payout rates.

use cowbridge_office_service::host_rates::{ImportHostRates, ListHostRates, SetHostRate};
use cowbridge_office_service::tariffs::{
    AssignTariff, ImportTariffs, ListNamedTariffs, NO_TARIFF_NAME, SetTariff, WithdrawTariff, parse_window,
};
use cowbridge_protocol::{NamedTariff, TariffPrices, TariffVersion};
use cowbridge_treasury::{Role, TreasuryError, format_decimal};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use maud::{Markup, html};

use super::prices::render_loss_checkbox;
use super::{Operation, Outcome, render_file_input, render_import_summary};
use crate::format::{format_count, format_time};
use crate::forms::{Input, render_checkbox, render_hidden_input, render_select};
use crate::view::View;
use crate::widgets::{render_cells, render_facts, render_table};

/// The form has more if the tariff has.
const MIN_WINDOW_INPUT_COUNT: usize = 2;
const MAX_LISTED_HOST_COUNT: usize = 200;

fn get_decimal_places(view: &View) -> anyhow::Result<u32> {
    Ok(view.office.currency.as_ref().ok_or(TreasuryError::NoTariff)?.decimal_places)
}

fn render_date_input(view: &View) -> Markup {
    let input = Input::new(view, "effective_date", "First day").with_type("date").make_optional();
    html! { (input.with_hint("Without it, the change applies at once.")) }
}

fn parse_effective_time(view: &View) -> anyhow::Result<Option<i64>> {
    let start = view.fields.parse_optional::<Date>("effective_date")?.map(|date| date.to_zoned(TimeZone::system()));
    Ok(start.transpose()?.map(|start| start.timestamp().as_second()))
}

fn format_start(start_time: Option<i64>) -> String {
    start_time.map_or("now".into(), format_time)
}

fn render_prices(view: &View, tariff: &NamedTariff) -> Markup {
    let describe_version = |version: &TariffVersion| {
        let start = format_start(Some(version.start_time).filter(|&time| time > view.time.max(tariff.signing_time)));
        let standard_times = if version.windows.is_empty() { "all day" } else { "at other times" };
        let windows = version.windows.iter().map(|window| (window.format_times(), window.prices));
        Vec::from_iter(windows.chain([(standard_times.into(), version.standard_prices)]).map(|(times, prices)| {
            let [price, payout] =
                [prices.price_minor_per_kwh, prices.payout_minor_per_kwh].map(|minor| view.format_money(minor.into()));
            render_cells![start, times, price, payout]
        }))
    };
    let columns = ["From", "Start of the session", ">Members pay per kWh", ">Hosts get per kWh"];
    html! {
        (render_table(columns, tariff.versions.iter().flat_map(describe_version), "The base price applies."))
        @if tariff.versions.iter().any(|version| !version.windows.is_empty()) && !tariff.time_zone.is_empty() {
            p.note { "Time zone: " (tariff.time_zone) }
        }
    }
}

/// The sections of the page of prices.
pub fn render_tariffs(view: &View) -> anyhow::Result<Markup> {
    let (Some(overview), Some(host_rates)) = (view.try_query(ListNamedTariffs)?, view.try_query(ListHostRates)?) else {
        return Ok(html! {});
    };
    let host_rows = host_rates.iter().take(MAX_LISTED_HOST_COUNT).map(|row| {
        let payout = row.payout_minor_per_kwh.map(|minor| view.format_money(minor.into()));
        render_cells![row.payee, format_start(row.start_time), payout.unwrap_or("as in the tariffs".into())]
    });
    Ok(html! {
        section #tariffs {
            h2 { "Tariffs" }
            p.note { "A tariff gives some chargers or times of day another price. All others have the price above." }
            @for tariff in &overview.tariffs {
                @let parameters = [("name", tariff.name.as_str())];
                h3 { (tariff.name) }
                (render_prices(view, tariff))
                p { "Applies to " (overview.format_usage(&tariff.name, format_time)) "." }
                p {
                    (SET_TARIFF.render_labelled_button(view, "Change", &parameters)) " "
                    (ASSIGN_TARIFF.render_labelled_button(view, "Assign", &parameters)) " "
                    @if tariff.versions.iter().any(|version| version.start_time > view.time) {
                        (WITHDRAW_TARIFF.render_button(view, &parameters))
                    }
                }
            }
            p { (SET_TARIFF.render_labelled_button(view, "Add a tariff", &[])) " " (IMPORT_TARIFFS.render_button(view, &[])) }
        }
        section #host-rates {
            h2 { "Hosts with their own rate" }
            (render_table(["Host", "From", ">Gets per kWh"], host_rows, "All hosts get the payouts above."))
            @if host_rates.len() > MAX_LISTED_HOST_COUNT {
                p.note { "The command " code { "office tariff host-rates" } " lists all " (host_rates.len()) "." }
            }
            p { (SET_HOST_RATE.render_button(view, &[])) " " (IMPORT_HOST_RATES.render_button(view, &[])) }
        }
    })
}

/// The section of a charger's page. It is empty in a cooperative without tariffs.
pub fn render_charger_tariffs(view: &View, charger: &str) -> anyhow::Result<Markup> {
    let overview = view.try_query(ListNamedTariffs)?.unwrap_or_default();
    let assignments = overview.assignments.iter().filter(|row| row.charger.as_deref().is_none_or(|it| it == charger));
    let rows = assignments.map(|row| {
        let scope = match (&row.charger, row.connector) {
            (None, _) => "Default".into(),
            (Some(_), 0) => "This charger".into(),
            (Some(_), connector) => format!("Connector {connector}"),
        };
        let tariff = overview.tariffs.iter().find(|tariff| row.tariff.as_ref() == Some(&tariff.name));
        let time = row.start_time.unwrap_or(view.time);
        let prices = tariff.and_then(|tariff| Some(tariff.format_prices(tariff.find_version(time)?)));
        let name = row.tariff.as_deref().unwrap_or(NO_TARIFF_NAME);
        render_cells![scope, format_start(row.start_time), name, prices.unwrap_or_default()]
    });
    Ok(html! {
        @if !overview.tariffs.is_empty() {
            section #tariff {
                h2 { "Tariff" }
                (render_table(["For", "From", "Tariff", "Members pay"], rows, "It has the base price."))
                p { (ASSIGN_TARIFF.render_button(view, &[("chargers", charger)])) }
            }
        }
    })
}

pub const SET_TARIFF: Operation = Operation {
    path: "/prices/tariff",
    parent_path: "/prices",
    title: "Set a tariff",
    role: Role::Treasurer,
    has_preview: true,
    render_form: render_tariff_form,
    run: set_tariff,
};

fn render_tariff_form(view: &View) -> anyhow::Result<Markup> {
    let (overview, decimal_places) = (view.query(ListNamedTariffs)?, get_decimal_places(view)?);
    let tariff = overview.tariffs.iter().find(|tariff| view.fields.find_raw_text("name") == Some(&tariff.name));
    let version = tariff.and_then(|tariff| tariff.versions.first());
    let render_inputs = |suffix: &str, label: &str, prices: Option<TariffPrices>| {
        let inputs = [
            ("price", "Price", prices.map(|it| it.price_minor_per_kwh)),
            ("payout", "Payout", prices.map(|it| it.payout_minor_per_kwh)),
        ];
        html! {
            @for (name, noun, minor) in inputs {
                @let (name, label) = (format!("{name}{suffix}"), format!("{noun} per kWh{label}"));
                @let default = minor.map(|minor| format_decimal(minor.into(), decimal_places));
                @let input = Input::new(view, &name, &label).with_decimal_keyboard().with_default(default);
                (if suffix.is_empty() { input } else { input.make_optional() })
            }
        }
    };
    let windows = version.map_or(&[][..], |version| &version.windows);
    Ok(html! {
        (Input::new(view, "name", "Name").with_hint("For example fast. Members see it."))
        (render_inputs("", "", version.map(|version| version.standard_prices)))
        @for number in 1..=MIN_WINDOW_INPUT_COUNT.max(windows.len() + 1) {
            @let window = windows.get(number - 1);
            (Input::new(view, &format!("times_{number}"), &format!("Time of day {number}"))
                .make_optional()
                .with_default(window.map(|window| window.format_times()))
                .with_hint("For example 22:00-06:00. A session keeps the price of its start."))
            (render_inputs(&format!("_{number}"), &format!(" at time {number}"), window.map(|window| window.prices)))
        }
        (Input::new(view, "time_zone", "Time zone")
            .make_optional()
            .with_hint("For example Europe/Zurich. Without it, that of the other tariffs or of the office."))
        (render_date_input(view))
        (render_loss_checkbox(view))
    })
}

fn set_tariff(view: &View) -> anyhow::Result<Outcome> {
    let (fields, decimal_places, mut windows) = (&view.fields, get_decimal_places(view)?, Vec::new());
    let parse_prices = |suffix: &str| {
        anyhow::Ok(TariffPrices {
            price_minor_per_kwh: fields.parse_fixed_point(&format!("price{suffix}"), decimal_places)?,
            payout_minor_per_kwh: fields.parse_fixed_point(&format!("payout{suffix}"), decimal_places)?,
        })
    };
    let suffixes = (1..).map(|number| format!("_{number}"));
    for suffix in suffixes.take_while(|suffix| fields.find_raw_text(&format!("times{suffix}")).is_some()) {
        if ["times", "price", "payout"].iter().any(|name| fields.find_text(&format!("{name}{suffix}")).is_some()) {
            windows.push(parse_window(&fields.require_text(&format!("times{suffix}"))?, parse_prices(&suffix)?)?);
        }
    }
    let tariff = view.submit(SetTariff {
        name: fields.require_text("name")?,
        standard_prices: parse_prices("")?,
        windows,
        effective_time: parse_effective_time(view)?,
        time_zone: fields.find_text("time_zone"),
        allows_loss: fields.is_checked("allows_loss"),
    })?;
    create_tariff_outcome(view, &tariff)
}

fn create_tariff_outcome(view: &View, tariff: &NamedTariff) -> anyhow::Result<Outcome> {
    let usage = view.query(ListNamedTariffs)?.format_usage(&tariff.name, format_time);
    let facts = render_facts! { "Tariff" => tariff.name, "Applies to" => usage };
    Ok(Outcome::new("/prices", html! { (facts) (render_prices(view, tariff)) }))
}

pub const WITHDRAW_TARIFF: Operation = Operation {
    path: "/prices/tariff/withdraw",
    parent_path: "/prices",
    title: "Withdraw the scheduled prices",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "The prices in force then stay." }
            (render_hidden_input(view, "name")?)
            (render_loss_checkbox(view))
        })
    },
    run: |view| {
        let (name, allows_loss) = (view.fields.require_text("name")?, view.fields.is_checked("allows_loss"));
        create_tariff_outcome(view, &view.submit(WithdrawTariff { name, allows_loss })?)
    },
};

pub const ASSIGN_TARIFF: Operation = Operation {
    path: "/prices/tariff/assign",
    parent_path: "/prices",
    title: "Assign a tariff",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let overview = view.query(ListNamedTariffs)?;
        let names = overview.tariffs.iter().map(|tariff| tariff.name.as_str()).chain([NO_TARIFF_NAME]);
        Ok(html! {
            (render_select(view, "name", "Tariff", names.map(|name| (name, name))))
            (Input::new(view, "chargers", "Chargers").make_optional().with_hint("Their names, with commas between them."))
            (Input::new(view, "connector", "Connector").make_optional().with_hint("Without it, all connectors."))
            (render_checkbox(view, "is_default", "Instead, make it the tariff of all chargers that have no other"))
            (render_date_input(view))
            (render_loss_checkbox(view))
        })
    },
    run: assign_tariff,
};

fn assign_tariff(view: &View) -> anyhow::Result<Outcome> {
    let (fields, effective_time) = (&view.fields, parse_effective_time(view)?);
    let names = match fields.is_checked("is_default") {
        true => None,
        false => Some(fields.require_text("chargers")?),
    };
    anyhow::ensure!(names == fields.find_text("chargers"), "name either chargers or all chargers, not both");
    let chargers = names.as_ref().map(|names| Vec::from_iter(names.split(',').map(|name| name.trim().to_owned())));
    let connector = fields.parse_optional("connector")?.unwrap_or(0);
    let (name, allows_loss) = (fields.require_text("name")?, fields.is_checked("allows_loss"));
    let tariff = view.submit(AssignTariff { name, chargers, connector, effective_time, allows_loss })?;
    let body = html! {
        (render_facts! {
            "Tariff" => tariff.as_ref().map_or(NO_TARIFF_NAME, |tariff| &tariff.name),
            "Chargers" => names.as_deref().unwrap_or("all that have no other"),
            "Connector" => if connector == 0 { "all".into() } else { connector.to_string() },
            "From" => format_start(effective_time),
        })
        @if let Some(tariff) = &tariff { (render_prices(view, tariff)) }
        p { "Phones carry the change to the chargers. Print their labels again." }
    };
    Ok(Outcome::new("/prices", body))
}

pub const IMPORT_TARIFFS: Operation = Operation {
    path: "/prices/tariff/import",
    parent_path: "/prices",
    title: "Import the chargers' tariffs",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let hint = "With the columns charger_id and tariff, and optionally connector.";
        Ok(html! { (render_file_input(view, "CSV file", hint)) (render_date_input(view)) (render_loss_checkbox(view)) })
    },
    run: |view| {
        let (file, effective_time) = (view.fields.require_file()?, parse_effective_time(view)?);
        let request = ImportTariffs { file, effective_time, allows_loss: view.fields.is_checked("allows_loss") };
        Ok(Outcome::new("/prices", render_import_summary(&view.submit(request)?)))
    },
};

pub const SET_HOST_RATE: Operation = Operation {
    path: "/prices/host",
    parent_path: "/prices",
    title: "Set a host's rate",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            (Input::new(view, "payee", "Host"))
            (Input::new(view, "payout", "Payout per kWh")
                .with_decimal_keyboard()
                .make_optional()
                .with_hint("At all times of day. Without it, the host gets the payouts of the tariffs again."))
            (render_date_input(view))
            (render_loss_checkbox(view))
        })
    },
    run: set_host_rate,
};

fn set_host_rate(view: &View) -> anyhow::Result<Outcome> {
    let (fields, decimal_places) = (&view.fields, get_decimal_places(view)?);
    let (payee, effective_time) = (fields.require_text("payee")?, parse_effective_time(view)?);
    let rate = fields.find_text("payout").map(|_| fields.parse_fixed_point("payout", decimal_places)).transpose()?;
    let allows_loss = fields.is_checked("allows_loss");
    let charger_count =
        view.submit(SetHostRate { payee: payee.clone(), payout_minor_per_kwh: rate, effective_time, allows_loss })?;
    let facts = render_facts! {
        "Host" => format!("{payee}, with {}", format_count(charger_count, "charger")),
        "Gets per kWh" => rate.map_or("as in the tariffs".into(), |minor| view.format_money(minor.into())),
        "From" => format_start(effective_time),
    };
    Ok(Outcome::new("/prices", facts))
}

pub const IMPORT_HOST_RATES: Operation = Operation {
    path: "/prices/host/import",
    parent_path: "/prices",
    title: "Import the hosts' rates",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            (render_file_input(view, "CSV file", "With the columns payee and payout_per_kwh, as 0.35 or none."))
            (render_date_input(view))
            (render_loss_checkbox(view))
        })
    },
    run: |view| {
        let (file, effective_time) = (view.fields.require_file()?, parse_effective_time(view)?);
        let request = ImportHostRates { file, effective_time, allows_loss: view.fields.is_checked("allows_loss") };
        Ok(Outcome::new("/prices", render_import_summary(&view.submit(request)?)))
    },
};
