# Gossip for regional quorums

**Decision.** A short download takes fewer valleys, each a day deep, from a partition that is fixed per phone. This entry covers release 0.2.0.

With one backbone, gossip was within 1% of its limit, and that limit was 74 / 93 h. [Regional sets](../validators/regional-plan.md)
lower the limit to 48 / 69 h. This file is about reaching it, and about how little window that needs. All figures are
hours at p50 / p99, from one run of `sim` each.

## Each change's own gain

On `medium` 2. Each row includes those above it.

| Change | Whole window | Limit | Half | A quarter |
| --- | --- | --- | --- | --- |
| Release 0.1.0 | 75.1 / 93.8 | 74.4 / 93.2 | 89 / 113 | 151 / 260 |
| The new gossip, with one backbone and two exchanges | 75.2 / 93.9 | 74.3 / 93.1 | | |
| Regional sets | 56.5 / 76.8 | 56.3 / 76.4 | | |
| Fast quorums | 48.5 / 70.3 | 48.1 / 68.5 | 54.5 / 86.5 | 99 / 230 |

So with the whole window, the quorum sets give the whole gain. The gossip rules matter only when it is short.

## The least that a contact must carry

An estimate at full size, per day: 120,000 sessions at 7 B are 0.85 MB, and 1,800 signed heads with their headers 0.16 MB. The
authorizations of the five or so valleys whose validators are near add 0.3 MB. Statements of about 570 validators add
0.2 to 0.3 MB if each is carried once. So a charger must *learn* about 1.5 MB a day, where 0.1.0 needed 3.4 MB. At 67
contacts a day that is 22 kB per upload.

A *download* cannot be that small, because the phone does not know which charger it will meet next, or what that one
lacks. To be useful anywhere it must hold everything new since its last plug-in: a third of a day's entries, 0.4 MB, plus
one head per log and one statement per validator, since nearly all of those have changed by then. That is about 0.8 MB
per download, and 0.13 MB at the scale of `medium`, where we measure 0.08 MB (2 kB of summary, 3 of records, 19 of
statements and 56 of segments); many plug-ins follow the last within hours. On `full` the mean is 0.33 MB, the days without sales included. At 500 kB, therefore, a phone often cannot carry
everything, and the question is what to leave out.

## Short windows

A full-size run needs 50 GB, so the rules were tuned on a proxy: `full` 1 with 900 chargers, 250 kB, 5 days of sales and
6 without. Its limit is 47.0 / 67.7.

Release 0.1.0 sent the newest entries of every log. When the window is short, those no longer reach back to what the next
charger holds, and are useless there. Now a phone takes fewer valleys, each deep enough.

| Variant | Hours | Decision |
| --- | --- | --- |
| First version | 60.0 / 99.7 | |
| No fetching for lagging chargers | 60.7 / 97.0 | With a short window every charger lags, so all phones fetched for all of them |
| Fetching only for low-traffic chargers, or those far behind | 60.6 / 96.9 | Kept |
| Nearby valleys first, with 12/16 of the download | 60.7 / 102 | |
| with 3/16 | 61.1 / 94.8 | |
| with none | 61.1 / 94.6 | Priority deleted. The guess was that the validators' exchanges matter most; but they need few bytes, and the last crossing was starved |
| Least depth of 3 h | 65.5 / 116, `check` fails | |
| 12 h | 61.2 / 101 | |
| 36 h; 48 h | 61.3 / 94.9; 61.5 / 95.4 | 24 h kept |
| Statements get 1/8 | 72.9 / 111 | |
| 3/8 | 57.4 / 97.1 | 1/4 kept, for the p99 |
| Own valley not first | 62.9 / 95.3, `check` fails | Kept |
| A random first valley per contact, instead of a fixed one per phone | 63.9 / 98.6 | Fixed kept: it leaves no gaps on the phone |
| Authorizations to low-traffic chargers too | 61.1 / 97.5 | Stripping kept |
| No separate shares for low-traffic chargers | 61.1 / 95.4 | Kept |

## Each rule removed in turn

Seed 2, which the tuning had not seen: `medium-faults` at half the window with 8 + 10 days, `uneven`, and `closure`
shortened to 18 + 12 days. A p50 is shown only where it moved. "Proof" means that some proof missed one charger by the
end, and "ledgers" that the final ledgers still differed.

| Without | `medium-faults` | `uneven` | `closure` | Decision |
| --- | --- | --- | --- | --- |
| Nothing | 64.6 / 96.0 | 46.3 / 68.7 | 61.4 / 357 | |
| Authorizations only near validators | 69.9 / 121 | 69.3 | 62.5 / 359 | Kept |
| The phone's fixed partition | 65.5 / 97.4, ledgers | | 358 | Kept |
| Own valley first | 65.2 / 96.3 | | 359 | Kept |
| Accused prefixes first | 96.7, ledgers | | | Kept |
| The download's reserve for those | 95.6, proof | | | Kept |
| Stripping for low-traffic chargers | 96.3 | 69.5 | 358 | Kept |
| Shares for low-traffic chargers | 64.5 / 95.5, proof | 68.6 | 358 | Kept |
| The valleys that a charger's drivers wait for | 95.8, proof | | 358 | Kept |
| Blocks ahead of their predecessors | 96.0, proof | | 357 | Kept (below) |
| Remembering what usual chargers hold | 96.1, proof | | 356 | Kept |
| The share for lagging chargers | 96.2 | | 360 | Kept |
| A phone's requests for its own gaps | 96.0 | | 356 | Kept: a charger now resumes its own log from them (below) |
| The bandwidth-limited mode | identical | identical | identical | Kept (below) |
| Uploading first the valleys in which the phone is furthest ahead | 64.8 / 96.4 | | 357 | Deleted |
| Nearby valleys first | See above | | | Deleted |

