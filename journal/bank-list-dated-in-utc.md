# A list that 0.3.0 had imported was refused

**Found by** an independent test of the fixes, by a model.

**Symptom.** After the upgrade, a row dated near midnight with a UTC offset was already recorded on another day, and the list
failed.

**Cause.** Release 0.3.0 stored the Unix time, which was compared with the new local day.

**Fix.** A row also matches a payment that has exactly its Unix time.

**Test.** `test_recognizes_a_row_that_an_earlier_release_has_dated_in_utc`.

**Cost.** None.
