//! The batches of vouchers, and their sellers.

use cowbridge_office_service::vouchers::{ListVoucherBatches, ListVoucherSellers, ListVouchers};
use cowbridge_treasury::{BatchRow, Paged, SellerRow};
use maud::html;

use crate::format::format_date;
use crate::layout::Page;
use crate::operations::vouchers::{
    BLOCK_VOUCHERS, ISSUE_VOUCHERS, PRINT_VOUCHERS, REFUND_VOUCHERS, SELL_VOUCHERS, SETTLE_VOUCHERS, UNSELL_VOUCHERS,
    WRITE_OFF_VOUCHERS, format_batch_url, render_vouchers,
};
use crate::view::View;
use crate::widgets::{Severity, render_badge, render_cells, render_charger_link, render_pager, render_table};

pub fn render_batches(view: &View) -> anyhow::Result<Page> {
    let page = Paged::select(view.query(ListVoucherBatches)?, view.fields.get_page_index()?);
    let describe_batch = |row: &BatchRow| {
        let name = html! {
            a href=(format_batch_url(&row.batch)) { (row.batch) } " "
            @if row.in_doubt_count > 0 { (render_badge(Severity::Error, &format!("{} in doubt", row.in_doubt_count))) }
            @if row.stranded_count > 0 { (render_badge(Severity::Warning, &format!("{} stranded", row.stranded_count))) }
        };
        let (date, charger, value) =
            (format_date(row.issue_time), render_charger_link(&row.charger), view.format_money(row.value_minor));
        render_cells![
            name,
            date,
            row.seller,
            charger,
            value,
            row.unsold_count,
            row.sold_count,
            row.redeemed_count,
            row.blocked_count
        ]
    };
    let describe_seller = |row: SellerRow| {
        let [unsold, sold, commission, settled, owed] =
            [row.unsold_minor, row.sold_minor, row.commission_minor, row.settled_minor, row.owed_minor]
                .map(|amount_minor| view.format_money(amount_minor));
        let button = SETTLE_VOUCHERS.render_labelled_button(view, "Record a payment", &[("seller", &row.seller)]);
        render_cells![row.seller, unsold, sold, commission, settled, owed, button]
    };
    let batch_columns = ["Batch", "Issued", "Seller", "Charger", ">Value", ">Unsold", ">Sold", ">Redeemed", ">Blocked"];
    let seller_columns = ["Seller", ">In stock", ">Sold", ">Commission", ">Paid", ">Owed", ">"];
    let sellers = view.query(ListVoucherSellers)?.into_iter().map(describe_seller);
    let body = html! {
        section #batches {
            h2 { "Batches" }
            (render_table(batch_columns, page.rows.iter().map(describe_batch), "No voucher has been issued."))
            (render_pager(view, page.has_more)?)
        }
        section #sellers { h2 { "Sellers" } (render_table(seller_columns, sellers, "There is no seller yet.")) }
    };
    Ok(Page::new("Vouchers", body).with_actions(ISSUE_VOUCHERS.render_button(view, &[])))
}

pub fn render_batch(view: &View) -> anyhow::Result<Page> {
    let rows = view.query(ListVouchers { batch: view.fields.require_text("batch")? })?;
    let batch = rows.first().map_or("", |row| &row.batch);
    let operations =
        [PRINT_VOUCHERS, SELL_VOUCHERS, UNSELL_VOUCHERS, BLOCK_VOUCHERS, WRITE_OFF_VOUCHERS, REFUND_VOUCHERS];
    let actions = html! { @for operation in operations { (operation.render_button(view, &[("batch", batch)])) } };
    let page = Page::new(format!("Batch {batch}"), html! { section { (render_vouchers(&rows)) } });
    Ok(page.with_actions(actions).with_parent("/vouchers"))
}
