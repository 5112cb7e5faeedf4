# A restored office told the treasurer to wait for validators of 0.3.0

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** `replace-charger` failed for 12 days with "0 of the required 3 validators have acknowledged", and advised repeating it.

**Cause.** Validators of 0.3.0 acknowledge no [reservation](decisions/office/index-reservations.md).

**Fix.** The error and the manual name that cause, and both remedies: the upgrade, or `--only-office`. Enrolling at once while validators are outdated would keep the steps of 0.3.0 working, and bring back its conflicting finality.
A statement of 0.3.0 says nothing about the records that its signer holds, so the office cannot infer an acknowledgement. The error lists no validators, because a charger's report has the same version and format under both builds.

**Cost.** None.

**Test.** `unacknowledged_reservation_names_outdated_validators_and_both_remedies`.
