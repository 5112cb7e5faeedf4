//! What the treasury states about closed periods. The audit trusts none of it, and it names no driver.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, SaleTerms, Signed};
use serde::{Deserialize, Serialize};

use crate::{BaseRate, Figures, MerklePath, PeriodClose, Share};

#[derive(Deserialize, Serialize)]
pub struct Books {
    /// `None` if the logs that follow have the shares of all hosts.
    pub payee: Option<String>,
    pub currency_code: String,
    pub decimal_places: u32,
    pub base_rates: Vec<BaseRate>,
    pub periods: Vec<ClosedPeriod>,
}

#[derive(Deserialize, Serialize)]
pub struct ClosedPeriod {
    pub period: u32,
    pub close_time: i64,
    /// `None` if release 0.4.0 or an earlier one has closed it.
    pub close: Option<Signed<PeriodClose>>,
    /// Release 0.1.0 paid for an advance when it was repaid, so the sessions of its periods do not give their totals.
    pub has_release_1_totals: bool,
}

#[derive(Deserialize, Serialize)]
pub struct LogBooks {
    pub charger: ChargerId,
    /// In ascending order of period.
    pub shares: Vec<BookedShare>,
    pub sessions: Vec<BookedSession>,
    /// By sequence number. A host's file has them in a frame of their own.
    #[serde(skip)]
    pub stated_rates: BTreeMap<u32, StatedRate>,
}

/// The own rate of a sale's host, where the public records cannot give it: they select sales by date, and a host's
/// tenure consists of entries.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct StatedRate {
    pub payout_minor_per_kwh: Option<u32>,
    /// Whether the sale is booked at another rate, which the office has found after the close.
    pub is_corrected: bool,
}

impl LogBooks {
    pub fn new(charger: ChargerId) -> Self {
        Self { charger, shares: Vec::new(), sessions: Vec::new(), stated_rates: BTreeMap::new() }
    }

    pub fn list_signed_lengths(&self) -> impl Iterator<Item = u32> {
        self.shares.iter().filter_map(|share| Some(share.signed.as_ref()?.0.length))
    }
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub struct BookedShare {
    pub period: u32,
    /// The share's payee, or else the host that was imported after the close.
    pub recipient: Option<String>,
    pub host_count: u32,
    pub signed: Option<(Share, MerklePath)>,
    pub figures: Figures,
    /// The line of the host's statement.
    pub statement_figures: Option<Figures>,
    /// On a statement's first line: its total less the sum of its lines.
    pub statement_excess_minor: i64,
    /// The payable that the close has created.
    pub payable_minor: Option<i64>,
    /// Withheld by a conviction after the close.
    pub later_withheld_minor: i64,
    /// The energy and the payout of the advances that release 0.1.0 left unpaid.
    pub carried_wh: i64,
    pub carried_thousandths: i64,
}

#[derive(Deserialize, Serialize)]
pub struct BookedSession {
    pub sequence: u32,
    pub start_time: i64,
    pub paid_wh: u32,
    pub base_rate_id: u32,
    pub terms: SaleTerms,
    /// An index into [`LogBooks::shares`]. `None` if none of them has the payment.
    pub share_index: Option<usize>,
    /// `None` unless a closed period has booked it.
    pub close: Option<BookedClose>,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct BookedClose {
    pub returned_wh: u32,
    pub share_index: Option<usize>,
}
