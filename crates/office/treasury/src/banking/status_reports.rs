//! Applies pain.002 reports. A transfer is rejected if its statuses together say so, in whichever order they arrive.

use std::collections::HashSet;

use cowbridge_bank::{OrderStatus, StatusKind, StatusReport};

use super::{TransferState, Transfers};
use crate::{Prices, Result, Treasury, TreasuryError};

/// What one status has done to the transfers of its order.
#[derive(Default)]
struct Effect {
    reopened_minor: i64,
    /// The transfers that stay as they are, although the status is a rejection.
    contested_count: usize,
    reinstated_count: usize,
    /// The rejected transfers that the status contradicts, and that have been paid again since.
    repeated_ids: Vec<String>,
    refusal: Option<String>,
}

#[derive(Clone, Copy)]
pub(super) struct StatusReports<'a> {
    treasury: &'a Treasury,
    transfers: Transfers<'a>,
    time: i64,
}

impl<'a> StatusReports<'a> {
    pub fn new(treasury: &'a Treasury, time: i64) -> Self {
        Self { treasury, transfers: Transfers::new(treasury), time }
    }

    /// Returns a sentence for each rejection, and for each acceptance that contradicts one.
    pub fn import_report(self, report: &StatusReport) -> Result<Vec<String>> {
        let listed_ids = HashSet::from_iter(report.statuses.iter().map(|status| &*status.order_id));
        let mut warnings = Vec::new();
        for status @ OrderStatus { order_id, reason, kind } in &report.statuses {
            let sql = "INSERT OR IGNORE INTO bank_rejections VALUES (?, ?)";
            if kind.is_rejection() && self.treasury.execute(sql, (order_id, &report.id))? == 0 {
                warnings.push(format!("the rejection of {order_id} ({reason}) has been imported before"));
                continue;
            }
            let effect = self.apply_status(status, &report.id, &listed_ids)?;
            warnings.extend(self.describe_effect(status, effect)?);
        }
        Ok(warnings)
    }

    /// A transfer in `listed_ids` has a status of its own in the report, which overrides that of its file.
    fn apply_status(self, status: &OrderStatus, report_id: &str, listed_ids: &HashSet<&str>) -> Result<Effect> {
        let transfers = self.transfers.list_transfers(&status.order_id)?;
        let mut targets = Vec::from_iter(transfers.iter().map(|transfer| (&*transfer.end_to_end_id, Some(transfer))));
        if targets.is_empty() {
            // It may be a reference of `mark-paid`.
            targets.push((&status.order_id, None));
        }
        targets.retain(|(id, _)| *id == status.order_id || !listed_ids.contains(id));
        let mut effect = Effect::default();
        for (id, transfer) in targets {
            let mut kinds: Vec<StatusKind> =
                self.treasury.query_rows("SELECT kind FROM transfer_statuses WHERE end_to_end_id = ?", [id])?;
            let sql = "INSERT OR IGNORE INTO transfer_statuses VALUES (?, ?, ?)";
            if self.treasury.execute(sql, (id, report_id, <&str>::from(status.kind)))? == 0 {
                continue;
            }
            let was_rejected = StatusKind::prove_rejection(&kinds);
            kinds.push(status.kind);
            let state = transfer.map(|transfer| transfer.state);
            if status.kind.is_rejection() {
                // An earlier rejection has had its effect, which a clerk may have undone.
                kinds.retain(|kind| !kind.is_rejection() || *kind == status.kind);
                kinds.extend((state == Some(TransferState::Executed)).then_some(StatusKind::Accepted));
                self.apply_rejection(id, &status.reason, StatusKind::prove_rejection(&kinds), &mut effect)?;
            } else if let Some(transfer) = transfer.filter(|transfer| transfer.state == TransferState::Rejected)
                && (status.kind == StatusKind::Settled || was_rejected && !StatusKind::prove_rejection(&kinds))
            {
                if self.transfers.is_payable_again(transfer)? {
                    self.transfers.reinstate_transfer(transfer, self.time)?;
                    self.mark_contested(id, transfer.reason.as_deref().unwrap_or_default())?;
                    effect.reinstated_count += 1;
                } else {
                    effect.repeated_ids.push(id.into());
                }
            }
        }
        Ok(effect)
    }

    fn apply_rejection(self, id: &str, reason: &str, is_proven: bool, effect: &mut Effect) -> Result<()> {
        if !is_proven {
            effect.contested_count += 1;
            return self.mark_contested(id, reason);
        }
        match self.transfers.reject_order(id, reason, self.time) {
            Ok(amount_minor) => effect.reopened_minor += amount_minor,
            Err(TreasuryError::Banking(error)) => effect.refusal = Some(error.to_string()),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn mark_contested(self, id: &str, reason: &str) -> Result<()> {
        let note = format!("Ask the bank whether it executes this transfer: a report has rejected it ({reason}).");
        let sql = "UPDATE bank_transfers SET reason = ? WHERE end_to_end_id = ? AND state = 'written'";
        self.treasury.execute(sql, (note, id)).map(drop)
    }

    fn describe_effect(self, status: &OrderStatus, effect: Effect) -> Result<Option<String>> {
        let (OrderStatus { order_id, reason, kind }, mut results) = (status, Vec::new());
        if effect.reopened_minor != 0 {
            let amount = Prices::new(self.treasury).get_currency()?.format_amount(effect.reopened_minor);
            results.push(format!("{amount} is payable again"));
        } else if let Some(refusal) = effect.refusal {
            results.push(format!("nothing changes, because {refusal}"));
        }
        if let count @ 1.. = effect.contested_count {
            let cause = match kind {
                StatusKind::Duplicate => "it is refused as a duplicate, and the bank may execute the first upload",
                StatusKind::RejectedInWords => "the reason has no ISO code, and may be a repeated upload",
                _ => "another report or a clerk has confirmed the order",
            };
            results.push(format!(
                "nothing changes for transfer_count={count}, because {cause}; reject the order yourself if the bank \
                 does not execute it"
            ));
        }
        if let count @ 1.. = effect.reinstated_count {
            results
                .push(format!("the rejection of transfer_count={count} is withdrawn, so they are no longer payable"));
        }
        if !effect.repeated_ids.is_empty() {
            results.push(format!(
                "{} was rejected and has been paid again; stop the second payment, or else the payee owes it",
                effect.repeated_ids.join(", ")
            ));
        }
        let event = if kind.is_rejection() {
            format!("rejected {order_id} ({reason})")
        } else {
            format!("accepted {order_id}")
        };
        Ok((!results.is_empty()).then(|| format!("the bank has {event}: {}", results.join("; "))))
    }
}
