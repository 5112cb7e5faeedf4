# A member who was enrolled at the desk counts twice at an unset clock: two failed fixes

**Open.** `desk_enrolled_member_sets_unset_clock.py` is the expected failure.

**Found by** an independent test of [an earlier fix](unset-clock-trusts-one-source.md), by a model.

**How it showed.** A member's first phone was enrolled by `enroll-driver`, and a second by `phones add`. With both clocks 18 days slow, they chose the date at a charger whose clock was unset, and paid 2.00 instead of 10.00.

**Cause.** Only the second phone's key record has the member's hash, so the two count as two members.

| Attempt | What an independent test, by a model, found |
| --- | --- |
| Count only the phones with a hash or only those without, whichever are more | One slow phone outvoted three honest members, two of whom were of the other kind. `two_kinds_of_members_let_one_phone_date_sale.py` guards against that |
| A side of the vote that has both kinds counts one less | Two honest members of different kinds no longer set the clock, and both paid the ended price |

Both were undone, because they failed in honest use. No rule of counting can work: the charger sees the same from two honest members as from this one.

**Untried.** The office signs a key record with the hash when it links a driver to a member, and once for every existing link.
