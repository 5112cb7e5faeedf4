# A step of the station's clock ended the power

**Who found it.** An independent test of outages, by a model.

**How it showed.** An OCPP 1.6 station's clock was set forward by an hour in a session. Its statuses had no timestamp, and it sent samples only while power flowed. The car got no more energy, and no flag was set. Release 0.3.0 served it.

**Cause.** [Absolute profiles](profile-counted-from-receipt.md) expire with such a step. The renewals were dated by the old clock, because no later message had a timestamp.

**Fix.** A paused transaction with an absolute profile is asked for a sample after two sampling intervals without a timestamp, unless a renewal is due or such a request has timed out on this connection.

An independent test of the first fix, by a model, found two regressions:

- At a station that left the request unanswered, with a sampling interval of 4 s or less, the next request was due at each timeout and preceded all renewals. A paused car stayed at 142 of 1,500 Wh. Hence the two conditions above.
- The profile became relative if no timestamp followed an undated `SuspendedEVSE`. Load management sends the same messages, and a station that counts a relative profile from its receipt then delivered 4,655 Wh for 1,500 in an outage. That fallback is removed. A shorter relative profile is no alternative: it has already expired at a station that counts it from the transaction's start.

**Cost.** One more call per 20 s of a pause without samples. An unanswered request delays the renewals by 10 s, once per connection.

**Still open.** If the station neither dates its statuses nor sends a sample in a pause, even on request, a step of its clock ends the power. The rest of the payment returns when the session ends.

**Tests.** `power_returns_after_a_step_of_the_stations_clock_that_no_status_shows`, `profile_stays_absolute_in_a_pause_that_no_step_of_the_clock_has_caused`, `request_for_a_timestamp_is_not_repeated_after_a_timeout` and `renewal_precedes_a_request_for_a_timestamp` in `crates/charger/stations/tests/stations/profiles.rs`. The two tests `power_returns_after_*_at_a_station_that_sends_no_timestamp_in_a_pause` in `known_issues.rs` are expected to fail.
