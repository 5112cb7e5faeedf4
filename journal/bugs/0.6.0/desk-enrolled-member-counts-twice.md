# A member who was enrolled at the desk counted twice at an unset clock

**Found by** an independent test of [an earlier fix](unset-clock-trusts-one-source.md), by a model.

**How it showed.** A member's first phone was enrolled by `enroll-driver`, and a second by `phones add`. With both clocks 18 days slow, they chose the date at a charger whose clock was unset, and paid 2.00 instead of 10.00.

**Cause.** Only the second phone's key record has the member's hash, so the two counted as two members.

**Fix.** A member has at most one phone without a hash, and all others share one. So a side of the vote that has both kinds of phone counts one less, and the time moves only with a majority of at least two.

**Test.** `desk_enrolled_member_sets_unset_clock.py` and `two_kinds_of_members_let_one_phone_date_sale.py`, on real processes.

**Cost.** Where both kinds visit, it can take three members instead of two to set such a clock.

**A first fix failed.** It counted only the more frequent kind. An independent test, by a model, showed that one slow phone then outvoted three honest members, two of whom were of the other kind.

**Rejected.** Ignoring phones without a hash: founding members have none. A new record at the link: it would not repair the links that exist.
