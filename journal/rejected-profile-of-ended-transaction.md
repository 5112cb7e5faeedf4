# One rejected profile made all later ones relative

**Who found it.** An independent test of the clients, by a model.

**How it showed.** A car left during a renewal. In the next driver's outage, a station that counts a relative profile from its receipt delivered 4,700 Wh for 1,500.

**Cause.** A station must reject a profile for a transaction that has ended. The charger concluded that it supports no absolute profiles, for the rest of the connection.

**Fix.** A rejection counts only for its own transaction.

**Cost.** One rejected call per session at a station without absolute profiles.

**Tests.** `rejected_profile_of_one_transaction_leaves_those_of_the_next_absolute` in `crates/charger/stations/tests/stations/profiles.rs`.
