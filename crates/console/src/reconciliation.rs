//! One period's reconciliation and payouts.

use cowbridge_treasury::{Payout, Result, Treasury};
use maud::{Markup, html};

use crate::layout::{Page, format_kwh, format_time, render_cells, render_table};
use crate::server::Parameters;

pub fn render_books(treasury: &Treasury, parameters: &Parameters) -> Result<Page> {
    let books = treasury.reconcile(parameters.period, jiff::Timestamp::now().as_second())?;
    let terms = books.opening.list_terms().into_iter().zip(books.closing.list_terms());
    let terms = terms.map(|((name, opening_wh), (_, closing_wh))| {
        render_cells![name, format_kwh(opening_wh), format_kwh(closing_wh - opening_wh), format_kwh(closing_wh)]
    });
    let state = books.close_time.map_or("open".into(), |time| format!("closed {}", format_time(time)));
    let body = html! {
        nav { @for period in 1..=treasury.resolve_period(None)? {
            a href={ "/books?period=" (period) } aria-current=[(period == books.period).then_some("page")] {
                "Period " (period)
            }
        } }
        section {
            h2 { "Period " (books.period) ", " (state) }
            (render_table(["", ">Opening", ">Change", ">Closing"], terms))
            @if books.is_balanced {
                p { "Granted equals spent, in escrow, in transit and written off, for every driver." }
            } @else {
                p.alert {
                    "The books do not balance: " (books.closing.unbalanced_driver_count) " drivers differ, and "
                    "chargers sold " (format_kwh(books.sold_wh)) "."
                }
            }
            @if let Some(currency) = &books.currency {
                p {
                    "Payments received: " (currency.format_amount(books.received_minor)) ". Made good: "
                    (format_kwh(books.made_good_wh)) "."
                }
            }
        }
        section {
            h2 { "Payouts" }
            @if books.currency.is_some() {
                (render_payouts(treasury, books.period)?)
            } @else {
                p.note { "No price is set." }
            }
        }
    };
    Ok(Page { title: "Books".into(), body })
}

fn render_payouts(treasury: &Treasury, period: u32) -> Result<Markup> {
    let (currency, payouts) = treasury.list_payouts(Some(period))?;
    let describe_payout = |payout: Payout| {
        let [correction, payable, withheld] = [payout.correction_minor, payout.payable_minor, payout.withheld_minor]
            .map(|minor| currency.format_amount(minor));
        let (payee, sold) = (payout.payee.unwrap_or_default(), format_kwh(payout.sold_wh));
        render_cells![payout.charger, payee, payout.session_count, sold, correction, payable, withheld]
    };
    let columns = ["Charger", "Payee", ">Sessions", ">Sold", ">Corrections", ">Payable", ">Withheld"];
    Ok(render_table(columns, payouts.into_iter().map(describe_payout)))
}
