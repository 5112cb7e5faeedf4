# A healthy car was stopped as frozen after a restart

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** An OCPP 1.6 car had paused during the downtime, and the station sent its queue before its status. With a register in steps of 100 Wh, a later step of the station's clock did the same.

**Cause.** The [downtime fix](station-downtime.md) counts the time that a sample without new energy shows as charging time.

**Fix.** A status that shows a pause takes that time back, and the stop waits for the end of the queue. Once messages arrive at the pace of real time, a jump is a step of the clock and is not counted.

**Cost.** A frozen register whose station reports a pause after the queue gains that downtime, as it already did with the status first.

**Tests.** `pause_in_a_downtime_is_no_frozen_register_if_the_queue_precedes_the_status` and `later_step_of_the_stations_clock_makes_no_coarse_register_look_frozen` in `crates/charger/stations/tests/stations/restarts.rs`.
