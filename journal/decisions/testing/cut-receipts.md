# A receipt behind a gap

**Decision.** `plug_ins.csv` says whether a contact was cut. `check` excuses a destroyed charger's receipt from a cut contact only if
no surviving charger holds the entries before it, and a cut contact does not count as a delivery. The protocol is unchanged.

**Problem.** After K12, the test of a destroyed host failed promise 1 in 3 of 40 runs, always for entry 20 of C11. The contact had 4 round
trips and 500 bytes down: the host died between the receipt and the download. The final log had 16 entries. Phones on the same host had
taken the next ones, and were lost with it. A receipt leaves with the entries that no phone has taken, so the surviving phone held entry 20
behind entries of which every copy was gone.

| Option | Verdict |
| --- | --- |
| Send with the receipt everything that no validator is known to hold | On paper: one to two days of entries ahead of every receipt, some 1,500 at the busiest charger. It helps only if the charger is destroyed within that contact and every phone that took the entries is lost too |
| Infer the cut from `round_trips`, or from the time of the `destroy` | A cut in the download has all 5 round trips, and a crash or a partition also cuts contacts |
| Record the cut | Chosen. A complete contact still makes the receipt due, gap or not |

A cluster host that restarts loses its relay caches. That loses no receipted entry, because a phone now stores the unreplicated entries with
each receipt: `entry_survives_a_phone_that_never_saves_its_relay_cache`.
