# A delayed start message gave energy away

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The charger was paused for 50 s around a start. 5,578 Wh were delivered, and 2,418 billed.

**Cause.** Only a reconnection made a start older than its arrival.

**Fix.** A paid transaction may have drawn energy since its remote start. Its timestamps move the cutoff, at most by that time.

**Cost.** The first step of a car that is plugged in late has a wider plausible range.

**Tests.** `energy_before_a_delayed_start_message_is_billed_and_moves_the_cutoff` in `crates/charger/stations/tests/stations/delays.rs`.
