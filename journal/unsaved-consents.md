# An office that was killed after a contact forgot a refusal

**Found by** an independent test of the fixes, by a model.

**Symptom.** It then published a plan that its validators refuse.

**Cause.** The [consents](consents-after-restart.md) were saved once an hour, or after the next duties.

**Fix.** A changed consent is saved with the commit of its contact.

**Test.** `new_consent_survives_a_kill_of_the_office_right_after_its_contact` in `automatic_plans.rs`.

**Cost.** One more write per changed consent.
