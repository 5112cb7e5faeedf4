# A clock step across a restart gave energy away, or lifted the cutoff

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** After the clock was set back once, a downtime's energy was not billed and the car stalled. After a step forward, the profile bounded nothing.

**Cause.** The wall clock's difference was taken for the downtime, both in the plausible range and in the cutoff.

**Fix.** The cutoff counts no downtime until the station's timestamps show it, as the transaction's age. The plausible range takes the longer of the two clocks' downtimes.
The station's clock follows our heartbeats, and so can step too. After a restart the profile is therefore absolute, where an error in the age cancels out, and missed time counts as charging time only if the register has not risen.

| Option | Verdict (on paper) |
| --- | --- |
| No downtime for the cutoff | A slow car stalls for good after any long downtime |
| A downtime of 24 h for the plausible range | After any restart, an offset in the register bills the whole payment. Used only if the station's clock does not run |
| The kernel's boot clock | Says nothing after a power cut |

**Cost.** None in the format: the new fields are volatile. A station whose clock stands still gets an early cutoff after a downtime.

**Tests.** `downtime_is_billed_and_moves_the_cutoff_whatever_the_clock_shows` and its neighbours in `crates/charger/stations/tests/stations/restarts.rs`. `random_outages.rs` failed 575 of 2,000 seeds before the fixes of the stations, and none of 60,000 after them.

**A fault of the first fix.** The random test showed that a step forward also expired a waiting payment early. That deadline now counts from the restart.
