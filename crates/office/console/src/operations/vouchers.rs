//! Issuing, printing, settling and blocking vouchers.

use anyhow::Context;
use cowbridge_messages::Translator;
use cowbridge_office_service::languages::ListLanguages;
use cowbridge_office_service::vouchers::{DecideVouchers, IssueVouchers, PrintVouchers, SettleVouchers};
use cowbridge_treasury::{Role, VoucherDecision, VoucherRow, format_serial};
use maud::{Markup, html};

use super::languages::render_language_select;
use super::{Operation, Outcome};
use crate::format::{format_count, format_kwh};
use crate::forms::{Input, render_hidden_input, render_select};
use crate::view::View;
use crate::voucher_sheet::{format_voucher_csv, render_voucher_sheet};
use crate::widgets::{format_url, render_cells, render_facts, render_member_link, render_table};

pub fn format_batch_url(batch: &str) -> String {
    format_url("/vouchers/batch", &[("batch", batch)])
}

pub fn render_vouchers(rows: &[VoucherRow]) -> Markup {
    let describe_voucher = |row: &VoucherRow| {
        let redeemer = html! { @if let Some(key) = &row.redeemer { (render_member_link(key, None)) } };
        render_cells![format_serial(&row.batch, row.number), row.state.get_name(), row.charger, redeemer]
    };
    render_table(["Voucher", "State", "Charger", "Redeemed by"], rows.iter().map(describe_voucher), "")
}

fn parse_money<T: TryFrom<i128>>(view: &View, name: &str) -> anyhow::Result<T> {
    view.fields.parse_fixed_point(name, view.office.currency.as_ref().context("set a price first")?.decimal_places)
}

pub const ISSUE_VOUCHERS: Operation = Operation {
    path: "/vouchers/issue",
    parent_path: "/vouchers",
    title: "Issue vouchers",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "Each voucher is credit at one charger, at today's price. Nothing is booked until it is sold." }
            (Input::new(view, "charger", "Charger"))
            (Input::new(view, "seller", "Seller").with_hint("The shop or inn that sells them."))
            (Input::new(view, "count", "Number of vouchers").with_default(Some(20)))
            (Input::new(view, "value", "Value of each").with_decimal_keyboard())
            (Input::new(view, "commission", "Seller's commission in percent").with_decimal_keyboard().with_default(Some(0)))
        })
    },
    run: |view| {
        let (voucher_count, value_minor) = (view.fields.parse_value("count")?, parse_money(view, "value")?);
        let (charger, seller) = (view.fields.require_text("charger")?, view.fields.require_text("seller")?);
        let commission_basis_points = view.fields.parse_fixed_point("commission", 2)?;
        let request = IssueVouchers {
            charger: charger.clone(),
            seller: seller.clone(),
            voucher_count,
            value_minor,
            commission_basis_points,
        };
        let issued = view.submit(request)?;
        let body = html! {
            (render_facts! {
                "Batch" => issued.batch.as_deref().unwrap_or_default(),
                "Charger" => charger,
                "Seller" => seller,
                "Vouchers" => voucher_count,
                "Value of each" => view.format_money(value_minor.into()),
                "Credit of each" => format_kwh(issued.amount_wh),
                "Commission on each" => view.format_money(issued.commission_minor.into()),
            })
            @if let Some(batch) = &issued.batch { p { (PRINT_VOUCHERS.render_button(view, &[("batch", batch)])) } }
        };
        Ok(Outcome::new(issued.batch.as_deref().map_or("/vouchers".into(), format_batch_url), body))
    },
};

fn render_selection(view: &View, text: &str, default_hint: &str) -> anyhow::Result<Markup> {
    let hint = format!("Such as 1-20, 25. {default_hint}");
    Ok(html! {
        p { "Batch " b { (view.fields.require_text("batch")?) } ". " (text) }
        (render_hidden_input(view, "batch")?)
        (Input::new(view, "numbers", "Numbers").with_hint(&hint).make_optional())
    })
}

