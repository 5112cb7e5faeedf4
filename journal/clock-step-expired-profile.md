# A step of the station's clock ended the power

**Who found it.** An independent test of outages, by a model.

**How it showed.** An OCPP 1.6 station's clock was set forward by an hour in a session. Its statuses had no timestamp, and it sent samples only while power flowed. The car got no more energy, and no flag was set. Release 0.3.0 served it.

**Cause.** [Absolute profiles](profile-counted-from-receipt.md) expire with such a step. The renewals were dated by the old clock, because no later message had a timestamp.

**Fix.** A paused transaction with an absolute profile is asked for a sample after two sampling intervals without a timestamp. That call is optional. If no timestamp follows an undated `SuspendedEVSE` for twice as long, the clock counts as wrong, so the profile is relative.

**Cost.** One more call per 20 s of a pause without samples. A station that ignores the request, withholds power for another reason and counts a relative profile from its receipt has a late cutoff until its next timestamp. After a restart of the charger the profile stays absolute, so only the request helps.

**Tests.** `power_returns_after_a_step_of_the_stations_clock_that_no_status_shows` and `profile_stays_absolute_in_a_pause_that_no_step_of_the_clock_has_caused` in `crates/charger/stations/tests/stations/profiles.rs`.
