# A profile that is counted from its receipt did not bound the loss

**Who found it.** An independent test of stations, by a model, after a public feature request for a station library.

**How it showed.** With a link loss, such a station delivered 4,690 Wh for 3,000.

**Cause.** OCPP lets the station choose the origin of a relative profile. Each renewal counted from the start of the transaction, so such a station added the transaction's age to the cutoff.

**Fix.** A renewal is absolute while the station's timestamps are within a sampling interval of the charger's clock. A station that rejects one gets relative profiles again. Absolute profiles for every station were rejected: one that writes local time as UTC could cut the power at once, or never.

**Cost.** A station that counts from the receipt and also ignores the time in heartbeats, or rejects absolute profiles, is still bounded only by the payment plus the transaction's age at full power.

**Tests.** `crates/charger/stations/tests/stations/profiles.rs`, and `profile_bounds_a_station_that_counts_from_its_receipt` in `random_outages.rs`.
