# A swarm of rare events

A second swarm runs on the in-memory cooperative, and scripts every trip (`crates/testing/testbed/tests/adversaries/lifecycle`).
Its default 256 seeds find each of K1 to K7. They take about 70 s of CPU time on an overloaded machine.

## The problem

The simulator's swarm found none of the seven. Each needs two rare events, and news that has moved one way but not back.
Commuters carry everything in both directions within a day, which erases that state before the second event.

| Option | Result |
| --- | --- |
| More kinds of event in the simulator's swarm | Not built, for the reason above |
| Scripted trips, each by a new phone; independent events | 150 seeds found K4 and the lost record below |
| Also one-way broadcasts, a closure that brings its plan, and votes that only one charger hears | 400 seeds found K1 to K3 and K6 |
| **Also data loss just after a signature, and a cut-off valley before a closure** | 256 seeds find all |

The generator was tuned while the seven faults were known, so its rates on them overstate its power on others.

## What it finds

Failures among seeds 0 to 255. *Before* assigns each failure of the unfixed code to the cause of its shrunk script.
*Reverted* disables one rule of the fixed code. With every fix, seeds 0 to 255 pass; so did seeds 256 to 1,999, before the
last correction below.

| Fault | Before | Rule disabled | Reverted |
| --- | --- | --- | --- |
| K1 | 8 | A former validator waits for the new quorum before it drops a log | 8 |
| K2 | 1 | Backing under a closed plan without a switch entry | 21 |
| K3 | 3 | Ratification after a stop | 6 |
| K4 | Not counted; 14 of the first generator's 150 | Separate charger indexes after a restore | 4 |
| K5 | 7 | Authorizations from the guard | 6 |
| K6 | 5 | Closures in the guard | 8 |
| K7 | 4 | Recognizing a lost vote on another branch | 2 |

It also found what nobody had reported:

- A forced closure left an entry final at only some chargers when its origin merely fell silent, with no fork or retirement.
  In two more of the 256 seeds the entry was final by a fast quorum of the old plan. Ratification covers both.
- If the office, the origin and every phone lose a record that a log cites, that origin never sells again. The guard now
  holds the records that entries cite until those are final, each with its chain up to a signature.
  Only an aimed test catches the removal of that rule.
  A file of their own would spare some writes, but older secure directories lack it, and a missing guard file must prevent the start.

- Until then the drain had returned every lost record. Without that help, two more stalls appeared. A charger stopped selling if its
  guard had a closure that existed nowhere else (1 of 256 seeds). It now counts the earlier plans as closed once it holds the closing plan, and
  ratifies nothing, because it may not know the seals. If that plan is lost everywhere too, it waits for a later closure. And a log stalled if
  its first plan was only in its charger's genesis file (2 of 96). A charger now offers those records to phones.

## Rollouts

Another 96 seeds begin with every key at the office. They add installations, restores, and plans whose validators see one twin each. A restored
office that starts every waiting log fails 4 of them, and chargers that count the founding set before a start fail 5. With a random order of
installation it was 2 and 1: the tampered charger must come before the first plan for one fault, and after it for the other.

Seeds 96 to 1,999 found a fault that was as old as the starts. A started log cites its first plan in an entry that begins no term. A charger on the losing branch
of a later fork took that entry for a new switch, ended its replay there, and never changed branches (3 seeds).

## Wrong guesses

The check excused any log that the office listed as retired. The fix of K4 retires an index that is enrolled twice, so
reverting the allocation of indexes failed no seed. Now only a retirement that the script ordered excuses a stall.

## Limits

There is one tampered charger, every set is 3 of 4, and no window is short. The lie of a closed plan's quorum goes to a copy
of its victim, so it tests agreement and not the convergence afterwards.
