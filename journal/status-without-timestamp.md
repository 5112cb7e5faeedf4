# A status without a timestamp let a lapsed payment start the next car

Superseded in part by [the rule for doubt](decisions/charger/station-doubt.md).

**Who found it.** The author of an earlier fix, a model.

**How it showed.** After an outage, a cancelled or expired payment was billed for a car that arrived later.

**Cause.** A late start was told from a queued one only by the timestamp of the connector's idle status, which is optional in OCPP 1.6.

**Fix.** Without it, the charger's clock dates the start, since heartbeats set the station's. If the result is before the remote start or in the future, the start is late if a status has shown a car after `Available`.

**Cost.** A station with neither a timestamp, a correct clock nor a status before its start gives no evidence, and the start counts as queued.

**Tests.** `lapsed_payment_refuses_a_later_car_without_a_timestamp_in_the_status` in `crates/charger/stations/tests/stations/delays.rs`. `lapsed_payment_refuses_a_later_car_at_a_station_with_a_wrong_clock_and_undated_statuses` is expected to fail.