The evidence for the rules with "proof" alone is weak: it is one charger in one run, at the end of a short drain, and
any perturbation may tip it. They stay because they exist for quiet chargers, which these percentiles hardly see.
The urgent entries of 0.1.0 were not carried over.

Two of those rules were therefore removed on a trace made for them: `medium` 2 with 30 days of sales, and eight chargers
thinned to two contacts in three days. The figures are each charger's median hours behind the median charger, for the
three periods of ten days. Empty cells are within an hour of the first column.

| Charger | All rules | No bandwidth-limited mode | No blocks ahead of their predecessors |
| --- | --- | --- | --- |
| 20 | 47, 63, 58 | | 47, 63, 51 |
| 57 | 64, 95, 69 | | 64, 103, 87 |
| 94 | 42, 56, 60 | | |
| 131 | 108, 113, 86 | 108, 159, 95 | |
| 168 | 42, 66, 84 | | 42, 67, 103 |
| 205 | 49, 89, 62 | | |
| 242 | 59, 86, 69 | | 61, 111, 95 |
| 279 | 42, 67, 65 | | |

## Faults found on the way

- **Arrival times never aged.** Thinning the snapshots of arrivals always dropped the old ones, so "a day deep" was
  a few hours deep.
- **Fast quorums waited.** Statements are verified lazily, up to the length that could matter. That bound for accepts
  ignored the fast path.
- **A flooder's log trickled for weeks,** so the ledgers still differed when the trace ended: `closure` 1 and
  `busy-liars` 2, which therefore count as tuning seeds. Two guesses were real faults, but not the cause: floods were
  relayed newest first, and a charger sent every phone the same start of its own log. Both are fixed, and `busy-liars` 2
  still failed. A trace of that log then showed that the flooder planned the right entries, and no phone got them. The
  tampered link resends statements uncoded, so the turn overflowed and lost its segments. The flooder was withholding its
  flood by accident, and only receipts leaked it. It now sends its segments first, and both seeds pass. **That repairs
  the adversary, not the product,** and a model's review judged it less strict: a real charger can still release its own log
  as slowly as it likes, and `check` then finds ledgers that differ in that log at any fixed end. Honest logs were equal.
- **The simulator** read a journal that it had discarded, which took a charger out of service.

## Missed

- **`full` at 500 kB: 67.4 / 120 on seed 2 and 65.8 / 111 on seed 3,** against a target of 76 / 96, and 118 / 168 in
  0.1.0. On seed 2 the median charger is at 67 h
  and 97% of the chargers are within 80 h, so the tail is the quietest 2%. They need 1.5 MB a day from two or three
  visitors, each of whom carries only some valleys. The proxy gave 61 / 95 and misled, probably because it had half of the days of sales,
  so backlogs had less time to grow. Erasure codes across phones, or phones that know a quiet charger's schedule, were not tried.
- **`closure` 3 fails `check`.** Its quietest charger has 30 contacts in 42 days. Release 0.1.0 was tuned on this seed,
  and passed with 230 kB to spare. The final ledger has since grown by about 7%. Sparing that charger all relay work and
  halving the transfers took it from 136,000 to 315,000 of 559,000 final entries. It holds far more, but a statement
  counts only with all of a valley's entries. No rule was added for this one seed.
- **`closure` 7 has a p99 of 606 h,** against 600. The five other seeds have 562 to 589.
- **Two windows in three days** was measured on `medium`, not at full size, and `full-faults` on one seed, plus one with the
  busiest chargers lying.

## The rest of the gap

Delivery alone takes 27 / 48 h, and gossip is within 1 to 2 h of this design's limit. The remaining 21 h are the wait for
the 54th of 59 validators, or for two rounds of 38, in five or more valleys. No change to gossip can shorten that.

- **Tolerate less.** Validators in the origin's valley alone finalize there 11 h sooner and elsewhere no sooner, in a
  model with unlimited bandwidth; one bad valley then stops its logs for good. One notary gives 31 / 51 h and tolerates nothing. [The curve](../../../docs/reference/slices.md#what-the-default-gives-up) has the steps between.
- **Choose validators per log,** not per valley: a charger at a valley's edge is nearer to the next valley's. It costs
  the shared digests, so more bytes per statement. Not measured.
- **Links.** A few validators with a modem would shorten every crossing, and lower the floor too. That is outside the
  premise.
- **Short windows** would gain from one aggregate signature per valley in place of 54 statements, at the price of
  pairings on small boards. Raising the statements' share above moved the p50 by 4 h, which bounds the gain from below.
