//! The checklist of decisions that a restore may have lost without a trace. Only the treasurer can know of them.

use serde::{Deserialize, Serialize};
use strum::{EnumString, IntoStaticStr, VariantArray, VariantNames};

use crate::{RestoreHold, RestorePhase, Result, Treasury, TreasuryError};

/// The most urgent kind comes first.
#[derive(
    Clone, Copy, Debug, Deserialize, EnumString, Eq, IntoStaticStr, PartialEq, Serialize, VariantArray, VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DecisionKind {
    Blocks,
    Retirements,
    Prices,
    Parties,
    Payments,
}

impl DecisionKind {
    pub const ALL: &[Self] = <Self as VariantArray>::VARIANTS;
    pub const NAMES: &[&str] = <Self as VariantNames>::VARIANTS;

    pub fn get_name(self) -> &'static str {
        self.into()
    }

    /// Returns what the treasurer has to enter again.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Blocks => "Blocks and replacements of lost phones, and revoked allowances",
            Self::Retirements => "Thefts and retirements of chargers, and cancelled retirements",
            Self::Prices => "Prices, with the time at which each took effect",
            Self::Parties => "Members, the limits of their phones, hosts, bank accounts and payout corrections",
            Self::Payments => "Bank files, assignments, voids, chargebacks, refunds, make-goods and desk top-ups",
        }
    }
}

/// Joins the names of `kinds` as the arguments of `office confirm-decisions`.
pub fn format_decision_kinds(kinds: &[DecisionKind]) -> String {
    Vec::from_iter(kinds.iter().map(|kind| kind.get_name())).join(" ")
}

#[derive(Clone, Copy)]
pub struct LostDecisions<'a> {
    treasury: &'a Treasury,
}

impl<'a> LostDecisions<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn list_unconfirmed_kinds(self) -> Result<Vec<DecisionKind>> {
        let phase = RestoreHold::new(self.treasury).load_payment_hold()?.phase;
        if !matches!(phase, RestorePhase::Held | RestorePhase::Resumed) {
            return Ok(Vec::new());
        }
        let confirmed: Vec<String> = self.treasury.query_rows("SELECT kind FROM confirmed_decisions", [])?;
        Ok(DecisionKind::ALL
            .iter()
            .copied()
            .filter(|kind| !confirmed.iter().any(|name| name == kind.get_name()))
            .collect())
    }

    /// Takes the treasurer's word that each decision of `kinds` since the backup has been entered again.
    pub fn confirm_decisions(self, kinds: &[DecisionKind]) -> Result<()> {
        if !RestoreHold::new(self.treasury).has_been_held()? {
            return Err(TreasuryError::NotRestored);
        }
        let sql = "INSERT OR IGNORE INTO confirmed_decisions VALUES (?)";
        kinds.iter().try_for_each(|kind| self.treasury.execute(sql, [kind.get_name()]).map(drop))
    }

    pub(crate) fn require_confirmed_decisions(self) -> Result<()> {
        match &self.list_unconfirmed_kinds()?[..] {
            [] => Ok(()),
            kinds => Err(TreasuryError::UnconfirmedDecisions(format_decision_kinds(kinds))),
        }
    }
}
