# What a phone carries

**Decision.** This is the policy of release 0.1.0. A phone's fixed partition and stripped uploads to quiet chargers come from here; [Gossip for regional
quorums](regional-gossip.md) replaced most of the rest.

**Problem.** A phone moves 6 MB a day, and the cooperative makes about 5 MB of news a day at 40 B per session. In a model that only counts bytes, downloads to the
phone used 60% of the link's capacity, uploads 3% and statements 4%. The model has no faults, forks or office records, phones learn contact rates for free, and
the policies were tuned on the traces that they were measured on.

Hours to finality on `medium` at 40 / 14 B, p50 / p99 / max. Unlimited bandwidth gives 78 / 98 / 140. Seeds move p99 by about 2 h.

| Policy | Result |
| --- | --- |
| Chosen: statements first; upload oldest first; download the charger's own log, what the home valley and quiet usual chargers lacked, the latest arrivals back to 96 h, then the minimum over 8 usual chargers | 82 / 105 / 171 |
| The same without the home-valley and quiet-charger steps | 83 / 107 / 168 |
| The same as chosen, without the 14 B form | 82 / 109 / 184; with sales continuing, max 328 against 168 |
| The same as chosen, with one digest for voted and accepted | 84 / 116 / 213 |
| The same as chosen, with statements after ranges | 111 / 148 / 205 |
| The same as chosen, at three quarters of the window | 88 / 113 / 213 |
| First guess: half the budget for the latest arrivals, then three usual chargers, logs in random order | 86 / 113 / 235 |
| By creation time, up to 72 h old | 6% of pairs never final |

- Without the last step (the minimum over usual chargers), some chargers never converge after a closure.
- Waiting for a whole digest group is about half of the gap on `medium`, but under 1 h on `full`. Groups of 8 gain nothing once their digests are paid for.
- Sending quiet non-voters everything in the 14 B form cut the maximum to 146 h.

## In the real system

Everything above came from a model. What follows is `cowbridge sim` with the searched quorum sets, one run each, on seed 1: hours at p50 / p99. The limits are 72.9 / 94.0 on `medium`, 67.6 / 91.7 on `uneven`, 86.4 / 549.4 on `closure` without its faults and 96.2 / 554.3 with them.

The first version was the model's policy: latest arrivals first, half of the download for a lagging charger, everything else for the usual chargers.

| First version | Result | Over the limit |
| --- | --- | --- |
| `medium` | 74.9 / 97.6 | 1.03 / 1.04 |
| `uneven` | 68.8 / 138.8 | 1.02 / 1.51 |
| `closure` without faults | 95.1 / 640.4 | 1.10 / 1.17 |
| `medium`, half window | 106.1 / 189.1 | 1.46 / 2.01 |
| `medium`, quarter window | 271.9 / never | |

On `medium` a download averaged 118 kB and an upload 8 kB, and 97% of the uploaded entries were new to the charger. So at least 92% of what phones download is never delivered anywhere. That is the price of not knowing the next stop.

### Quiet chargers: the upload is the bottleneck

The model had found the download to be the bottleneck. On `uneven` it is not: a charger with two visitors a day cannot take 600 kB of news with authorizations through 333 kB windows.

| Change, on `uneven` | p50 / p99 / max |
| --- | --- |
| None | 68.8 / 138.8 / 322 |
| Only: groups furthest behind first, and accepted entries before newer ones | 68.8 / 133.9 / 314 |
| Only: a charger that nobody trusts takes entries without authorizations when the window is short | 68.9 / 99.0 / 222 |
| That, with the groups sorted, and a sixteenth instead of an eighth reserved for the download | 68.9 / 97.3 / 215 |
| And accepted entries first | 68.9 / 96.7 / 198 |
| And stripes (below) | 69.6 / 95.1 / 152 |

**Wrong guess.** Every untrusted charger was first allowed to take stripped entries. It cannot relay them until they are settled, and at half the window that made the p50 worse (115.7 against 106.1), because busy chargers are the relays. Now only chargers with more than two hours between visitors do. Thresholds of two and four hours gave the same figures.

