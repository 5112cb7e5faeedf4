# A car that left without energy paid for the next one

**Who found it.** An independent test of the clients, by a model.

**How it showed.** An OCPP 2.0.1 station reported a paused car's departure as `Idle`, and kept the transaction open. After an outage, the next car's 512 Wh were billed.

**Cause.** `Idle` with 0 Wh was always taken for a car that has yet to arrive. The departure stayed unconfirmed, so queued events counted as the first car's.

**Fix.** `Idle` is a departure if the transaction's previous charging state showed a car. Confirming every departure with any `Idle` was rejected: a queue can begin with `Idle` events from before the arrival.

**Cost.** The flag is not stored, so that the file's format stays. After a restart it is derived from the stored flags. A driver who unplugs before any energy flows gets the payment back and pays again, as already with the status `Available`.

**Tests.** `car_that_leaves_without_energy_does_not_pay_for_the_next` in `crates/charger/stations/tests/stations/outages.rs`.
