# A repair deleted intact sales

**Found by** independent tests of storage and of power cuts, by models.

**Symptom.** One flipped bit in an archived own block, or in any journal frame, deleted hundreds of pending sales that only this charger held. Reading the code showed the same for the snapshot. An unreadable sector kept the charger from starting.

**Cause.** A repair dropped the whole log, a replay ended at the first invalid frame, and `EIO` did not count as damage.

**Fix.**

- Entries behind a gap stay as *detached segments*, and each snapshot writes the own and the pending ones to its new journal before it replaces the old files.
- Pending own entries beyond the guard's 8 kB go there too, so a damaged snapshot loses none. Its frames after a damaged one are loaded.
- The replay searches for later frames. A peer can put a valid frame inside an entry or a record, and a torn write would expose it, so only what has a valid signature counts after damage.
- `EIO` on a read is damage, in frames and in registers.

After a damaged block the archived part of its log, which is final or claimed, is still fetched again: a summary cannot request one block. An own entry is still lost if its only frame is damaged, the guard has moved on, and no phone has it.

**Test.** `crates/testing/harness/tests/harness/repairs.rs`, and `test_charger_starts_with_an_unreadable_sector` in `tests/power`.

**Cost.** The pending own entries are written once more per snapshot, if they exceed 8 kB. A start after damage verifies the rest of the journal. No format has changed.
