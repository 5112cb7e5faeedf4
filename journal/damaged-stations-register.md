# A damaged `stations` register stopped a charger

**Found by** an independent test of storage, by a model.

**Symptom.** After one flipped bit every start failed, also after an import.

**Cause.** `State::load` passed the error on, although the data directory may be lost.

**Fix.** It starts with a new state, as it does without the file. The check of a candidate's writes still refuses an unreadable one.

**Test.** `damaged_state_is_replaced_at_the_start` in `crates/charger/stations/tests/stations/store.rs`.

**Cost.** The totals are lost, as with an empty data directory. Open sessions [have a second copy](lost-stations-file.md).
