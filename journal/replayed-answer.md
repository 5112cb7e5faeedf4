# An earlier answer made the wallet forget a retirement

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** After a top-up's answer was applied again, 40 kWh went to a destroyed charger.

**Cause.** Answers are ordered by the office's last record, and starting or cancelling a retirement signs none.

**Fix.** The signed answer has the treasury's commit count at which the office read the notices, and that orders answers with the same last record. If both are equal, an answer that repeats a grant which the wallet has changes no unavailable charger.

Merging the two lists, or ignoring an answer that was applied before, would block a charger after a cancelled retirement.

**Cost.** A few bytes in each answer and wallet. The count alone [failed after a restore](restore-hid-retirement.md).

**Tests.** `replayed_answer_to_a_top_up_does_not_cancel_a_retirement`. `replayed_answer_without_a_grant_does_not_cancel_a_retirement`. `newest_answer_names_the_retiring_chargers_in_any_order_of_arrival` in the office service.
