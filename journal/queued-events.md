# Queued OCPP 2.0.1 events ended their own session

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** If the car left during an outage, the energy of the outage was not billed. A paused session was lost at a reconnection with a boot.

**Cause.** The status `Available` overtakes the queue, and the first queued `Charging` was then taken for a second car. After a boot, only new energy or a `chargingState` kept a transaction open.

**Fix.** A departure that only a status has shown leaves the transaction in doubt, and queued events are then about the first car. A departure in the events themselves still ends the session at the next car.
An event with a new `seqNo` restarts the timeout if it was queued, or if a car is plugged in and no stop is due.

**Cost.** None. The stored state keeps its format.

**Tests.** `queued_events_are_billed_after_the_status_that_shows_the_departure`, `queued_departure_still_keeps_a_second_car_off_the_payment` and `paused_transaction_that_sends_events_survives_a_boot`, in `crates/charger/stations/tests/stations/outages.rs`.

**A fault of the first fix.** An independent test of it, by a model, showed that a later status or boot put a confirmed departure in doubt again, so the next car was billed.
Nothing does once the car has departed (`no_later_status_or_boot_unconfirms_a_departure`).
