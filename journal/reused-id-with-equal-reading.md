# A reused transaction ID with the same start reading was taken for a replay

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** After a boot, a paying car got nothing, or a local card charged without being stopped or counted.

**Cause.** A start after a stop counted as new only with another reading. A card's tag also marked it as a copy, although only a payment's tag is used once.

**Fix.** Another timestamp suffices, unless the tag is that of the payment.

**Cost.** A station that replays an ended transaction with new timestamps and without that tag has its energy counted as unattributed. Nobody is billed twice.

**Tests.** `reused_id_with_an_equal_or_missing_start_reading_is_refused_and_counted` in `crates/charger/stations/tests/stations/broken_stations.rs`.
