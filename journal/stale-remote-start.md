# An old payment started another driver's car

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A driver paid and left during an outage. When the station returned, a new remote start charged whichever car was plugged in.

**Cause.** A session stays open through an outage, so that a queued start can arrive. Each new link also sent the remote start again, however old the first was.

**Fix.** A remote start is sent only if the car would begin within `report_timeout_s` of the first: at once if it is plugged in, and otherwise within the station's own plug timeout.
The same mistake was in a payment that had no remote start yet when the charger went down. It is now dated by the wall clock at the first poll.
A board that resumes at its last saved time cannot see a downtime, which needed [another fix](lapsed-payment-started-next-car.md).

**Cost.** A station that accepts no start before the cable is in gets none from 60 s on, until it reports the cable.

**Tests.** `no_reconnection_repeats_a_start_that_could_begin_after_its_timeout` and `payment_from_before_a_long_downtime_is_returned_without_a_start`, in `crates/charger/stations/tests/stations/outages.rs`.
