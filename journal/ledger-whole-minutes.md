# A session just after midnight had the old rates

**Found by** an independent test of plain use, by a model.

**Symptom.** A purchase at 00:00:20 was booked at 23:59:50, with the previous VAT rate.

**Cause.** Entries count minutes from the founding, which was not at a whole minute.

**Fix.** The founding time is rounded down. An existing cooperative's is signed, so there `count_minutes` [rounds up](old-charger-minutes.md) after
each quarter of an hour. Rounding the founding down wherever
it is read was rejected, because the times of stored entries would change.

**Test.** `ledger_minutes_start_at_whole_minutes`, and `test_session_at_midnight_has_the_new_vat_rate` on a cooperative of 0.3.0.

**Cost.** In such a cooperative an entry can show a time up to 59 s after its sale, like a slightly fast clock.
