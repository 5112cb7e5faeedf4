# A broken station used up the write budget

**Who found it.** A review of the known issues, by a model.

**How it showed.** After 776 sessions of 0 Wh every regular driver was refused, also after the repair.

**Cause.** The connector went on selling, and each empty session added to its driver's deficit.

**Fix.** After 8 empty sessions in a row with a car, the connector reports `faulted` for a time that doubles up to a day, which the office sees as a station fault. The same case now ends after 64 sessions on 8 connectors.
Forgiving the deficits was rejected: [any limit that time resets](decisions/agreement/write-budget.md) lets two accounts drain a log. A suspension until a technician ends it was rejected too: 8 cancellations would close a remote site for days.

**Cost.** A repaired station that is not rebooted waits for up to a day. A connector that stays broken still costs one empty session a day, and about 20 after each restart of the charger. Existing deficits stay, until other sales or a top-up.

**Tests.** `connector_that_delivers_nothing_sells_once_a_day` and `repaired_connector_sells_again` in `crates/charger/stations/tests/stations/broken_stations.rs`.
