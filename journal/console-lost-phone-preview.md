# The preview for a lost phone promised a revocation

**Found by** an independent test of the console, by a model.

**Symptom.** It said that the old phone is revoked for good. Confirming only made an invitation.

**Cause.** It reused the text of a block.

**Fix.** It says what happens, and that a later block cancels the invitation.

**Test.** `test_preview_for_a_lost_phone_promises_no_revocation`.

**Cost.** None.