One charger of `medium-faults` seed 3 has 28 contacts in 24 days, and ended 11% short of the ledger. It converged after four changes, made together: it reserves only a 64th for the download; it gets a sixth instead of a third in statements while it lags; phones spend spare budget on the gaps in their own cache; and settled entries are uploaded stripped.

### Short windows: stripes

With half the window, the latest arrivals of every log reach back about four hours. The next valley is further behind than that, so the pieces continue nothing and are useless.

| Policy at half the window | p50 / p99 |
| --- | --- |
| Latest arrivals of all logs | 115.7 / 178.0 |
| At least 24 h, for as many groups as fit, from a random group | 120.5 / 182.9 |
| The same from a group fixed per phone (a stripe) | 103.8 / 150.9 |
| Stripes, at least 48 h | 108.4 / 164.7 |
| Stripes, never leaving a gap | 110.3 / 162.6 |
| Stripes at 24 h, a sixth instead of a third for statements | 107.8 / 146.3 |
| Stripes at 24 h, a quarter for statements, a fifth for lagging chargers, stripping only at quiet chargers | 99.2 / 140.6 |

At the full window stripes cost 0.2 h and save 8% of the downloaded entries.

**Failed: backpressure.** A commuter's phone remembers the other valley's lengths, so it could ask first for the groups in which this charger is furthest ahead, and skip what the other valley has. That should have doubled its useful capacity.

| | Half window | Quarter window |
| --- | --- | --- |
| Stripes | 99.2 / 140.6 | 220.7 / 383.7 |
| Backpressure | 100.0 / 138.7 | 241.3 / 384.9 |

It gained nothing and was removed. The likely cause, not confirmed: all commuters between two valleys choose the same groups, and a ranking that changes at every stop leaves gaps in all of them.

### After a closure: phones carried authorizations that nobody needed

A phone keeps entries in the form in which it got them, usually fresh, with authorizations. Three weeks later it uploaded them that way too, at 2.7 times the size. The summary now says how many missing entries are settled, and the phone strips those.

| `closure` | Before | After (with the four changes above) |
| --- | --- | --- |
| Without faults | 94.3 / 644.3 | 93.6 / 606.6 |
| With faults | 99.4 / 665.9 | 98.3 / 626.3 |

Then the shares were varied for a charger that is more than a window behind (`closure`, p99; 626.3 before):

| Change | p99 |
| --- | --- |
| Only: an eighth for statements, up and down | 624.8 |
| Only: three times the record cache on phones | 629.6 |
| Only: random noise on the order of groups in an upload | 628.0 |
| Only: every untrusted charger takes stripped entries | 629.1 |
| An eighth for statements up, a quarter for latest arrivals, noise | 617.5 |
| An eighth for statements and for latest arrivals, a quarter for needed records, noise (chosen) | 612.0 |

No single change is distinguishable from chance. What helps is giving the backlog most of each download.

On the other seeds that choice gave 614.4, 659.0, 601.9 and 646.9, against 619.9, 655.2, 629.0 and 625.9 before: better on two, worse on two. The gain on seed 1 was partly chance.

### Forged interest

Statements flow towards whoever says that they want them. One flooder said that it wanted all, every charger became a publisher, and statements took 41 kB of the average download on `medium-faults` 1 instead of 19 kB. Signers that the charger of a contact does not want itself now get a sixteenth of the statements' bytes instead of a third, and 128 slots: 28 kB, and a p99 of 106.6 h instead of 110.9. Seeds 2 to 5 moved by +2.5, -3.8, -2.1 and -1.0 h, together with the change above.

Signed interest was rejected on paper: 13 liars naming 64 chargers each would still cover half of the roster.

### A charger with thirteen useful windows

`closure` seed 3 has a charger, C0193, with 30 contacts in 42 days. Fifteen follow the reopening of its road, and the first two of those phones have no outside news yet. That leaves 13 windows, 4.3 MB, for about 455,000 entries, their records and their statements: 9.5 B per entry, all included. At the budget of 14 B it cannot converge. So this seed was tuned on, and its ratios are not held out.

