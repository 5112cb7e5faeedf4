//! The list of chargers, and the proofs against them.

use cowbridge_treasury::{ChargerRow, Result, Standing, StrandedRow, Treasury};
use maud::html;

use crate::layout::{Page, format_age, format_kwh, format_time, render_cells, render_member_link, render_table};
use crate::server::Parameters;

fn format_standing(charger: &ChargerRow) -> String {
    match (charger.standing, charger.retirement_time) {
        (Standing::Convicted, _) => "convicted".into(),
        (Standing::Retired, _) => "retired".into(),
        (Standing::Good, Some(time)) => format!("retires after {}", format_time(time)),
        (Standing::Good, None) => "good".into(),
    }
}

pub fn render_chargers(treasury: &Treasury, _: &Parameters) -> Result<Page> {
    let (mut chargers, now) = (treasury.list_chargers()?, treasury.get_status()?.refresh_time.unwrap_or(0));
    chargers.sort_by_key(|charger| charger.news_time);
    let describe_charger = |charger: &ChargerRow| {
        let (standing, age) = (format_standing(charger), format_age(charger.news_time, now));
        render_cells![
            charger.name,
            charger.valley,
            standing,
            age,
            charger.final_length,
            charger.count_waiting_entries()
        ]
    };
    let columns = ["Charger", "Valley", "Standing", "Last news", ">Final entries", ">Waiting entries"];
    Ok(Page { title: "Chargers".into(), body: render_table(columns, chargers.iter().map(describe_charger)) })
}

pub fn render_proofs(treasury: &Treasury, _: &Parameters) -> Result<Page> {
    let (chargers, stranded) = (treasury.list_chargers()?, treasury.list_stranded_credit()?);
    let describe_credit = |credit: &StrandedRow| {
        let key = credit.member_id.clone().unwrap_or_else(|| format!("#{}", credit.driver));
        let [waiting, in_doubt, unclosed] = [credit.waiting_wh, credit.in_doubt_wh, credit.unclosed_wh].map(format_kwh);
        render_cells![render_member_link(&key), waiting, in_doubt, unclosed]
    };
    let body = html! {
        p {
            "A proof consists of a charger's own signatures, so none can exist against an honest one. Other "
            "chargers stop voting for its entries, its payout is withheld, and drivers get their credit there back as "
            "replacement grants."
        }
        @if chargers.iter().all(|charger| charger.standing == Standing::Good) {
            p.note { "No charger is convicted or retired." }
        }
        @for charger in chargers.iter().filter(|charger| charger.standing != Standing::Good) {
            @let credits = Vec::from_iter(stranded.iter().filter(|credit| credit.charger == charger.name));
            section {
                h2 { (charger.name) " in " (charger.valley) ": " (format_standing(charger)) }
                p { (charger.proof.as_deref().unwrap_or("The office retired it. There is no proof against it.")) }
                details {
                    summary { "Drivers with credit that is not replaced: " (credits.len()) }
                    (render_table(
                        ["Member", ">Waiting", ">In doubt", ">Paid without a close"],
                        credits.into_iter().map(describe_credit),
                    ))
                }
            }
        }
    };
    Ok(Page { title: "Proofs".into(), body })
}
