# A reused transaction ID charged for free

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** An OCPP 2.0.1 station counted its IDs from 1 after each boot. 1,080 Wh were neither billed, stopped nor counted.

**Cause.** Every event with a known ID was taken for a replay.

**Fix.** An event begins a new transaction if it names a session that has not started, and cannot continue the known one. So does a `Started` event that is no copy of the stored one, after a stop or a boot.

**Cost.** None. The first event is stored in the field that held only the start of OCPP 1.6.

**Tests.** `reused_transaction_id_is_billed_and_stopped` and `unpaid_transaction_with_a_reused_id_is_refused_and_counted` in `crates/charger/stations/tests/stations/broken_stations.rs`.
