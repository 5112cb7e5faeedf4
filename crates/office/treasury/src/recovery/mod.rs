//! What a restore holds back, and how the lost decisions are booked when they come back.

pub(crate) mod held_payments;
pub(crate) mod hold;
pub(crate) mod lost_decisions;
pub(crate) mod lost_transfers;
#[cfg(test)]
mod migration_tests;
pub(crate) mod missing_credit;
pub(crate) mod phase;
pub(crate) mod returned_grants;
pub(crate) mod status;
