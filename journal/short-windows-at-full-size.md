# The rules for old data did not help at 250 kB

**Found by** the full-size run `full --seed 11 --days 4 --drain-days 7 --window-bytes 250000`, repeated at a2c272e2 by a model. It took 8.4 CPU hours.

**Symptom.** 13 chargers end behind, where 11 did before those rules, and most of the 11 have applied a little less. docs/performance.md has the figures. Every other check that was exercised passes.

**Cause.** Not traced at full size. Of the last five uploads at each of the 13, about two thirds were full, so most of it is a lack of bytes: statements and summaries share the window with a ledger of 3.0 MB. But some uploads had under 50 kB while the charger lacked entries, so those phones brought nothing that it needed.

**Traced at small scale**, by a model: 150 chargers, of which 14 had 16 to 78 windows of 24 kB, for a ledger of about 250 kB. With 7 days of drain, ten ended behind. On another seed with 20 days, only the one with 16 windows did, and all of its uploads were full.

| Where the bytes go | Effect |
| --- | --- |
| Statements take a third of each short upload. In a drain they only repeat their claims | An entry costs 10 B instead of 6.5 |
| Each piece of a log ends in a signed head | Up to 18 B per entry while the pieces are short |
| A validator is never low-traffic, so it takes authorizations until it hears that the entries are accepted | About 26 B per entry. Two of the ten were in this state |
| The visitor is behind itself | Uploads with room left |

Each of these delays the charger. None was seen to stop it. [A stall of authorizations](quiet-bridge.md) that the trace led to is fixed.

**Tried.** Counting the blocks beyond a gap when the phone decides whether an upload is short changed one charger's result, for the worse. A phone cannot tell that a statement repeats the charger's, because a summary has only its counter.

**Fix.** None. `quiet_charger_catches_up_with_short_windows_that_add_up_to_twice_the_ledger` is expected to fail.
