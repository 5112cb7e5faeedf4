# The slack counted validators that were no reserve

**Found by** independent tests with lying chargers and of agreement, by models.

**How it showed.** The status showed a slack of 1 of 1 with a stolen validator, and one more fault stopped finality. It showed 3 for a set
of 6 of 9, but after three losses their credit was never replaced.

**Cause.** The slack covered only the quorum of the newest plan, and ignored thefts. Under an echo rule a replacement needs 7 of 9 stopped
validators, which [cannot be lowered](decisions/agreement/echo-rule.md).

**Fix.** The slack is the least over all sets that a log needs, at both thresholds, without stolen, retiring and outdated validators. An
alarm names each stopped charger whose credit waits for too few validators.

**Test.** `stolen_and_retiring_validators_are_no_slack` and `credit_is_replaced_after_as_many_losses_as_the_slack_shows` in
`crates/testing/harness/tests/harness/needed_validators.rs`.

**Cost.** A set of 43 of 69 shows 18 instead of 26. Losses between the two still leave credit waiting until enough validators return.