pub const PRINT_VOUCHERS: Operation = Operation {
    path: "/vouchers/print",
    parent_path: "/vouchers",
    title: "Print vouchers",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| {
        let text = "Every print has the same codes, and each code works once. Never sell two prints of one voucher.";
        Ok(html! {
            (render_selection(view, text, "Leave it empty for all unsold ones.")?)
            (render_select(view, "format", "Format", [("html", "Sheet to print"), ("csv", "CSV file")]))
            (render_language_select(view, "language", "Language", ("", "The cooperative's default"))?)
            (render_language_select(view, "second_language", "Second language", ("", "None"))?)
        })
    },
    run: |view| {
        let sheet = view.submit(PrintVouchers {
            batch: view.fields.require_text("batch")?,
            numbers: view.fields.find_text("numbers"),
        })?;
        let (extension, contents) = match view.fields.find_raw_text("format") {
            Some("csv") => ("csv", format_voucher_csv(&sheet)?),
            _ => ("html", render_voucher_sheet(&sheet, &build_sheet_translators(view)?)?),
        };
        let count = format_count(sheet.vouchers.len(), "voucher");
        let body =
            html! { p { "The file has " (count) ". It is worth as much as they are, so delete it after printing." } };
        let file_name = format!("vouchers-{}.{extension}", sheet.batch);
        Ok(Outcome::new(format_batch_url(&sheet.batch), body).with_download(file_name, contents))
    },
};

fn build_sheet_translators(view: &View) -> anyhow::Result<Vec<Translator>> {
    let default = view.query(ListLanguages(vec![None]))?.remove(0);
    let mut languages = vec![view.fields.find_text("language").unwrap_or(default)];
    languages.extend(view.fields.find_text("second_language"));
    view.console.service.get_directory().read_catalog()?.build_translators(&languages)
}

fn decide_vouchers(view: &View, decision: VoucherDecision) -> anyhow::Result<Outcome> {
    let (batch, numbers) = (view.fields.require_text("batch")?, view.fields.find_text("numbers"));
    let rows = view.submit(DecideVouchers { batch: batch.clone(), numbers, decision })?;
    let value = view.format_money(rows.iter().map(|row| row.value_minor).sum());
    let body = html! { (render_facts! { "Vouchers" => rows.len(), "Their value" => value }) (render_vouchers(&rows)) };
    Ok(Outcome::new(format_batch_url(&batch), body))
}

pub const SELL_VOUCHERS: Operation = Operation {
    path: "/vouchers/sell",
    parent_path: "/vouchers",
    title: "Record as sold",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| {
        render_selection(
            view,
            "The seller then owes their value, less the commission.",
            "Leave it empty for all unsold ones.",
        )
    },
    run: |view| decide_vouchers(view, VoucherDecision::Sell),
};

pub const UNSELL_VOUCHERS: Operation = Operation {
    path: "/vouchers/unsell",
    parent_path: "/vouchers",
    title: "Record as unsold",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        render_selection(view, "This corrects a sale that was recorded in error.", "Leave it empty for all sold ones.")
    },
    run: |view| decide_vouchers(view, VoucherDecision::Unsell),
};

pub const BLOCK_VOUCHERS: Operation = Operation {
    path: "/vouchers/block",
    parent_path: "/vouchers",
    title: "Block vouchers",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| {
        let text =
            "They work until a phone brings the block to their charger, and never after that. This cannot be undone.";
        render_selection(view, text, "Leave it empty for all that are not recorded as sold.")
    },
    run: |view| decide_vouchers(view, VoucherDecision::Block),
};

pub const WRITE_OFF_VOUCHERS: Operation = Operation {
    path: "/vouchers/write-off",
    parent_path: "/vouchers",
    title: "Write off vouchers",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let text = "The cooperative bears these redeemed vouchers, and the seller owes nothing for them.";
        render_selection(view, text, "Leave it empty for all that are in doubt.")
    },
    run: |view| decide_vouchers(view, VoucherDecision::WriteOff),
};

pub const REFUND_VOUCHERS: Operation = Operation {
    path: "/vouchers/refund",
    parent_path: "/vouchers",
    title: "Refund vouchers",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let text = "The buyer gets the value in cash. Block the voucher first, and take the paper back.";
        render_selection(view, text, "Leave it empty for all that are sold and blocked.")
    },
    run: |view| decide_vouchers(view, VoucherDecision::Refund),
};

pub const SETTLE_VOUCHERS: Operation = Operation {
    path: "/vouchers/settle",
    parent_path: "/vouchers",
    title: "Record a seller's payment",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            (Input::new(view, "seller", "Seller"))
            (Input::new(view, "amount", "Amount").with_decimal_keyboard().with_hint("It is negative if the seller gets money back."))
            (Input::new(view, "reference", "Reference").with_hint("Such as the number of the cash receipt. It is booked once."))
        })
    },
    run: |view| {
        let (seller, reference) = (view.fields.require_text("seller")?, view.fields.require_text("reference")?);
        let amount_minor = parse_money(view, "amount")?;
        let row = view.submit(SettleVouchers { seller, amount_minor, reference })?;
        let body = render_facts! {
            "Seller" => row.seller,
            "Paid" => view.format_money(amount_minor.into()),
            "Still owed" => view.format_money(row.owed_minor),
        };
        Ok(Outcome::new("/vouchers", body))
    },
};
