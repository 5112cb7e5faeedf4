# What broke at full size

The run in `docs/cluster.md` (`full-faults` seed 2 on 128 machines) used commit `d213c12`. What it showed was fixed afterwards or is still open; the run was not repeated.

## The replay is bound by one charger's latency

A rehearsal of `medium-faults` on 20 machines of 8 cores left them nearly idle at 470 contacts a second. The longest chain of dependent events is the busiest charger's own contacts: 9,010 of 479,322 there, and 18,483 of 2.9 million on `full-faults`. Taking the office out of the order changes neither number, which was the first guess.

So the speed is one over the time of a contact at that charger, and that time is syncs. On those disks an atomic replace took 5.1 ms, a synced append 1.6 ms and a synced overwrite 0.4 ms. A sale has about seven replaces between phone, charger and simulated meter, all in one file system's journal.

| Option | Verdict |
| --- | --- |
| Wallets on tmpfs | Used for the large runs. Real phones share no disk with a charger. The price: a power loss then tests the chargers' disks only. |
| Guards as two slots overwritten in turn | Estimated at 0.8 ms instead of 5.1, for twice the bytes. Not built. |
| Several contacts at one charger at once | The product allows it, but the replay would no longer equal `sim`. |

## The office signed one record at a time

Each conviction brings a replacement grant for every driver with credit at that charger, and each grant took three syncs and a rewrite of 64 kB. Top-ups wait behind them, and their drivers wait for the top-ups. Grants of one round are now made durable together. The gain was not measured. It was not the largest stall either: the slowest host was one whose flooder signs many entries at each sale.

## The window overflowed

`medium-faults` had predicted 1.1 times the limit. The run gave 1.29 / 2.46, with full downloads from day 6 to day 12. The average download was 747 kB of entries, 269 kB of statements and 218 kB of records.

- **Records.** That is 15.7 MB per phone, for 4.5 MB of records. A phone keeps 1.5 MB, which is every record of `medium` but three days of `full`. Chargers offered it the evicted ones as news, and those evicted the newer ones. A phone now counts everything as old as an evicted record as known, and a charger that waits for a record counts as lagging. Scaling the window by a sixth had hidden this, because the phone's cache was not scaled.
- **Statements.** Forged interest made every charger a publisher (`carry-policy.md`).
- **Floods.** 13 flooders wrote 558,215 times.

The first two are fixed, but the effect at full size has not been measured. Without faults, `sim` was at 1.03 even with the record churn.

## Memory ran out

Machines had 12 GB for up to 18 chargers and 483 phones. Use passed 10 GB by trace day 11 and kept rising in the drain. One machine was lost near trace hour 370, most likely to memory, and 89 hosts were then killed and restarted to empty their relay caches. Chargers were at 200 to 270 MB by day 5, and the phones' process at 2 to 3 GB.

The growth was not profiled. Two causes have been removed since: a flooder's forged interest made every party keep a statement of every charger (`carry-policy.md`), and snapshots were built whole in memory (`contact-cost.md`). Give each machine 16 GB until a run shows that less will do.

## Headroom

Three times the news through the same window, on 900 chargers with 333 kB, takes 1.32 / 1.41 times the limit, like half the window on `medium`. Every promise holds, so the window is the first limit. 5,400 chargers were not run; only the guard's size is tested there.
