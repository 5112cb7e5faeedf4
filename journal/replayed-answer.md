# An earlier answer made the wallet forget a retirement

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** After a top-up's answer was applied again, 40 kWh went to a destroyed charger.

**Cause.** Answers are ordered by the office's last record, and starting or cancelling a retirement signs none.

**Fix.** At the same last record, an answer that repeats a grant which the wallet has changes no unavailable charger.

**What remains.** A replayed answer without a grant still does. Ordering it needs a signed counter in the answer, which was not attempted. Merging the two lists would block a charger after a cancelled retirement.

**Cost.** None.

**Tests.** `replayed_answer_to_a_top_up_does_not_cancel_a_retirement`. `replayed_answer_without_a_grant_does_not_cancel_a_retirement` is expected to fail.
