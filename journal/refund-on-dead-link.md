# A session was refunded while its car charged

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The link died silently after the remote start, the driver pressed Stop, and 1,529 Wh were billed as 0.

**Cause.** Silence on a connection was taken as proof that nothing had started. Both report timeouts had the same mistake after a pause of the charger.

**Fix.** Each of these closes now waits for two round trips without a message from the station (`queue_probe.rs`). One is not enough, because the start can be queued behind a status. `TriggerMessage` is unfit as the probe: it causes a message.
A pause of the charger of over 10 s counts as an outage. The random test had shown that slow cars were stopped as frozen after one, and that an event which `Available` had overtaken was taken for a second car.

**Cost.** Two round trips per cancellation or timeout. A dead link holds the payment until it returns, or for `offline_timeout_s`.

**Tests.** `dead_link_refunds_no_running_session` and its neighbours in `crates/charger/stations/tests/stations/delays.rs`.