Each row adds to the one above, one run each. The ledger has about 561,000 entries. Any change reshuffles which phone carries what, which moves the count by about 10,000, so the small steps are not distinguishable from chance.

| Change | Entries held at the end | p99, h | `check` |
| --- | --- | --- | --- |
| None | Not recorded; 3,131 final | 667 | Fails |
| Bit-packed entries, record runs, coded statements, priority groups, statements every 4 days | 536,516 | 635 | Fails |
| The new wallet, which orders more transfers; a larger record cache | 469,000 | 639 | Fails |
| Detached blocks, expiring requests, wanted branches last | About 561,000; 522,787 final | 638 | Fails |
| A 256th reserved for the download; no statements of relayed signers | 559,000 | 637 | Fails |
| Statements every 7 days, one accusation at a time, a short summary from the phone | About 559,000; 272,052 final | 636 | Fails |
| Wanted branches last for every quiet charger that lags; no relayed interest in its summary | All | 632 | Passes, with about 25 kB of the last window to spare |

What the byte counts of its contacts showed:

- **Two windows were half empty, a week after the reopening.** The charger lacked 250,000 entries, and the phones had few of those that continued its logs. Hence detached blocks. One such window went from 9,838 entries to 28,608, in the step that also shrank the entries.
- **Requests were a fifth of the operations.** 10,853 of them kept a 64-byte signature for good. Moving it to the authorizations cut the operations from 7.89 to 6.80 B per session, and the served share stayed at 93.2%.
- **Wanted branches took up to 74 kB of a window,** with authorizations. The heads were merely ahead of the replica.
- **One missing block holds up half of the ledger.** With 2,000 entries missing, only 272,052 were final: a group waits for all its logs, and transfers tie the groups together. The priority groups therefore guarantee the charger's own log and the transfers to it, not a share of the rest.
- **An accusation was checked before the commit** that finalized what its log cites, so it needed one more visitor. It is now checked after the commit too.

| Rejected on paper | Estimated gain | Why not |
| --- | --- | --- |
| Leave out the signatures of all but the last block of a range | 15% | A fork inside such a range could not be proved from one segment, and a liar could choose to serve its log that way |
| Blocks of 128 entries | 8% | A range ends at a head, so every gap that a phone fills would overshoot twice as far |
| Adopt a final state without its entries | All of it | The charger could neither check nor relay that history |

### History on phones

At full size 16 MB held about three days of entries with authorizations, and the record cache three to five days. A charger that fell further behind could then be helped only by phones that had visited it before, which is the likely reason why one charger never converged on 128 machines. Phones now drop the authorizations of accepted entries before they drop entries, and keep 20 MB of entries and 5 MB of records.

`medium-faults` hides this, because its phones have a full-size cache for a sixth of the news. With both caches patched to a sixth, seed 2 gave 79.5 / 99.5 h against a limit of 78.3 / 97.9, and every check passed. The cache's own gain was not measured.

**A false alarm.** The first such run failed `credit_conserved`. The patch had made the cache of the office's courier smaller than its window, so it evicted everything before each upload.

### Slack for the charger with thirteen windows

The contacts of C0193 were logged again. From day 37 on, 98% of each window was entries, so little was left to trim. Two losses remained. Accusations that it could not confirm were offered again and again. And one window on day 25 was half empty, although the phone held about 9,000 entries in whole blocks beyond a gap: the charger kept only settled blocks, and its statements were older than those entries.

| Change, on `closure` 3 | Entries that the last contact brought | Unused bytes of the last window | p99, h |
| --- | --- | --- | --- |
| None | 33,740 | 14 kB | 632 |
| [Accusations](../agreement/accusations.md), changes 1 to 3, with unrelated changes to storage and statements | 16,803 | 128 kB | 635 |
| Only added: detached blocks up to 1,024 entries beyond the settled length | 10,143 | 192 kB | 633 |
| Accusations, change 4, with a new order of the download | 8,291 | 227 kB | 623 |

Every run passed `check`. Only the third row isolates one change, and its cause is visible: the entries in that window grew from 59 to 111 kB. The other steps are close to the noise of about 10,000 entries.
