# A car that paused across an outage got no more power

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** At a station that sends no samples in a pause, 204 of 1,000 Wh were delivered, and the session stayed open. It took a restart in OCPP 2.0.1, and only a reconnection in 1.6.

**Cause.** An absolute profile was dated by the last message, even a queued one, so it ended in the past. That was a regression of the [downtime fix](station-downtime.md). In 1.6 no profile was renewed before a reading on the new connection.

**Fix.** A paused car's profile is dated by the highest timestamp, including those of statuses, until messages arrive at the pace of real time. Once the queue is empty, a paused transaction is asked for a sample, and gets profiles without one. A charging car's profile is still dated by its latest reading, which keeps the bound while a queue is sent.

A random test with such stations then showed false stops as `meter_frozen`, in 1 of 2,000 sessions and after a first fix in 8 of 30,000: the outage had counted as charging time, or the pause was lost with the state file. That time is now taken back if the queue has no sample or dates the pause, and a silent transaction is asked for an event.

**Cost.** Three more calls per connection with a paused car, whose cutoff moves only after two sampling intervals.

**Tests.** `cutoff_of_a_car_that_pauses_without_samples_moves_on_after_an_outage` in `crates/charger/stations/tests/stations/profiles.rs`, and `car_that_pauses_without_samples_gets_its_energy` in `random_outages.rs`.
