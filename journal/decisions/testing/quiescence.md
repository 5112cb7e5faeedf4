# When the ledger stops growing

**Decision.** A charger acts on an old order only at a purchase, so the ledger stops growing soon after the last sale.

**Problem.** Ledgers can be equal only once no entry is younger than the time to finality. The run of `full-faults` seed 2 on 128 machines ended with 264 of 1,672 chargers one entry short, and swarm seeds 2409 and 4572 failed in the same way.

The record of that run is gone, so its cause is inferred. Its charger with 16 contacts was two weeks behind, and had its last contact at hour 499 of 576. An entry from then is 77 hours old at the end, about the median time to finality. Its last close was due at hour 246, so a transfer request that it had only just received is the likely entry.

## What can appear after the last sale

| Source | Before | Now |
| --- | --- | --- |
| A request that reaches a lagging source | At any contact | Up to 3 days after the order, then at the next purchase |
| A request that was declined, and is seen again after a restart | At any contact | The same |
| The `TransferIn` that collects a repayment, also one that a liar releases late | At any contact | Up to 5 days after the order, then at the next purchase |
| Any other `TransferIn`, a deposit, a key | Only with a payment or a transfer of that driver | Unchanged |
| An order that funds a plan, at a contact without a purchase | For 14 days | For 3 days |
| Travelling orders, handed over at a contact that fetches a lost receipt | At any time | Not handed over |
| An own entry whose first carriers were all lost | Left only with a download that had budget to spare | The last 64 unsettled entries leave with every phone |
| A close | At the first contact after the meter stops, or after recovery from a disk fault | Unchanged: the bill is wrong without it |
| A liar's valid entry, or its release of a withheld one | At any time | Unchanged: nothing can prevent it |
| An office record | Blocks only an entry that cites it, and travels with that entry | Unchanged |

The timeouts compare the order's nonce, which is the wallet's minute, with the charger's clock. No safety rule depends on them, and no order is dropped.

| Option | Verdict |
| --- | --- |
| Drop stale requests | On paper: the wallet has already counted the credit as moved. |
| Act only at purchases | On paper: quiescent at once, but a charger without customers would never release credit, and every debt of the last days would stay open. |
| Timeout, then the next purchase | Chosen. While every contact is a purchase, it changes nothing. |

## Measurements

`cowbridge sim` with a temporary probe that printed each entry appended at a contact without a purchase. Sales end at hour 240, the trace at 576. "After" also includes changes to the encoding.

| Scenario | Closes | Requested transfers | Last entry, before | After | Served share, before / after |
| --- | --- | --- | --- | --- | --- |
| `medium-faults` seed 1 | 270, until hour 251 | 32, until hour 273 | 273 | 273 | 92.9% / 93.0% |
| `small` seed 1, 67 kB windows, its 6 quietest chargers thinned to about 16 contacts | Until hour 273 | 7 at hours 395 and 445, of orders from hours 155 to 235 | 445 | 273 | 96.8% / 96.8% |

No other kind of entry appeared in the drain of `medium-faults`. It has no charger that lags enough, which is why it never showed the fault. Both thinned runs ended with equal ledgers: that scenario shows the late entries, not the failed check.

In seed 2409 the chain was request, transfer, finality, repayment, and repayments were still being collected at hour 351 of 432.

The undelivered own entry was found by reading. `old_own_entry_that_no_phone_has_delivered_leaves_with_a_short_download` fails without the fix. Its first two versions passed without it, because the per-log cap made the whole download fit.

## A deposit after a replacement grant

Swarm seed 7 failed once a garbage phone drew other random numbers. The office replaced a destroyed charger's credit at hour 292 of 383, a debtor's charger deposited its part at hour 326, and that entry was
final at only one charger by the end. The product did what it promises; the test had assumed that no honest entry starts in the drain's last 8 days. For such a deposit alone, the swarm now continues the trace, and then demands every check.

## Reports of a backlog

`full` seed 11 at 500 kB failed `equal_ledgers`: 14 chargers had not finalized the last two entries of the quiet C0965. **Wrong guess: short windows fail to spread a quiet log's last entries.** The ledger showed that both were
reports, written days after the last sale: one of a backlog, and one of its end. That source of entries was added after the table above. At 250 kB on seed 1, two such reports left 1,204 and 912 chargers short.

A change of the backlog now causes an entry only at a purchase, even a refused one. A charger that only relaying phones visit therefore reports no backlog, and has no customer who waits for it.
Clock offsets, station faults and disk space still report at any contact: they do not depend on the gossip.
