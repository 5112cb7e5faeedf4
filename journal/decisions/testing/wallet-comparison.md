# Comparing wallets with the office

**Decision.** `wallets.mismatched` compares a phone's balance with the office's, less the phone's receipts that the office has not booked.

**Problem.** `small-faults` seed 2, with the office events of `docs/reference/cluster.md`, had 277 mismatches among 3,300 wallets.

Every one of them showed less than the office, at one of two tampered chargers that no proof convicts: 220 at one that withholds its log,
and 58 at one that sends garbage. The drivers had paid there and hold signed receipts, which the office bills if the log ever appears. So the
phones were right, and the office's events played no part.

| Expected balance: the office's, less | Wallets that still differ |
| --- | --- |
| Nothing | 277 |
| The payments in `plug_ins.csv` | 109 |
| Those payments, with or without their unused part | 35, whose receipts were garbled and issued again later |
| The phone's own receipts, with or without the unused part that it was told of | 0 |

The unused part is a range because a phone relies on one charger's word about its own log for four days, and then deducts the whole payment
again. Leaving out every phone with an unbooked receipt would have hidden other errors in those wallets.
