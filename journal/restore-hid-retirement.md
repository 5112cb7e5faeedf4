# After a restore, a wallet ignored a retirement

**Who found it.** An independent test of [the fix that caused it](replayed-answer.md), by a model.

**How it showed.** After a restore and `retire --destroyed`, a wallet with a fresh answer ordered 38 kWh to the destroyed charger.

**Cause.** Answers with the same last record were ordered by the treasury's commit count, which a restore lowers.

**Fix.** The revision also counts restores, and the answer has the time of the last change. A wallet takes an answer for older only if neither is ahead.
The time covers a rollback that the office does not notice, and a second restore of one backup.

**Cost.** About 10 bytes in each answer and wallet. If one is ahead and the other behind, the later arrival counts, unless it repeats a grant.
If such a rollback also sets the clock back, the wallet keeps its list until either has caught up or the office signs a record.

**Tests.** `answer_after_a_restore_or_a_rollback_names_the_retiring_chargers` in the office service.
