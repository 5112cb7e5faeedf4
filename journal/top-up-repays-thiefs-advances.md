# A top-up repaid all of a thief's advances

**Found by** an independent test of the wallet, by a model.

**Symptom.** With a driver limit of 30 kWh, a thief borrowed 30 kWh at three chargers. The member replaced the phone and topped up before the advances were final, and paid 90 kWh.

**Cause.** The office forgave only what was still unpaid.

**Fix.** The forgiven amount is computed from the advances and the clerk's record alone. What of it is neither written off nor granted yet goes to the member's reserve, as a top-up with the fixed reference `forgiven`. The registry sums those grants, so a restart, a restore or another round of duties signs nothing twice. The books return the credit at its own price; as a make-good it would have lapsed at a refund. The grant waits up to 10 days for the closes of the thief's sessions.

**Test.** `top_up_before_the_advances_are_final_pays_one_driver_limit` and `later_close_lowers_what_is_returned` in `forgiveness.rs` of the office service.

**Cost.** The cooperative now loses what it returns, beyond the caps. It is counted against a plan's total and shown by `allowance show`. It is bounded by one driver limit per key and charger, because a tampered charger could hide an advance behind each top-up. The books' checkpoint has a new layout, so the first start replays the ledger.
