# The write-off for an undelivered session made the member's own advance free

**Found by** an independent test of the fix for a thief's advances, by a model. No release has the bug.

**Symptom.** The office wrote off a thief's payment, whose session then delivered nothing. The member's next advance at that charger was forgiven instead.

**Cause.** A signed write-off stood for any debt at its charger, so that it would survive a restore. It therefore also survived the close that removed its reason, at that charger or at another.

**Fix.** A write-off is at most the revoked keys' advances at its charger. Where the write-offs exceed the forgiven amount, they fall by up to what closes have returned of those advances.

**Test.** `write_off_for_an_undelivered_session_covers_no_own_advance` and `close_at_another_charger_lowers_a_signed_write_off` in `forgiveness.rs` of the office service.

**Cost.** One more number per key and creditor in the checkpoint.
