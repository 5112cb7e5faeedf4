# A weekly charger ignored the transfer lists that it had received: a fix that was undone

**Who found it.** `sim` on a small `weekly`, after [the rule for overloaded chargers](overloaded-chargers.md).

**How it showed.** Of 49 transfers from other valleys to chargers with one visit a week, 40 arrived more than one visit late, although certificates and their lists now went first.

**Cause.** A charger read a list only if it held that valley as certified. Nearly all transfers come from the nearest valleys, which it follows however far it lags in them. So it waited for every earlier entry.

**Fix, in commit 17eebff2.** It also reads the list of any other valley than its own, if it lacks entries under that certificate.

**What failed.** The first version read the own valley's list too. That list omits the transfers within the valley, so the charger took them for absent, and would have passed over them for good. The test of the own valley showed it, by passing where it had to fail.

**Why it was undone.** An independent test, by a model, found no credit spent twice. But after a purchase from such a transfer, the wallet showed a debt of 26 kWh where the driver had 13 kWh. That is the open bug `listed_transfer_shows_as_debt.py`, which otherwise needs over 2,560 logs; the fix brought it to any charger that lags. A wrong balance is worse than a late transfer. Once the wallet counts a listed transfer rightly, that commit can be applied again.

**Test.** `transfers_from_other_valleys_precede_the_backlog_and_none_is_lost_or_repeated` is the expected failure.

**Cost.** No bytes. A charger that lags decrypts each new list, and rewrites `certified-transfers` at most once a round or per transfer to itself.

## Measurements

`weekly --seed 11 --chargers 80 --window-bytes 120000 --days 21 --drain-days 7 --low-traffic-share 0.12`, one run each.

| Transfers at most one visit late | From other valleys | From the own valley |
| --- | --- | --- |
| Before | 9 of 49 | Not recorded |
| The first version | 35 of 49 | 13 of 31 |
| The fix, together with the denser summaries and statements and the downloads by destination | 32 of 49 | 25 of 31 |

The other 17 were not traced. A certificate is days older than finality, and a visitor may have an older one still. Every proof and revocation was on time, and `check` passed.

**Open: the own valley.** Its transfers need its entries, and here a week of those and their statements can exceed the window. Listing them would add most transfers to the lists of every download, and change what validators sign. That was not built. `transfer_from_the_own_valley_precedes_the_backlog` is the expected failure.
