# The checkpoint lacked a start reading that followed the start

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** After the loss of the `stations` file, 211 of 1,018 Wh were billed.

**Cause.** The checkpoint was written at the start, even if that event had no reading.

**Fix.** The first reading is a step of its own.

**Cost.** A third secure write for such a session.

**Tests.** `start_reading_that_follows_the_start_survives_the_loss_of_the_state_file` in `crates/charger/stations/tests/stations/restarts.rs`.
