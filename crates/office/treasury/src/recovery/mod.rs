//! What a restore holds back, and how the lost decisions are booked when they come back.

pub(crate) mod held_payments;
pub(crate) mod hold;
pub(crate) mod lost_repayments;
pub(crate) mod lost_transfers;
pub(crate) mod missing_credit;
pub(crate) mod returned_grants;
