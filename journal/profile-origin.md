# The profile cut the power early if the transaction began at plug-in

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A driver who paid some time after plugging in lost that time at full power. A second purchase could get nothing.

**Cause.** The cutoff was counted from the authorization, and the station counted it from the start of the transaction.

**Fix.** Counting from the transaction's start would only move the fault: later editions of OCPP 2.0.1 start a relative profile when the power path closes, and there the profile would bound nothing.
So a transaction that is older than its payment gets an absolute profile. It starts with the transaction, by the clock in the station's last event, so a wrong station clock cancels out.

**Cost.** If the station's clock is set back during such a session, its cutoff is late until the next event.

**Tests.** `profile_of_a_transaction_that_began_at_plug_in_ends_with_the_payment_by_the_stations_clock`, in `crates/charger/stations/tests/stations/outages.rs`.
