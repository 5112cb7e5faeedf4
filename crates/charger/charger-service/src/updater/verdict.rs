//! Judges a trial by what the candidate has served.

use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

/// Stations reconnect within minutes of a restart.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_CONTACT_COUNT_WITHOUT_SALE: u64 = 20;
const TRIAL_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);

/// Counted since the process started.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct ServiceCounts {
    pub contact_count: u64,
    /// 0 until the first sale, because the supervisor of release 0.3.0 does not always require one.
    pub complete_contact_count: u64,
    pub sale_count: u64,
    /// Whether it has ever had its own log and an available connector.
    pub has_been_selling: bool,
    /// Whether the office no longer publishes the file on trial.
    pub is_withdrawn: bool,
    /// Whether the candidate may be ended now.
    pub is_idle: bool,
}

impl ServiceCounts {
    /// The least service with which a trial passes.
    pub const PASSING: Self = Self {
        contact_count: 1,
        complete_contact_count: 1,
        sale_count: 1,
        has_been_selling: true,
        is_withdrawn: false,
        is_idle: true,
    };
}

pub(super) struct TrialRules {
    pub min_duration: Duration,
}

impl TrialRules {
    /// Returns whether a candidate that has served for `duration` has passed. An error is a failure.
    pub fn judge_candidate(&self, counts: ServiceCounts, duration: Duration) -> anyhow::Result<bool> {
        let ServiceCounts { contact_count, complete_contact_count, sale_count, has_been_selling, .. } = counts;
        if counts.is_withdrawn {
            ensure!(!counts.is_idle, "the office has withdrawn it");
            return Ok(false);
        }
        let lacks_sale = sale_count == 0;
        if !lacks_sale && complete_contact_count > 0 {
            return Ok(duration >= self.min_duration);
        }
        if lacks_sale && duration >= RECONNECT_TIMEOUT {
            ensure!(has_been_selling, "it has had no available connector or no usable log since its start");
            ensure!(contact_count < MAX_CONTACT_COUNT_WITHOUT_SALE, "it has sold nothing in {contact_count} contacts");
        }
        ensure!(
            duration < TRIAL_TIMEOUT,
            "a week has brought {sale_count} sales and {complete_contact_count} complete contacts"
        );
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEEK_MINUTES: u64 = 7 * 24 * 60;

    /// `counts` are the contacts, the complete ones and the sales. Returns `None` for a failure.
    fn judge_trial(has_been_selling: bool, counts: [u64; 3], duration_minutes: u64) -> Option<bool> {
        let [contact_count, complete_contact_count, sale_count] = counts;
        let counts =
            ServiceCounts { contact_count, complete_contact_count, sale_count, has_been_selling, ..Default::default() };
        let rules = TrialRules { min_duration: Duration::from_secs(3_600) };
        rules.judge_candidate(counts, Duration::from_secs(60 * duration_minutes)).ok()
    }

    #[test]
    fn pass_needs_the_duration_a_sale_and_a_complete_contact() {
        assert_eq!(judge_trial(true, [1, 1, 1], 60), Some(true));
        assert_eq!(judge_trial(true, [1, 1, 1], 59), Some(false));
        assert_eq!(judge_trial(true, [19, 19, 0], 600), Some(false));
        assert_eq!(judge_trial(true, [90, 0, 9], 600), Some(false));
    }

    #[test]
    fn candidate_that_cannot_serve_fails() {
        assert_eq!(judge_trial(false, [30, 0, 0], 9), Some(false));
        assert_eq!(judge_trial(false, [0, 0, 0], 10), None);
        assert_eq!(judge_trial(true, [20, 20, 0], 10), None);
        assert_eq!(judge_trial(true, [90, 0, 9], WEEK_MINUTES), None);
    }

    #[test]
    fn complete_contacts_without_a_sale_never_pass() {
        assert_eq!(judge_trial(false, [30, 1, 0], 60), None);
        assert_eq!(judge_trial(true, [1, 1, 0], WEEK_MINUTES), None);
    }
}
