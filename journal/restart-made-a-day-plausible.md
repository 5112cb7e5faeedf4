# A restart made a day of energy plausible

Superseded in part by [the rule for doubt](decisions/charger/station-doubt.md).

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** With correct clocks, a start reading of 0 and the true register in the same second, 30,000 Wh were billed for 10.

**Cause.** The [downtime fix](station-downtime.md) allows `offline_timeout_s` of energy if the station's clock stands still, and took an age of 0 s for that.

**Fix.** The allowance now needs the charger's clock to have stood still or gone back too. It does not apply to a message from the second of the start, or to a register of 0, before any energy has flowed.

**Cost.** If the charger's clock shows a part of the downtime and the station's none, the rest is not billed. If neither shows any, a wrong reading is still believed up to the payment, since it looks like a long downtime.

**Tests.** `event_in_the_second_of_a_queued_start_shows_no_stopped_clock` and `downtime_that_the_charger_measures_makes_no_large_step_plausible_without_timestamps` in `crates/charger/stations/tests/stations/restarts.rs`.
