//! Continues the books for the sessions that a wallet knows of before the office does.

use serde::{Deserialize, Serialize};

use crate::{Lot, Lots, compute_included_vat_minor};

/// What applies to sessions from `start_time` on.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Rate {
    pub start_time: i64,
    /// For energy beyond all credit.
    pub price_minor_per_kwh: u32,
    pub vat_basis_points: Option<u32>,
}

/// A driver's credit according to the books.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct BookedCredit {
    pub lots: Lots,
    pub overdraft: Lots,
    /// By ascending `start_time`. The first also applies to all earlier times.
    pub rates: Vec<Rate>,
}

/// A session whose close the books lack.
#[derive(Debug, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct UnbookedSession {
    pub time: i64,
    /// What was delivered, or else what was paid.
    pub energy_wh: u32,
    /// The rest of the payment. The books hold it from the payment until the close.
    pub returned_wh: u32,
    /// What the payment has taken, if that is booked.
    pub paid_lots: Option<Lots>,
    /// False if it will probably never be final. It then takes no credit from other sessions.
    pub is_expected: bool,
}

#[derive(Debug, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct SessionCost {
    pub amount_minor: i64,
    pub vat_minor: i64,
    pub vat_basis_points: Option<u32>,
    pub price_minor_per_kwh: Option<i64>,
    pub lots: Lots,
}

#[derive(Debug, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Projection {
    /// One for each session.
    pub costs: Vec<SessionCost>,
    /// Several sessions share credit of several prices. The first to be final at the office gets the oldest.
    pub depends_on_order: bool,
    /// The credit that is left.
    pub lots: Lots,
    pub balance_minor: i64,
}

impl BookedCredit {
    fn find_rate(&self, time: i64) -> Rate {
        self.rates.iter().rfind(|rate| rate.start_time <= time).or(self.rates.first()).copied().unwrap_or_default()
    }

    fn book_session(&mut self, session: &UnbookedSession) -> SessionCost {
        let (rate, energy_wh) = (self.find_rate(session.time), session.energy_wh.into());
        let lots = match session.paid_lots.clone() {
            Some(paid) => self.lots.close_session(paid, energy_wh),
            None => self.lots.spend_energy(energy_wh, &mut self.overdraft, rate.price_minor_per_kwh).0,
        };
        let (amount_minor, vat_basis_points) = (lots.sum_value_minor(), rate.vat_basis_points);
        let vat_minor = compute_included_vat_minor(amount_minor, vat_basis_points.unwrap_or(0));
        SessionCost { amount_minor, vat_minor, vat_basis_points, price_minor_per_kwh: lots.compute_price(), lots }
    }

    /// Returns what the books will show once `sessions`, which are sorted by time, are final. `balance_wh` is the
    /// wallet's at `time`; it also reflects sessions of which the wallet has no receipt.
    pub fn project_sessions(mut self, sessions: &[UnbookedSession], balance_wh: i64, time: i64) -> Projection {
        // The books take late closes before new sessions.
        let mut ordered = Vec::from_iter(sessions.iter().enumerate());
        ordered.sort_by_key(|(_, session)| session.paid_lots.is_none());
        let (mut costs, mut spent) = (Vec::new(), Lots::default());
        for (index, session) in ordered {
            let cost =
                if session.is_expected { self.book_session(session) } else { self.clone().book_session(session) };
            spent.append(cost.lots.0.iter().copied().filter(|_| session.is_expected));
            costs.push((index, cost));
        }
        costs.sort_by_key(|&(index, _)| index);
        let returned_wh = sessions.iter().filter(|it| it.is_expected).map(|it| i64::from(it.returned_wh)).sum();
        let mut held = self.lots.clone().take_oldest(returned_wh);
        let price = self.find_rate(time).price_minor_per_kwh;
        let Self { mut lots, mut overdraft, .. } = self;
        let unknown_wh = lots.sum_energy_wh() - overdraft.sum_energy_wh() - balance_wh;
        if unknown_wh >= 0 {
            spent.append(lots.spend_energy(unknown_wh, &mut overdraft, price).0.0);
        } else {
            let returned = spent.clone().take_newest(-unknown_wh);
            lots.append([Lot::from_price(-unknown_wh - returned.sum_energy_wh(), price)]);
            lots.prepend(returned);
        }
        lots.repay_overdraft(&mut overdraft);
        held.append(spent.0);
        let session_count = sessions.iter().filter(|session| session.is_expected).count() + usize::from(unknown_wh > 0);
        Projection {
            costs: costs.into_iter().map(|(_, cost)| cost).collect(),
            depends_on_order: session_count > 1 && !held.has_one_price(),
            balance_minor: lots.sum_value_minor() - overdraft.sum_value_minor(),
            lots,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 10 kWh at 0.40 and 10 kWh at 0.60. A kWh now costs 0.80.
    fn project_sessions(sessions: &[UnbookedSession], balance_wh: i64) -> (Vec<i64>, i64, bool) {
        let credit = BookedCredit {
            lots: Lots(vec![Lot::from_price(10_000, 40), Lot::from_price(10_000, 60)]),
            overdraft: Lots::default(),
            rates: vec![Rate { start_time: 0, price_minor_per_kwh: 80, vat_basis_points: None }],
        };
        let Projection { costs, balance_minor, depends_on_order, .. } =
            credit.project_sessions(sessions, balance_wh, 0);
        (costs.iter().map(|cost| cost.amount_minor).collect(), balance_minor, depends_on_order)
    }

    fn build_session(energy_wh: u32) -> UnbookedSession {
        UnbookedSession { time: 0, energy_wh, returned_wh: 0, paid_lots: None, is_expected: true }
    }

    #[test]
    fn sessions_spend_the_oldest_credit_and_then_overdraw() {
        assert_eq!(project_sessions(&[build_session(15_000)], 5_000), (vec![700], 300, false));
        assert_eq!(project_sessions(&[15_000, 7_000].map(build_session), -2_000), (vec![700, 460], -160, true));
    }

    #[test]
    fn late_close_returns_credit_before_an_earlier_session_is_booked() {
        let closed =
            UnbookedSession { paid_lots: Some(Lots(vec![Lot::from_price(5_000, 20)])), ..build_session(3_000) };
        assert_eq!(project_sessions(&[build_session(3_000), closed], 19_000), (vec![80, 60], 960, true));
    }

    #[test]
    fn cost_is_an_estimate_if_a_payment_may_have_held_the_cheaper_credit() {
        let build_sessions =
            |returned_wh| [1_000; 2].map(|energy_wh| UnbookedSession { returned_wh, ..build_session(energy_wh) });
        assert_eq!(project_sessions(&build_sessions(4_000), 18_000), (vec![40, 40], 920, false));
        assert_eq!(project_sessions(&build_sessions(9_000), 18_000), (vec![40, 40], 920, true));
    }

    #[test]
    fn session_that_will_never_be_final_takes_no_credit() {
        let void = UnbookedSession { is_expected: false, ..build_session(10_000) };
        assert_eq!(project_sessions(&[void, build_session(1_000)], 19_000), (vec![400, 40], 960, false));
    }

    #[test]
    fn value_follows_the_wallets_balance_where_receipts_do_not_explain_it() {
        assert_eq!(project_sessions(&[], 8_000).1, 480);
        assert_eq!(project_sessions(&[build_session(15_000)], 20_000).1, 1_000);
    }
}
