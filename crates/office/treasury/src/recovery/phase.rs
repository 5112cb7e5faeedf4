//! The phases of a restore, and the rule that decides which uncollected payments wait. Neither depends on a clock.

use serde::{Deserialize, Serialize};

/// Only the treasurer advances the phase. Another restore, or a detected rollback, returns it to [`Self::Held`].
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RestorePhase {
    /// This database has never continued from a state that may lack changes.
    Normal,
    /// Whatever could count credit twice waits.
    Held,
    /// After `resume`. Only payments still wait.
    Resumed,
    /// The treasurer has released the payments up to `last_payment_id`. An undated payment after it is new.
    Released { last_payment_id: i64 },
}

/// Why the lost office may have credited or cancelled a payment.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    /// The only reason that a bulk release overrides.
    #[error("it may be from before the restore")]
    Restore,
    #[error("a lost payment file has refunded the member")]
    LostRefund,
    #[error("a returned grant has its reference, but another member or amount")]
    ConflictingGrant,
    #[error("the member has credit without a payment")]
    UnmatchedGrant,
    #[error("it may be the payment of written-off credit")]
    WrittenOffGrant,
    #[error("the account is closed, so it can only be refunded")]
    ClosedAccount,
}

/// What shows whether the lost office can have known a payment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum PaymentOrigin {
    /// It was uncollected when the hold began.
    Backup,
    /// The bank has booked it on `day`, counted from 1970.
    Dated { day: i64 },
    #[default]
    Undated,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PaymentFacts {
    pub id: i64,
    pub origin: PaymentOrigin,
    /// Whether the treasurer has released it by its reference.
    pub is_released: bool,
    /// Whether lost payment files have paid its member more than the refunds in the books.
    pub has_lost_refund: bool,
    /// Whether a grant without a payment has its reference.
    pub has_conflicting_grant: bool,
    /// Whether its member has credit that is neither matched nor written off.
    pub has_unmatched_credit: bool,
    /// Whether its amount fits written-off credit of its member.
    pub fits_written_off_credit: bool,
    pub is_account_closed: bool,
}

/// Returns why an uncollected payment waits, if it does. `restore_day` is the last day on which the lost office can
/// have worked. While it is unknown, no booking date shows a payment to be new.
pub(crate) fn classify_payment(
    phase: RestorePhase,
    restore_day: Option<i64>,
    payment: &PaymentFacts,
) -> Option<HoldReason> {
    let is_covered_by_release =
        matches!(phase, RestorePhase::Released { last_payment_id } if payment.id <= last_payment_id);
    let is_new = match (phase, payment.origin) {
        (RestorePhase::Normal, _) => true,
        (_, PaymentOrigin::Backup) => false,
        (_, PaymentOrigin::Dated { day }) => restore_day.is_some_and(|restore_day| day > restore_day),
        // Nothing but the treasurer's release shows it to be new, and credit without a payment contradicts that.
        (RestorePhase::Released { .. }, PaymentOrigin::Undated) => {
            !is_covered_by_release && !payment.has_unmatched_credit
        }
        (RestorePhase::Held | RestorePhase::Resumed, PaymentOrigin::Undated) => false,
    };
    let reasons = [
        (payment.has_lost_refund, HoldReason::LostRefund),
        (payment.has_conflicting_grant, HoldReason::ConflictingGrant),
        (!is_new && payment.has_unmatched_credit, HoldReason::UnmatchedGrant),
        (!is_new && payment.fits_written_off_credit, HoldReason::WrittenOffGrant),
        (!is_new && payment.is_account_closed, HoldReason::ClosedAccount),
        (!is_new && !is_covered_by_release, HoldReason::Restore),
    ];
    reasons.into_iter().find(|&(applies, _)| applies && !payment.is_released).map(|(_, reason)| reason)
}

#[cfg(test)]
mod tests {
    use super::HoldReason::*;
    use super::PaymentOrigin::*;
    use super::*;

    const RESTORE_DAY: i64 = 100;
    const PAYMENT_ID: i64 = 7;
    /// The fourth has released the payment, and the fifth precedes it.
    const PHASES: [RestorePhase; 5] = [
        RestorePhase::Normal,
        RestorePhase::Held,
        RestorePhase::Resumed,
        RestorePhase::Released { last_payment_id: PAYMENT_ID },
        RestorePhase::Released { last_payment_id: PAYMENT_ID - 1 },
    ];
    const ORIGINS: [PaymentOrigin; 4] = [Backup, Dated { day: RESTORE_DAY }, Dated { day: RESTORE_DAY + 1 }, Undated];

    /// Each row is one of [`ORIGINS`], and each column one of [`PHASES`]. `x` stands for `reason`, `r` for
    /// [`Restore`], and `.` for a payment that does not wait.
    #[track_caller]
    fn assert_table(facts: PaymentFacts, restore_day: Option<i64>, reason: HoldReason, expected: [&str; 4]) {
        let format_cell = |origin, phase| match classify_payment(
            phase,
            restore_day,
            &PaymentFacts { id: PAYMENT_ID, origin, ..facts },
        ) {
            None => '.',
            Some(Restore) => 'r',
            Some(actual) if actual == reason => 'x',
            Some(_) => '?',
        };
        let actual = ORIGINS.map(|origin| String::from_iter(PHASES.map(|phase| format_cell(origin, phase))));
        assert_eq!(actual, expected, "facts={facts:?}");
    }

    #[test]
    fn old_payment_waits_until_it_is_released() {
        assert_table(PaymentFacts::default(), Some(RESTORE_DAY), Restore, [".rr.r", ".rr.r", ".....", ".rr.."]);
    }

    #[test]
    fn no_dated_payment_is_new_while_the_restore_day_is_unknown() {
        assert_table(PaymentFacts::default(), None, Restore, [".rr.r", ".rr.r", ".rr.r", ".rr.."]);
    }

    #[test]
    fn bulk_release_skips_the_old_payments_of_a_member_with_unmatched_credit() {
        let facts = PaymentFacts { has_unmatched_credit: true, ..PaymentFacts::default() };
        assert_table(facts, Some(RESTORE_DAY), UnmatchedGrant, [".xxxx", ".xxxx", ".....", ".xxxx"]);
    }

    #[test]
    fn written_off_credit_holds_no_new_payment() {
        let facts = PaymentFacts { fits_written_off_credit: true, ..PaymentFacts::default() };
        assert_table(facts, Some(RESTORE_DAY), WrittenOffGrant, [".xxxx", ".xxxx", ".....", ".xxx."]);
    }

    #[test]
    fn lost_refund_and_conflicting_grant_hold_any_payment() {
        let facts = PaymentFacts { has_conflicting_grant: true, has_unmatched_credit: true, ..PaymentFacts::default() };
        assert_table(facts, Some(RESTORE_DAY), ConflictingGrant, ["xxxxx"; 4]);
        assert_table(PaymentFacts { has_lost_refund: true, ..facts }, Some(RESTORE_DAY), LostRefund, ["xxxxx"; 4]);
    }

    #[test]
    fn release_by_reference_overrides_every_reason() {
        let facts = PaymentFacts {
            is_released: true,
            has_lost_refund: true,
            has_conflicting_grant: true,
            has_unmatched_credit: true,
            fits_written_off_credit: true,
            is_account_closed: true,
            ..PaymentFacts::default()
        };
        assert_table(facts, None, Restore, ["....."; 4]);
    }
}
