//! The map, and how fast entries become final.

use std::cmp::Reverse;

use cowbridge_office_service::lookup::{ListChargers, ListLags};
use cowbridge_treasury::ChargerRow;
use maud::html;

use super::plots::{render_lag_chart, render_map};
use crate::format::{format_age, format_number};
use crate::layout::Page;
use crate::view::View;
use crate::widgets::{render_cells, render_charger_link, render_table};

const LAG_DAY_COUNT: u32 = 60;
const MAX_VOTER_COUNT: usize = 6;

pub fn render_network(view: &View) -> anyhow::Result<Page> {
    let chargers = view.query(ListChargers)?;
    let mut voters = Vec::from_iter(chargers.iter().filter(|charger| charger.unaccepted_count > Some(0)));
    voters.sort_by_key(|voter| Reverse(voter.unaccepted_count));
    let describe_voter = |voter: &ChargerRow| {
        let (age, count) =
            (format_age(voter.statement_time, view.time), format_number(voter.unaccepted_count.unwrap_or(0)));
        render_cells![render_charger_link(&voter.name), voter.valley, age, count]
    };
    let voter_columns = ["Charger", "Valley", "Last vote", ">Entries not accepted"];
    let body = html! {
        .columns {
            section { h2 { "Age of each charger's last update" } (render_map(&chargers, view.time)) }
            div {
                section {
                    h2 { "Time from payment to finality at the office" }
                    (render_lag_chart(&view.query(ListLags { day_count: LAG_DAY_COUNT })?))
                }
                section #voters {
                    h2 { "Validators that hold up finality" }
                    (render_table(voter_columns, voters.into_iter().take(MAX_VOTER_COUNT).map(describe_voter), "None."))
                }
            }
        }
    };
    Ok(Page::new("Map and finality", body))
}
