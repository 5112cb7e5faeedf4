# Wide quorum sets: ignore them until they are needed

**Decision.** A charger follows a wide quorum set only after five daily checks have shown that a log waits for nothing else.

**Problem.** One backbone liar declared a quorum set of 1,024 chargers ([`scale.md`](../../runs/scale.md)). The first fix followed all of them with a low priority. On `full-faults` 2 the median charger process then had 198 to 265 MB on day 24, depending on the machine, and grew by 5 MB a day. `sim` was stopped at 99 GB. The fix also left a gap in promise 6 ([`independent-check.md`](../../runs/independent-check.md)).

A statement takes about 25 kB in memory at full size, and a member's verified lengths 15 kB. So a thousand members with two statements each cost 65 MB, before their witnesses. That is arithmetic: the old build was not profiled.

## Options

| Option | Verdict |
| --- | --- |
| Follow them always, with a low priority, and raise it after a week without any finality | The earlier design. Besides the memory: finality came in batches eight days apart, never with weekly restarts, and any advancing log reset the timer |
| Follow them if the core's statements are old | On paper: a liar signs fresh statements and withholds its votes, and in a quiet network nobody signs |
| Compare the lengths that the core claims with and without the wide sets | On paper: a liar claims lengths whose digests do not match, so the core looks sufficient for good |
| Use the pipeline as the clock, without a timer | On paper: a liar accepts whatever it votes for, and so always looks a stage ahead |
| Watch one log at a time | On paper: a liar stalls one of 1,800 logs, and the rotation takes months to reach it |
| **Compare verified lengths, per log, once a day** | Chosen |

The chosen rule computes the quorum twice over the core members: as it is, and assuming that every wide set is satisfied. Where the second is longer, only a wide set is in the way. Those lengths are stored as a checkpoint. If the core has not reached them at five daily checks, the charger follows the wide sets, until it has.

[`scale.md`](../../runs/scale.md) had rejected this on paper, because "a forked log always looks stalled". Votes on a stopped log are therefore left out, and only its accepts count.

A cut-off valley cannot tell its frozen statements from a silent member, and may stall by mistake. That costs what the earlier design cost all the time, and ends at the first check after the road opens.

## Two more causes

- **Witnesses of singles.** A member's last vote on a stopped log pinned the statement in which it was first seen, for good. A witness now moves on to the latest statement, and goes once its claim is final.
- **The shared cache.** The cluster's charger processes each had the simulator's cache of verified values, which a real charger lacks. It was removed after the run below.

## Result

`full-faults` 2 on 28 machines of 8 cores, without machine faults, at `f133c36` with a temporary probe. One run; the gains of the checkpoint and of the witnesses were not measured apart.

| Day | Median resident memory | Members | Statements that members pin, median |
| --- | --- | --- | --- |
| 5 | 106 MB | 44 at most | 177 |
| 10 | 135 MB | 44 | 202 |
| 15 | 141 MB | 44 | 415 |
| 18 | 143 MB | 44 | 482 |
| 23 | 143 MB | 44 | 484 |

The peak of the 1,710 honest chargers was 146 MB at the median and 205 MB at most. No charger stalled. `check` passed at 0.99 / 1.00 times the limit, C0979 with its 16 contacts included. Tampered processes reached 391 MB; the largest are those that keep two histories.

Seed 3, at `ac6ef3c` and without the shared cache, gave 141 MB at the median and 181 MB at most (`docs/reference/cluster.md`).

The pinned statements rise in the drain, because groups go quiet at different times and each keeps its last witness. That is bounded by 114 per member, and was left.

## A gap that the new tests found

With all members alive, the charger that *owns* a wide set never finalized. It needs 140 signers that no other charger wants, and phones keep only the 128 newest such statements. On a fixed route the same twelve were always the oldest.

| Option | Verdict |
| --- | --- |
| Evict at random, by the contact's salt | On paper: the chance to survive falls exponentially with the hops |
| Sign again every week | On paper: on a fixed route the order of signing repeats |
| **Exempt 64 signers from eviction, and change them every four days** | Chosen. Clocks need to agree only within about a day. With 1,800 wanted signers a full rotation takes 116 days, which is slow but not never |
