//! The price, the payout rate and the VAT rate.

use cowbridge_office_service::lookup::ListTariffs;
use cowbridge_office_service::prices::{SetPrice, WithdrawPrice};
use cowbridge_treasury::{Currency, Role, Tariff, TariffState, format_decimal};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use maud::{Markup, html};

use super::{Operation, Outcome};
use crate::format::{format_money, format_time, format_vat_rate};
use crate::forms::{Input, render_checkbox, render_hidden_input};
use crate::view::View;
use crate::widgets::{render_cells, render_facts, render_table};

pub const SET_PRICE: Operation = Operation {
    path: "/prices/set",
    parent_path: "/prices",
    title: "Set the price",
    role: Role::Treasurer,
    has_preview: true,
    render_form: render_price_form,
    run: set_price,
};

pub(super) fn find_current_tariff(view: &View) -> anyhow::Result<Option<Tariff>> {
    Ok(view.query(ListTariffs)?.into_iter().find(|row| row.state == TariffState::InForce).map(|row| row.tariff))
}

fn render_price_form(view: &View) -> anyhow::Result<Markup> {
    let tariff = find_current_tariff(view)?;
    let format_rate =
        |minor: Option<u32>| Some(format_decimal(minor?.into(), view.office.currency.as_ref()?.decimal_places));
    let (price, payout) = (
        format_rate(tariff.map(|tariff| tariff.price_minor_per_kwh)),
        format_rate(tariff.map(|tariff| tariff.payout_minor_per_kwh)),
    );
    let vat_input = Input::new(view, "vat", "VAT in percent").with_decimal_keyboard();
    Ok(html! {
        @if view.office.currency.is_none() {
            (Input::new(view, "currency", "Currency").with_hint("For example CHF. It cannot be changed later."))
            (Input::new(view, "decimal_places", "Its decimal places").with_default(Some(2)))
        }
        (Input::new(view, "price", "Price per kWh")
            .with_decimal_keyboard()
            .with_default(price)
            .with_hint("What members pay, with VAT."))
        (Input::new(view, "payout", "Payout per kWh")
            .with_decimal_keyboard()
            .with_default(payout)
            .with_hint("What a charger's host gets."))
        @match tariff {
            Some(tariff) => {
                @let hint = format!("Without it, the rate does not change. Now: {}.", format_vat_rate(&tariff));
                (vat_input.make_optional().with_hint(&hint))
            }
            None => (vat_input),
        }
        (Input::new(view, "effective_date", "First day")
            .with_type("date")
            .make_optional()
            .with_hint("Without it, the price applies at once."))
        (render_loss_checkbox(view))
    })
}

fn set_price(view: &View) -> anyhow::Result<Outcome> {
    let fields = &view.fields;
    let currency = match view.office.currency.clone() {
        Some(currency) => currency,
        None => Currency {
            code: fields.require_text("currency")?.to_uppercase(),
            decimal_places: fields.parse_value("decimal_places")?,
        },
    };
    let start =
        fields.parse_optional::<Date>("effective_date")?.map(|date| date.to_zoned(TimeZone::system())).transpose()?;
    let effective_time = start.map(|start| start.timestamp().as_second());
    let change = view.submit(SetPrice {
        price_minor_per_kwh: fields.parse_fixed_point("price", currency.decimal_places)?,
        payout_minor_per_kwh: fields.parse_fixed_point("payout", currency.decimal_places)?,
        vat_basis_points: fields.find_text("vat").map(|_| fields.parse_fixed_point("vat", 2)).transpose()?,
        effective_time,
        allows_loss: fields.is_checked("allows_loss"),
        currency: currency.clone(),
    })?;
    let tariffs =
        change.previous.map(|tariff| ("Before".into(), tariff)).into_iter().chain([("New".into(), change.tariff)]);
    let next =
        change.next.map(|tariff| (format!("Still scheduled from {}", format_time(tariff.effective_time)), tariff));
    let body = html! {
        @for warning in change.list_warnings(&currency) { p.alert { (warning) } }
        (render_facts! { "From" => effective_time.map_or("at once".into(), format_time) })
        (render_tariffs(tariffs.chain(next), Some(&currency)))
        p { "Payments and sales that are already booked keep their price, and so does credit that members have bought." }
    };
    Ok(Outcome::new("/prices", body))
}

pub(super) fn render_loss_checkbox(view: &View) -> Markup {
    render_checkbox(view, "allows_loss", "Allow a payout above the price")
}

/// Each tariff has a label.
fn render_tariffs(tariffs: impl IntoIterator<Item = (String, Tariff)>, currency: Option<&Currency>) -> Markup {
    let rows = tariffs.into_iter().map(|(label, tariff)| {
        let [price, payout] =
            [tariff.price_minor_per_kwh, tariff.payout_minor_per_kwh].map(|minor| format_money(minor.into(), currency));
        render_cells![label, price, payout, format_vat_rate(&tariff)]
    });
    render_table(["", ">Members pay per kWh", ">Hosts get per kWh", ">VAT"], rows, "")
}

pub const WITHDRAW_PRICE: Operation = Operation {
    path: "/prices/withdraw",
    parent_path: "/prices",
    title: "Withdraw the price",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "The price before it then stays in force." }
            (render_hidden_input(view, "id")?)
            (render_loss_checkbox(view))
        })
    },
    run: |view| {
        let (id, allows_loss) = (view.fields.parse_value("id")?, view.fields.is_checked("allows_loss"));
        let tariff = view.submit(WithdrawPrice { id, allows_loss })?;
        let mut rows = view.query(ListTariffs)?.into_iter();
        let previous =
            rows.rfind(|row| row.state != TariffState::Cancelled && row.tariff.effective_time < tariff.effective_time);
        let withdrawn = (format!("Withdrawn, from {}", format_time(tariff.effective_time)), tariff);
        let tariffs = [withdrawn].into_iter().chain(previous.map(|row| ("Applies instead".into(), row.tariff)));
        Ok(Outcome::new("/prices", render_tariffs(tariffs, view.office.currency.as_ref())))
    },
};
