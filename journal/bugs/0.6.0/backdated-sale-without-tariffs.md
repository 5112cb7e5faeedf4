# Without tariffs, a tampered charger chose an earlier payout

**Found by** a review of the tariffs, by a model. [Signed payments](signed-rate-and-date.md) had left it open.

**How it showed.** After the base payout fell from 0.30 to 0.10, a charger showed a true clock, took a link, and dated the sale before the change. Its host got 0.30 for as long as the log cited no later grant.

**Cause.** Without tariffs no wallet signed a date, and no record told it that a date mattered.

**Fix.** A date selects money only across a change of the payout or the VAT rate.

- For each such change the office signs `RequireSignedDates`. Wallets sign from 30 days before it until 30 days after it or after the record. The activation of format 5 adds one for the last change.
- A signed sale bounds all later ones in its log, like a cited grant, by the earlier of its booked and its signed date. So a wrong phone at a right charger moves no bound forward. The first version also counted a charger's date that the office had ruled out: an independent test, by a model, kept the old bound that way, without an alarm. The bound also holds for wallets of earlier releases.

**Tests.** `signing_periods` in the office's service; `tests/upgrade/test_format_5.py`, with a wallet and a charger of 0.5.0.

**Cost.** One record per change. For 30 to 60 days, payments have the size that was measured with tariffs: 68.5 instead of 17.6 bytes of authorizations. In that time a wallet buys nothing at a charger that `activate-format --force` has left behind.

**Still open.** A log without a signed sale after the change keeps its old bound. So does one that dates every signed sale before the change, which raises `misdated_sales` for each. Between two changes a sale's date stays the charger's word; `known_issues_tampering` has that case.

**Rejected.** Signing every payment: four times the authorizations in every cooperative, for good. Signing once per wallet, charger and change: fewer bytes, but a new version of the wallet's file. Taking the arrival at the office as a second date: every honest sale in transit at a change would be disputed.
