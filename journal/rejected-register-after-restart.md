# A restart forgot a rejected register

Superseded in part by [the rule for doubt](decisions/charger/station-doubt.md).

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** After a start reading of 0, one true sample and a restart, a stop reading in kWh was billed as 1,234 Wh.

**Cause.** The rejected readings were not stored, so that release 0.3.0 can read the `stations` file.

**Fix.** They have a file of their own, which that release ignores.

**Cost.** A second write per message, only in a session with such readings.

**Tests.** `register_that_was_rejected_before_a_restart_still_exposes_a_stop_reading_in_kwh` in `crates/charger/stations/tests/stations/restarts.rs`.
