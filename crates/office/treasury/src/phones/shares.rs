//! Divides a member's money among their phones.

/// A phone whose credit is less than this fraction below its limit is not topped up, so that not every session causes a grant.
const MIN_REFILL_DIVISOR: i64 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Recipient {
    /// Negative for an overdraft.
    pub credit_minor: i64,
    /// In the current calendar month.
    pub drawn_minor: i64,
    pub monthly_limit_minor: Option<i64>,
}

impl Recipient {
    /// Neither the draws of a month nor the credit after a draw exceed the limit.
    fn compute_max_share_minor(&self) -> i64 {
        let Some(limit_minor) = self.monthly_limit_minor else { return i64::MAX };
        match limit_minor - self.credit_minor {
            gap_minor if gap_minor < limit_minor / MIN_REFILL_DIVISOR => 0,
            gap_minor => gap_minor.min(limit_minor - self.drawn_minor).max(0),
        }
    }

    fn compute_share_minor(&self, level_minor: i64) -> i64 {
        (level_minor - self.credit_minor).clamp(0, self.compute_max_share_minor())
    }
}

/// Raises the lowest credits to one level, as far as `funds_minor` and the limits allow. A recipient who draws their
/// share leaves the other shares as they are, so the order in which phones collect does not matter.
pub(super) fn divide_funds(funds_minor: i64, recipients: &[Recipient]) -> Vec<i64> {
    let sum_shares = |level_minor| recipients.iter().map(|it| it.compute_share_minor(level_minor)).sum::<i64>();
    let mut level_minor = recipients.iter().map(|it| it.credit_minor).min().unwrap_or(0);
    let mut end_minor = recipients.iter().map(|it| it.credit_minor).max().unwrap_or(0) + funds_minor.max(0) + 1;
    while level_minor + 1 < end_minor {
        let middle_minor = level_minor.midpoint(end_minor);
        *if sum_shares(middle_minor) <= funds_minor { &mut level_minor } else { &mut end_minor } = middle_minor;
    }
    let mut rest_minor = (funds_minor - sum_shares(level_minor)).max(0);
    let add_rest = |recipient: &Recipient| {
        let share_minor = recipient.compute_share_minor(level_minor);
        let extra_minor = rest_minor.min(recipient.compute_share_minor(level_minor + 1) - share_minor);
        rest_minor -= extra_minor;
        share_minor + extra_minor
    };
    recipients.iter().map(add_rest).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_recipient((credit_minor, drawn_minor, monthly_limit_minor): (i64, i64, Option<i64>)) -> Recipient {
        Recipient { credit_minor, drawn_minor, monthly_limit_minor }
    }

    #[test]
    fn shares_level_the_credit_within_the_limits_in_any_order_of_draws() {
        for (funds_minor, rows, expected_minor) in [
            (300, [(0, 0, None); 3], [100, 100, 100]),
            (302, [(0, 0, None); 3], [101, 101, 100]),
            (-5, [(0, 0, None); 3], [0, 0, 0]),
            (100, [(200, 0, None), (20, 0, None), (-20, 0, None)], [0, 30, 70]),
            (300, [(0, 0, Some(50)), (0, 0, Some(0)), (0, 0, None)], [50, 0, 250]),
            (300, [(0, 70, Some(100)), (60, 0, Some(100)), (80, 0, Some(100))], [30, 40, 0]),
            (300, [(0, 120, Some(100)), (150, 0, Some(100)), (-30, 0, Some(100))], [0, 0, 100]),
        ] {
            let recipients = rows.map(build_recipient);
            assert_eq!(divide_funds(funds_minor, &recipients), expected_minor, "rows={rows:?}");
            for (index, share_minor) in expected_minor.into_iter().enumerate() {
                let (mut recipients, mut expected_minor) = (recipients, expected_minor);
                recipients[index].credit_minor += share_minor;
                recipients[index].drawn_minor += share_minor;
                expected_minor[index] = 0;
                assert_eq!(divide_funds(funds_minor - share_minor, &recipients), expected_minor, "rows={rows:?}");
            }
        }
    }
}
