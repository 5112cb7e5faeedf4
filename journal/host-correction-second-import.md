# `takes_earnings` was ignored on a second import

**Found by** an independent test of clients, by a model.

**Symptom.** The import reported no change, and the wrong host was paid.

**Cause.** Nothing was done if the payee was the current one.

**Fix.** It then applies to the open period's last change. A repetition finds that change corrected already.

**Test.** `second_import_takes_the_earnings_of_the_last_former_host_only`.

**Cost.** None.
