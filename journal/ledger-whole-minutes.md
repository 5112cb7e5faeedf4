# A session just after midnight had the old rates

**Found by** an independent test of plain use, by a model.

**Symptom.** A purchase at 00:00:20 was booked at 23:59:50, with the previous VAT rate.

**Cause.** Entries count minutes from the founding, which was not at a whole minute.

**Fix.** The founding time is rounded down. An existing cooperative's is signed, and its entries have no seconds, so there
one ledger minute still spans midnight.

**Test.** `ledger_minutes_start_at_whole_minutes`.

**Cost.** None.
