# Quiet chargers end without certified heads: a failed attempt

**Open.** `visitor_with_short_windows_brings_every_certified_head` is the expected failure.

**Who found it.** A run of `full --days 4 --drain-days 7 --window-bytes 250000`, seed 166, on real processes, with [the rule for overloaded chargers](overloaded-chargers.md).

**How it showed.** Five of 1,800 chargers, with 11 to 39 visits, failed `certified_heads_everywhere`. Three lacked heads of sales, in one to five valleys each. The other two covered every sampled sale.

**Cause, inferred from that run's record.** The rule puts certificates first in an upload, but the visitors do not have them.

- The last visits of those three were by two or three regular drivers each, with one or two contacts a day. Two of the chargers had visits with bytes to spare, more than two days after other chargers had the certificates of most of the missing valleys.
- A download gives checkpoints a 64th of the window, which is one certificate of 40, and half of what the latest updates leave. The mean was 12 kB, proposals and lists included. All certificates take 132 kB.
- Downloads stay full long after the last sale: 91% of the windows on day 9, and 62% in the last 12 hours.

Two chargers failed `equal_ledgers` too, and did end behind. One had 11 visits, whose 2.75 MB cannot hold 511,521 entries of 5.9 B. `sim` would have called both inconclusive: only a cluster adds a row of `progress.csv` at the end, which repeats the previous one if the last visit was the first of its day. The check stays as it is.

With the denser summaries and statements and the downloads by destination, the same two fail it, and five fail in their heads. One of the two then held every entry, with all but four final, but had applied only 503,654: its own valley waited for office records.

## Proxies

Each leaves its least visited chargers only a few drivers, with 15 to 44 visits in all.

| Proxy | What it shows |
| --- | --- |
| `full --chargers 300 --days 4 --drain-days 7 --window-bytes 70000`, seed 1 | A 64th holds no certificate, and the visitors of the two quietest chargers have almost none until hour 200. All heads then arrive, so it does not repeat the failure |
| [Wide](../../decisions/gossip/distant-valleys.md#in-the-simulator), seed 2, following all | Three of 12 quiet chargers end far behind in their heads. Most others lack about 500 entries of the stalled valley below |

## What was tried

A phone that fetches for a lagging charger took certificates, greatest lead first, with three quarters of what the latest updates left. One run each:

| | Before | With it |
| --- | --- | --- |
| Entries beyond the certified heads at the end, at four quiet chargers of Wide | 27,840; 18,015; 4,329; 499 | 6,726; 18,145; 5,472; 1,696 |
| Finality on the first proxy, p50 / p99 | 73.4 / 146 h | 73.4 / 146 h |

One charger gained and three lost, so it was not adopted. By reading, the rule applies only once the charger reports a lag, and only at the contacts that draw it. Giving every download the bytes [cost 4 h at p50](../../decisions/gossip/lagging-chargers.md#short-windows).
Untried: fewer rounds while windows are full, so that a carried certificate stays current for longer.

## Two related failures

- **A charger that has lost most of its visitors, with 5,400 chargers.** It was not rerun. In the first proxy, the quietest charger ends with every head and 74% of the entries: its visitors have gaps where its logs end.
- **The last certificate of a distant log, in Wide.** The rerun decides nothing, because the first run's quorum sets were not recorded. The six nearest valleys by distance gave one valley two halves of validators with three crossings between them, and its logs were not final everywhere in time.
