# Statements listed a session's energy twice

**Found by** an independent test of clients, by a model.

**Symptom.** The text and CSV of the later period showed the delivered energy beside the returned money.

**Cause.** Only the money was reduced by what was billed earlier.

**Fix.** The energy is too.

**Test.** `test_statements_list_the_energy_of_a_session_across_a_close_once`.

**Cost.** None.
