# A third look at the uploads to quiet chargers

**Decision.** The order stays. No order of the same bytes gained more than 2 h at the percentile that decides the p99. **The aim of 1.3 times the limit on `low-traffic` is missed:** it needs 40 to 50% more bytes per visit.

## Method

A temporary probe saved each phone before its visit to a quiet charger. A replay gave those phones to new chargers with other rules, through the product's own code, in 13 s instead of 22 minutes. Every variant has the same visits and samples, so there is no noise between rows, but the phones stay as they were. Quiet chargers sold nothing. After its first 25 visits of the drain, a charger of Quiet kept one in five hours.

| Proxy | Command | Chargers |
| --- | --- | --- |
| Quiet | `low-traffic --seed 1 --low-traffic-share 0.08 --drain-days 4`, with `--allowance-days 3` | The 22 with under two visits a day. Their 62.5th percentile corresponds to the p99 of `low-traffic` |
| Short | `full --seed 1 --chargers 300 --days 4 --drain-days 7 --window-bytes 70000`, with downloads by destination. Eight chargers keep 15 to 44 visits | The 13 with under 12 visits a day |

Both precede the denser summaries and statements.

## Why a pair is late

The pairs of Quiet, 105 h after the sale:

| | Share |
| --- | --- |
| Final | 55.7% |
| Not final with unlimited uploads either: no visitor has had it | 30.3% |
| A visitor during sales had the entry, and its window was full | 9.8% |
| The same in the drain | 1.1% |
| The charger holds the entry, without the statements or a certificate | 3.1% |

A full upload during sales has 221 kB of entries, 48 kB of statements, 21 kB of certificates, 5 kB of summaries and framing, and 32 kB of records, which only fill what the entries leave. At eight chargers whose visits were listed, five of 40 short uploads had a gap in any log.

## Options

Hours at p50, p62.5 and p90 of those chargers' pairs. Each row is alone, unless it names others.

| | Quiet | Short |
| --- | --- | --- |
| Today | 95.8; 119.7; 238 | 105.7; 120.3; 189 |
| 15% more window | 92.6; 115.0; 223 | |
| 50% more | 84.8; 101.7; 206 | |
| 30 times the window | 76.4; 94.1; 170 | 95.9; 105.3; 154 |
| A: certified entries never precede the statements of later valleys | 93.5; 119.1; 245 | 105.7; 120.2; 189 |
| A, and no certificate ahead of entries unless the charger is overloaded | 92.5; 118.0; 244. Certification at p90 takes 236 h, not 186 | |
| B: valleys with a gap last | With A: 93.4; 118.9; 245 | 105.2; 119.7; 187 |
| B, and the smallest lag first | With A: 93.5; 119.3; 245 | 107.1; 120.4; 189 |
| B, and the greatest lag first | | 106.8; 120.4; 189 |
| A and B, by uncertified entries per byte | 94.2; 120.0; 247 | |
| A, and skip a valley that does not fit | 93.5; 119.2; 246 | |
| The certificate of each valley with a gap | 95.8; 119.7; 238 | 105.7; 120.4; 189 |
| 15% for the certificates with the greatest lead | | 105.7; 120.4; 190 |
| C: records after all entries and blocks | 95.6; 119.4; 237 | 105.6; 120.3; 188 |
| Overload ends once today's windows hold the backlog | 95.8; 119.7; 237 | |
| Statements from a lead of 4 h; 30 h | 95.8; 119.8; 238 | 107.2; 121.3; 191, and 105.1; 119.1; 186 |
| Statements get 20%; 50% | | 110.6; 123.2; 192, and 105.3; 120.5; 193 |
| B and C, with a lead of 24 h | 95.7; 119.3; 236 | 104.5; 119.0; 186 |
| B and C, with certified entries first only from two windows | 94.0; 118.6; 240 | |

- **Wrong guess: the rules for certificates cost the 10 h** by which seed 11 is slower than before release 0.4.0. Without them the proxy gains 1.7 h.
- **Wrong guess: the drain is slow,** because an overloaded charger takes records before distant entries. That is at most 1.1% of the pairs.
- **Each percent of window gains 0.3 to 0.36 h.** Free statements would gain about 5 h, and [blocks without signatures](quiet-chargers.md#a-second-look) about 3 h. Seeds 11 and 13 need 17 h.
- The order of a short upload to a busy charger was not varied.

## With the denser summaries and statements

`low-traffic` 11 with `--allowance-days 3`, also with the downloads by destination, takes 44.0 / 117 h, which is **still 1.51 times the limit** at p99. The published figure is 44.1 / 118 h. Certification takes 108 h at p99 instead of 112. That is one run, cut after four days of its drain, so both checks of promise 6 are inconclusive. Seeds 12 and 13 were not run.
