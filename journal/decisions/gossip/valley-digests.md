# Digests of valleys

**Decision.** One more round trip compares salted digests of up to 64 groups of valleys, and then of the valleys in the groups that differ. Both summaries list only the valleys
that differ, as far as three windows can carry the differences, and each end fills in the rest from its own tips. The planners still read whole summaries. The digests are computed
per contact, in one pass over the tips.

**Problem.** A summary had a position per log, per signer and per valley. An empty contact measured 11 kB at 1,800 chargers and 50 kB at 8,000. On `triple` 62, summaries were
46 kB of a download and 50 kB of an upload, which is 37% of that.

## The roofline

For 18,000 logs in 400 valleys, with 67 sessions a day each and a window of 2 MB. These figures are computed, not measured.

| | Lower bound | Whole summaries | Digests |
| --- | --- | --- | --- |
| An empty contact | 0.4 kB: the handshake, the signed `Hello`, and one digest | About 170 kB: 7 B per log, 7 B for each of 4,500 signers, 6 kB of checkpoints | 0.67 kB, measured |
| One new entry | 0.1 kB more | The same | 1.2 kB, measured |
| The usual contact | 7 kB. A day of a valley takes 28 kB, so a window moves 70 valleys, whose 3,200 logs need a byte for the length and one for a fork each | About 180 kB, or 9% | About 90 kB, or 4.5%: 5 kB of digests, 60 kB for 210 valleys, 15 kB of signers, 10 kB of checkpoints |
| CPU, both ends | 0.1 ms for the key exchange and one signature, if nothing has changed | | 3.5 ms, measured |

The usual contact lists three times the valleys that it moves, because the download ranks valleys by the phone's positions. `LISTED_WINDOW_COUNT` trades that choice for bytes, and
has not been tuned. The phone's `needs` come on top, and follow the window, not the roster.

## Options

| Option | Result |
| --- | --- |
| One digest per valley, without groups | 0.8 kB at 400 valleys and 4.4 kB at 100,000 chargers, so it misses 3 kB at any size. Groups cost no further round trip, because the phone answers them with valleys |
| The phone's digests in `Begin`, to save the round trip | `Begin` shares a flight with the sale's last request, and the phone would have to load its cache before that |
| Groups of consecutive indexes | They need no valley names, but later enrolments scatter a valley over all groups |
| Positions relative to a certificate | It saves about one of 7 B per log, and only where both ends hold the same certificate. Not built |
| Listing every valley that differs | It loses nothing, and is what happens below 2,560 logs. At 18,000 nearly all differ, so it saves nothing there |
| A fixed share of the window for positions | On `rural-tenfold` a log has some 200 B of news, so a window moves 10,000 logs, and a share of 2% would leave it half empty. The limit is therefore on the estimated differences |
| A sum of unsalted hashes, kept incrementally | Several liars in one valley could cancel their differences by a generalized birthday search. A salted sum of linear terms has the same fault, so the term is nonlinear |
| A cached BLAKE3 hash per valley | The charger would save its pass, an estimated 0.4 ms. But a phone would hash 0.7 MB per contact, or keep 13 kB of digests. Not built |

## Gains

`cargo test --test harness valley_digests` builds the state: every log has an entry, every valley a certificate, and every fourth charger is a requested signer. Times are CPU time
in the test profile, on a machine under heavy load. The unchanged loading of the cache varied by a factor of 1.7 between the two measurements, so read them as approximate.

| Chargers | 60 | 1,800 | 18,000 |
| --- | --- | --- | --- |
| An empty contact, bytes | 416 | 569 | 666 |
| A contact with one new entry, bytes | 633 | 1,054 | 1,242 |
| An empty contact at both ends, with digests and planners that read every log | | 0.72 ms | 9.4 ms |
| With positions and plans for the listed logs only, and cached ranks of certificates | | 0.35 ms | 3.5 ms |
| The phone's save after one new entry, bytes | 178 | 181 | 184 |
| The same save after an empty contact | | 0.04 ms | 0.6 ms |
| The app's start: decoding the roster and opening the wallet, with the charger map | | 1.2 ms | 26 ms |
| With the map built on demand | | 0.9 ms | 9 ms |

`sim`, one run each, before and after. Hours are p50 / p99. No valley is skipped at this size, so only the bytes differ.

| Workload, seed | Hours before | After | Summaries of the run before, MB up / down | After |
| --- | --- | --- | --- | --- |
| `medium --days 2 --drain-days 5` 5 | 44.1 / 66.1 | 44.1 / 66.1 | 308 / 263 | 200 / 152 |
| `low-traffic --days 3 --drain-days 6` 7 | 42.6 / 63.4 | 42.6 / 63.4 | 410 / 350 | 302 / 236 |
| `medium --days 2 --drain-days 6 --window-bytes 60000` 6 | 71.3 / 102 | 71.3 / **104** | 407 / 311 | 328 / 228 |

The last workload fails `equal_ledgers` both times, because its drain is too short for such windows. I expected short windows to gain. They did not: while sales run, every valley of a
small cooperative differs, so the bytes are probably saved in the drain only.

## What still follows the roster

- **CPU.** An empty contact takes about 0.2 µs per log, in a dozen passes of 2 to 9% each: the tips and their digests at both ends, the expansion, `Arrivals::record`, the phone's needs, and the commit's
  `wake_blocked_logs` and `retain_notices`. On `triple` a real contact took 76 ms.
- **A phone's visits** keep 2 B per listed or equal log, for up to eight chargers. Skipped valleys take nothing, nor does a busy charger after about ten stops.
- **Convictions.** `Begin` and the charger's summary each list every convicted charger, so an empty contact takes 5.1 kB with 900 of them. A valley with a forked log can also differ for good.

## The phone's files

The register held every public record, signer, visit and proof, and each save rewrote it. Public records are now appended to two copies. Signers and visits are partitions, which load
with the cache, and a new visit is coded against the last. Evidence is written when it changes.

The partitions of entries stay divided by log index. Their frames hold only changes, so a division by valley would write the same bytes. Nor could it load less, because the digests read
every tip. A save now skips the partitions and chains that the baseline still shares.

An enrolment gave each simulated phone its own charger map and valleys, about 1.5 MB at 18,000 chargers. The phones of one process now share both.

## Wrong guesses

- A skipped valley first read exactly like an equal one. A sender then omitted the hashes of its certificate, as if the peer held the entries. `LogPosition::is_skipped` tells them apart.
- Equal tips do not mean that nothing is to be sent: one end can lack the authorizations, and the upload can lead to a new statement or signature. Hence the positions that are listed in any case.
