# A lapsed payment still started the next car

**Who found it.** Independent tests of the clients and of earlier fixes, by models.

**How it showed.** In three ways. A reconnection in the status `Preparing` repeated the remote start. So did a power cut on a board without a clock. A payment that was cancelled just before a restart was billed for the next car's first watt-hours.

**Cause.** `Preparing` also means that a remote start waits for a cable. A downtime can look like none. After an outage a session stays open for a queued start, and accepted a new one too.

**Fix.** `Preparing` shows a car only if the station can hold no remote start. None is repeated after a restart, and the deadline of the first counts from the payment. Once the queue is empty, a cancelled or expired payment refuses a start that is newer than the connector's idle status.
Closing it as soon as the queue looks empty was rejected, because a station may wait before it sends its queue.

**Cost.** If the charger restarts while a station rejects the remote start, the payment returns and the driver pays again. A [status without a timestamp](status-without-timestamp.md) needed a rule of its own.

**Tests.** `preparing_shows_a_car_only_if_the_station_holds_no_remote_start` and `lapsed_payment_bills_a_queued_start_and_refuses_a_later_car` in `crates/charger/stations/tests/stations/delays.rs`, and `no_remote_start_follows_a_power_cut_that_stops_the_clock` in `restarts.rs`.
