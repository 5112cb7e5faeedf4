# A former host's account could not be corrected

**Found by** an independent test of clients, by a model.

**Symptom.** After a returned transfer, `set-account` knew no such payee, and the closed account was paid again.

**Cause.** A payee was known only through a charger or an unpaid payout.

**Fix.** Every former host and every payee of a payout is known.

**Test.** `account_of_a_former_host_can_be_set_after_its_last_payout`.

**Cost.** None.
