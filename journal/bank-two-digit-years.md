# A two-digit year under `%Y`

**Found by** an independent test of imports, by a model.

**Symptom.** `07.01.27` was read as the year 27, so a known payment was credited again.

**Cause.** The mapping's `date_format` lacked the check that other dates have.

**Fix.** A year below 1000 is an error.

**Test.** `test_refuses_a_year_of_two_digits_under_a_format_of_four`.

**Cost.** None.
