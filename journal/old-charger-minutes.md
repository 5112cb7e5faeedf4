# A sale at a charger of 0.3.0 was rounded down twice

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A sale 90 s after a host change or a new rate was booked as before it.

**Cause.** The office dropped the seconds of each entry's time, for [upgraded chargers](ledger-whole-minutes.md). An entry of 0.3.0 is rounded down already, and does not show its release.

**Fix.** The office takes the time as it is. A charger counts minutes as 0.3.0 does, but dates no entry before the quarter of an hour that has begun. That covers midnight in every time zone.

**Cost.** In a cooperative of 0.3.0, an entry in the first minute of such a quarter is dated up to 59 s after its sale.

**Tests.** `session_after_a_change_in_the_same_minute_has_the_new_tariff` and `test_session_at_midnight_has_the_new_vat_rate`.
