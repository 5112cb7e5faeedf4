# The rules for old data did not help at 250 kB

**Found by** the full-size run `full --seed 11 --days 4 --drain-days 7 --window-bytes 250000`, repeated at a2c272e2 by a model. It took 8.4 CPU hours.

**Symptom.** 13 chargers end behind, where 11 did before those rules, and most of the 11 have applied a little less. docs/performance.md has the figures. Every other check that was exercised passes.

**Cause.** Not traced. Of the last five uploads at each of the 13, about two thirds were full, so most of it is a lack of bytes: statements and summaries share the window with a ledger of 3.0 MB. But some uploads had under 50 kB while the charger lacked entries, so those phones brought nothing that it needed.

**Fix.** None yet. There is no test of that size.
