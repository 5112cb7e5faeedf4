# A conviction separated a payment from its close

**Found by** an independent test of the fixes, by a model.

**Symptom.** A payment of 30.00 was withheld and forfeited, and its close of -29.68 was deducted from the host's other chargers. The
close of a payment that the host had got was withheld, and so forgiven by a forfeit.

**Cause.** Withholding went by the sign or the period of a payout, not by its sessions.

**Fix.** `accounting/withholdings.rs` withholds a late close exactly if its payment is withheld or forfeited, and leaves any other
as the host's debt. A withheld amount can now be negative, so each records the release that it belongs to.

**Test.** `late_close_of_a_convicted_charger_is_withheld_exactly_if_its_payment_is`.

**Cost.** A column in schema version 4. The host's statement still lists such a close under the withheld amount.
