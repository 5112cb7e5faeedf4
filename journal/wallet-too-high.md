# The wallet was too high after a cut purchase, and after 60 idle days

**Found by** an independent test of the whole system under load, by a model.

**Symptom.** 150 kWh were shown for 130, and 200 for 180. Two later tests saw the first fault too: 100 kWh for 60, and 278 Wh too much after a cut payment of 2,524 Wh from 2,246 known ones.

**Cause.** A payment beyond the known escrow was ignored, although it had spent a transfer that was still shown in transit. A payment was also forgotten after 60 days,
and the row of a lagging charger then restored its credit.

**Fix.** The balance deducts such a payment from the incoming transfers. An old payment counts until it is confirmed, its issuer omits it or is stopped, or 128 later ones wait.

**Test.** `cut_purchase_from_a_transfer_that_has_just_arrived_lowers_the_balance` and `old_payment_counts_until_a_report_includes_it`.

**Cost.** Up to 128 more payments in the wallet. If a cut purchase spent an unknown grant instead, the balance is too low until the next report.
