//! The first page.

use std::cmp::Reverse;

use cowbridge_treasury::{ChargerRow, Result, Standing, Treasury};
use maud::html;

use crate::layout::{Page, format_age, format_kwh, render_cells, render_table};
use crate::plots::{render_lag_chart, render_map};
use crate::server::Parameters;

const LAG_DAY_COUNT: u32 = 60;
const MAX_VOTER_COUNT: usize = 6;

pub fn render_overview(treasury: &Treasury, _: &Parameters) -> Result<Page> {
    let (chargers, books) = (treasury.list_chargers()?, treasury.reconcile(None, jiff::Timestamp::now().as_second())?);
    let now = treasury.get_status()?.refresh_time.unwrap_or(0);
    let waiting_count: u64 = chargers.iter().map(|charger| u64::from(charger.count_waiting_entries())).sum();
    let convicted_count = chargers.iter().filter(|charger| charger.standing == Standing::Convicted).count();
    let mut voters = Vec::from_iter(chargers.iter().filter(|charger| charger.unaccepted_count > Some(0)));
    voters.sort_by_key(|voter| Reverse(voter.unaccepted_count));
    let describe_voter = |voter: &&ChargerRow| {
        let unaccepted_count = voter.unaccepted_count.unwrap_or(0);
        render_cells![voter.name, voter.valley, format_age(voter.statement_time, now), unaccepted_count]
    };
    let body = html! {
        .tiles {
            a href="/books" { b { (format_kwh(books.sold_wh)) } "sold in period " (books.period) }
            a.alert[!books.is_balanced] href="/books" {
                b { @if books.is_balanced { "Balanced" } @else { "Not balanced" } } "granted against spent and held"
            }
            a href="/chargers" { b { (waiting_count) } "entries waiting for finality" }
            a.alert[convicted_count > 0] href="/proofs" {
                b { (convicted_count) " of " (chargers.len()) } "chargers convicted"
            }
        }
        .columns {
            section {
                h2 { "Age of each charger's news" }
                (render_map(&chargers, now))
                p.note { "A charger without news may be idle, or selling behind a closed road." }
            }
            div {
                section {
                    h2 { "Time from payment to finality at the office" }
                    (render_lag_chart(&treasury.list_lags(LAG_DAY_COUNT)?))
                }
                section #voters {
                    h2 { "Chargers that hold up finality" }
                    (render_table(
                        ["Charger", "Valley", "Last statement", ">Entries not accepted"],
                        voters.iter().take(MAX_VOTER_COUNT).map(describe_voter),
                    ))
                }
            }
        }
    };
    Ok(Page { title: "Overview".into(), body })
}
