# A charger left on 0.2.0 missed records under a later key

**Found by** a review of the ledger key, by a model.

**Symptom.** After its upgrade and two key changes, its account reports lacked top-ups for other chargers.

**Cause.** Release 0.2.0 stores records that it cannot read. They were indexed only when the first key arrived.

**Fix.** Each key that a page brings indexes the held records under that key, from the record of its change on.

**Test.** `upgraded_charger_indexes_a_stored_record_under_a_later_key`.

**Cost.** At each key change a charger reads the records that have arrived since that change.
