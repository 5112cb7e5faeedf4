//! The books in money: the journal, and all that is booked in it.

#[cfg(test)]
mod arrival_orders;
pub(crate) mod closed_host_rates;
pub(crate) mod compensations;
pub(crate) mod delivery;
pub(crate) mod disputed_sales;
pub(crate) mod disputes;
pub(crate) mod forgiven_debts;
pub(crate) mod grants;
pub(crate) mod host_rates;
pub(crate) mod host_renames;
pub(crate) mod host_schedules;
pub(crate) mod host_statement;
pub(crate) mod hosts;
pub(crate) mod inflows;
pub(crate) mod journal;
pub(crate) mod legacy_host_rates;
pub(crate) mod money;
pub(crate) mod opening;
pub(crate) mod payment_import;
pub(crate) mod payments;
pub(crate) mod payouts;
pub(crate) mod period_closes;
pub(crate) mod periods;
pub(crate) mod position;
pub(crate) mod position_inputs;
pub(crate) mod positions;
pub(crate) mod projection;
pub(crate) mod rate_corrections;
pub(crate) mod reversals;
pub(crate) mod sale_terms;
pub(crate) mod sales;
pub(crate) mod surplus;
pub(crate) mod tenures;
pub(crate) mod vouchers;
pub(crate) mod withholdings;
