# Downloads by destination

**Decision.** In a short window, an authenticated phone names the valley that it visits next. Its download omits the authorizations that this valley has no validator for, or that four fifths of its
validators claim to have echoed, and defers the valleys on its side. [The rules](../../../docs/reference/gossip.md#priorities).

**Problem.** In `full` at 250 kB, authorizations take 38 of the 150 kB of entries and statements in a download. They travel until a blocking set has accepted the entry, about two days after the
local validators have echoed it, and also towards valleys that discard them.

## Results

Hours at p50 / p99, one run each, without any other change to gossip. The proxy is `full --chargers 300 --days 4 --drain-days 7 --window-bytes 70000`. No check fails in it.

| Proxy | Before | After |
| --- | --- | --- |
| Seed 1, on which the options were compared; it still weighed signers | 79.6 / 139 | 73.4 / 124 |
| Seed 3, on which nothing was tuned | 87.4 / 155 | 79.2 / 143 |

The last three columns are of a model that counts bytes, in which every phone names its destination. Its two faster runs of `full` also trim for valleys with under four validators.

| Rules | Proxy, seed 1 | Model: the same | 600 chargers, 115 kB | `full` 66, 250 kB |
| --- | --- | --- | --- | --- |
| None | 79.6 / 139 | 76.6 / 127 | 73.6 / 136 | 73.6 / 133 |
| No authorizations that four fifths have echoed | 77.1 / 136 | 74.2 / 123 | 71.9 / 126 | |
| None that the destination has no validator for | 76.3 / 126 | 75.1 / 123 | 71.9 / 134 | |
| Both | 74.8 / 122 | 73.0 / 126 | | 71.7 / 122 |
| Both, and valleys and signers on the destination's side count 0.3 times | 73.4 / 124 | 71.5 / 121 | 69.0 / 128 | 71.1 / 124 |
| **The same without the signers (chosen)** | Only seed 3 | 71.4 / 122 | 69.2 / 126 | 71.1 / 123 |

**The proxy overstates the gain at p50.** In the model it is 5 h with 300 chargers, 4.4 h with 600 and 2.5 h with 1,800, because authorizations are 38% of a download's entries and statements in the
proxy and 25% at full size. Distances by position do as well as those by past crossings (69.0 / 128 against 69.1 / 127).

## Faults

The rules apply only in a short window, so the usual scenarios with faults do not reach them: `valley-liars` with 100 chargers, two days and its own window gives the same `finality.csv`. These have 150 chargers.

| Scenario | Window | Before | After | Failed checks, before; after |
| --- | --- | --- | --- | --- |
| `valley-liars --days 4 --drain-days 10`, seed 21 | 40 kB | 124 / 204 | 121 / 191 | None |
| `busy-liars --days 4 --drain-days 8`, seed 22 | 40 kB | 122 / never | 121 / never | 232 receipts not final at the end, and a late proof; 35 receipts |
| `lost-valleys --days 5 --drain-days 10 --destroyed-valleys 1`, seed 24 | 40 kB | 134 / 287 | 132 / 240 | `certified_heads_everywhere`, 13 times; 4 times |
| `closure --days 7 --closure-days 4 --drain-days 12`, seed 25 | 58 kB | 108 / 216 | 99.9 / 202 | None |
| `closure --days 8 --closure-days 4 --drain-days 8`, seed 23 | 40 kB | 258 / never | **263** / never | 29,936 receipts not final at the end; **30,663** |

The last run is 2% worse. Its windows carry less than the ledger's growth, so two fifths of the receipts are not final either way. The cause was not found; a guess is that overdue logs then repeat
what earlier downloads omitted. In `busy-liars`, the flooding charger was convicted on day 8 before, and not within the run after. Both `closure` runs convict one more charger than before.

No liar of the simulator claims false echoes. The tests in `download_destination.rs` have them.

## Design

- **Gaps.** A phone reported the first entry whose authorizations it lacks. After one trimmed download, each later one would have repeated all entries from that gap on. So in the valleys that the
  charger names, it reports the end of its last authorizations.
- **False claims, and transit.** Echoes are only claimed, and a validator may be reachable only through a valley that needs nothing. The charger therefore stops naming a valley once a log there is
  not accepted after three to four days, and phones then fill their gaps. Those days are what liars can cost. Requests of chargers, uploads and eviction are unchanged.
- **Four fifths.** 16 liars then withhold from at most 4 honest validators of 72, which leaves the fast quorum of 51. A valley with fewer than four validators is not trimmed by echoes, or one
  liar could stop the transit through it.
- **Privacy.** The ledger already shows a charger where an authenticated driver charges. An anonymous phone names nothing, not even that it stays, and gets the whole download.
- **Older releases** skip both extensions. Four chargers and two phones of a roster of 300, with 50 kB windows, sold and synchronized in every pairing with release 0.5.0 while the request was sent.

## What did not help

| Variant | Effect, against all three rules |
| --- | --- |
| Half of the validators instead of four fifths, in any valley that has one | Proxy 72.3 / 122; model at full size 70.5 / 121. About 1 h, but 16 liars could then withhold from 16 others, and break the fast quorum |
| Statements also by the time since their signing, and a quarter of the download for them | Proxy 73.7 / 120. The model had promised 1.9 / 8 h with 600 chargers. The first alone gains 1 h at p50 in the model at both sizes, and was not simulated alone |
| Model, 600 chargers: a destination from 2% or 15% of the visits; a weight of 0.1 | Under 0.2 / 2 h |
| Commuters with a partition bias of 1 | +0.8 / +5 h |
| Valleys with authorizations twice, for commuters; for the others | +0.2 / -4 h; +0.1 / +8 h |
| More statements for commuters; no pieces under three entries | +0.5 / -5 h; +0.5 / +2 h |

Not built: a charger that validates nothing could request authorizations from above a gap. It already keeps those that come with new entries.
