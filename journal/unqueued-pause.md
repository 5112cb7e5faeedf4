# A car that paused in an outage was stopped as frozen

**Who found it.** An independent test of outages, by a model.

**How it showed.** The register counted in steps of 100 Wh, and the car paused before the next step. The station queued no samples, but sent them in the pause. The session ended as `meter_frozen` after 142 of 1,000 Wh.

**Cause.** An outage without samples [does not count as charging time](paused-car-after-outage.md), but the silence was measured from the latest reading, which was already one of the new connection.

**Fix.** The timestamps of the new connection's readings show the longest part of the outage without one. A paused car is not stopped as frozen before that part is deducted, for at most twice `report_timeout_s`.

**Cost.** A register that freezes in an outage, at a station that queues nothing, gains that outage, as it already did without samples in a pause. If the station does queue samples of the unchanged register, the car is still stopped: a frozen register that has used up the payment sends the same messages.

**Tests.** `outage_without_a_queued_sample_is_no_charging_time_of_a_paused_car` and `repeated_sample_and_slow_probes_stop_no_car_that_has_paused_in_an_outage` in `crates/charger/stations/tests/stations/profiles.rs`. `car_that_pauses_before_the_next_step_of_its_register_is_not_stopped_after_queued_samples` is expected to fail.
