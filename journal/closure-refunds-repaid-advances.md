# A member who left was refunded their own repaid advances

**Found by** an independent test of the fix for a thief's advances, by a model. No release has the bug.

**Symptom.** A member borrowed one driver limit, changed keys and repaid, five times. The block before their closure, two months later, returned four limits.

**Cause.** A decision added up the advances under all keys since the previous one, although they were never owed together, and however old the key changes were.

**Fix.** The advances are summed as they stood at the decision, and at each key change in the 30 days before it. The highest sum counts. A transfer under a later key counts as a repayment, like a grant.

Rejected: counting only what is owed at the decision. A victim who locks the thief out and tops up before the report would bear all the advances.

**Test.** `block_returns_no_advances_that_were_repaid_between_key_changes` and `decision_confirms_no_old_key_change_unless_it_names_that_key` in `forgiveness.rs` of the office service.

**Cost.** For a theft that is reported more than 30 days after the lock-out, only `replace-phone` with the current phone returns what the member has repaid.
