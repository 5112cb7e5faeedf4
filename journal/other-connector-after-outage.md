# Another connector's messages got a slow car stopped

**Who found it.** An independent test of the clients, by a model.

**How it showed.** With samples that name no transaction, a start and a stop on another connector just after an outage ended a session as `meter_frozen`.

**Cause.** Such samples count only once the station's queue is quiet. The remote stop waited a fixed time from the connection, while every start or stop of the station prolonged the other wait, even hours later.

**Fix.** A queue that a sample has found quiet stays so for that connection. Until then, a discarded sample postpones the stop, for at most twice `report_timeout_s`.

**Cost.** In that time only the profile bounds a frozen register.

**Tests.** `messages_of_another_connector_stop_no_slow_car_after_an_outage` in `crates/charger/stations/tests/stations/outages.rs`.
