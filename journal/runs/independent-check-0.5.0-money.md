# Prices, vouchers and payouts of release 0.5.0

A model that had not written this code checked it on real processes.

## Promises

- No session is debited more than the request's cost at the price that the phone has shown, and the books have that price.
- A voucher is redeemed once, and its seller owes its value less the commission.
- A phone's monthly limit bounds its grants. A repeated or cloned request grants nothing twice, from a payment or a reserve.
- A host is paid for each sale at the signed rate. A closed period never changes, and an honest office passes every audit.

## Method

`tests/robustness/test_money.py` runs the office, six chargers and nine phones: three share a balance, one is a clone, and two are guests. The treasurer changes tariffs, imports payments and closes periods meanwhile. Servers are killed, paused and given old or empty data directories; the office is once restored from its mirror; links are cut and phones killed. The checks recompute statements and payouts from the receipts, and each has a test that corrupts the record.

| Run | Result |
| --- | --- |
| Seeds 1 to 20, on a busy machine | No violation in 8,882 sales, 618 redemptions, 317 refused prices, 738 closes, 480 faults of servers and 3,685 of links and phones |
| One run in which the office returns to over 2,600 unbooked sales and is killed six times, twice between the slices of its booking | No violation in over 3,000 sales |
| The command blocks of the guides on prices, vouchers, phones and audits | All succeed |
| The eight commands with `--allow-loss`, and their forms in the console | Each refuses without the confirmation, and changes nothing in a dry run |

## Finds

- [A sale that a reading moved was paid at the other host's rate](../bugs/books.md#a-sale-that-a-reading-moved-was-paid-at-the-other-hosts-rate). It is fixed, except for two sales of one minute, which is a known issue.
- A host's audit reports `wrong_rate` until a corrected rate has reached their charger. That is intended, because the audit cannot tell this from a rate that the office never publishes. It now has a test.
- The first version of the price check failed with seed 4. A clone's retry had got the open session that the original had just paid, with no second debit. The check was wrong: it now compares a payment with the offers of both copies.

## Not tried

Under load: a change of the base price, time windows, stations that deliver less than was paid, handovers, blocked vouchers, forks, and a restore without a mirror. The app was not used.
