# A member who was enrolled at the desk counted twice at an unset clock

**Found by** an independent test of [an earlier fix](unset-clock-trusts-one-source.md), by a model.

**How it showed.** A member's first phone was enrolled by `enroll-driver`, and a second by `phones add`. With both clocks 18 days slow, they chose the date at a charger whose clock was unset, and paid 2.00 instead of 10.00.

**Cause.** Only the second phone's key record has the member's hash, so the two counted as two members.

**Fix.** A member has at most one phone without a hash, and all others share one. The median therefore takes only the phones with a hash or only those without, whichever are more. A member counts once in either.

**Test.** `desk_enrolled_member_sets_unset_clock.py`, on real processes.

**Cost.** Where both kinds visit, it can take three members instead of two to set such a clock.

**Rejected.** Ignoring phones without a hash: founding members have none. A new record at the link: it would not repair the links that exist.
