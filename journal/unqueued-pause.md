# A car that paused in an outage was stopped as frozen

Superseded in part by [the rule for doubt](decisions/charger/station-doubt.md).

**Who found it.** An independent test of outages, by a model.

**How it showed.** The register counted in steps of 100 Wh, and the car paused before the next step. The station queued no samples, but sent them in the pause. The session ended as `meter_frozen` after 142 of 1,000 Wh.

**Cause.** An outage without samples [does not count as charging time](paused-car-after-outage.md), but the silence was measured from the latest reading, which was already one of the new connection.

**Fix.** None. An attempt deducted the longest part of the outage without a reading, by the timestamps of the new connection's readings. An independent test of it, by a model, showed that a car on a frozen register then got its payment again after each outage: 3,941 Wh for 2,000. That car sends the same messages as one that has paused, whichever status follows, so the attempt was undone.

**Cost.** The paused car is stopped early, and the rest of its payment returns. One sample that is repeated after the outage has the same effect. At a station that sends samples neither in an outage nor in a pause, the outage is still deducted, also for a frozen register.

**Tests.** `frozen_register_gains_no_time_from_an_outage_at_a_station_that_sends_samples_in_a_pause` in `crates/charger/stations/tests/stations/profiles.rs`. In `known_issues.rs`, the three tests `car_that_pauses_before_the_next_step_of_its_register_*` and `frozen_register_gains_no_time_from_an_outage_at_a_station_that_sends_no_samples_in_a_pause` are expected to fail.
