# `check` took a lagging ledger for reversed finality

**Found by** an independent test of the known bugs, by a model.

**Symptom.** `finality_never_reversed` failed on most correct runs with a short drain.

**Cause.** `ledger.csv` is the first charger's. An entry that was final elsewhere, and not yet there, counted as reversed.

**Fix.** The record has `late_lengths.csv`. Such an entry is reversed only if its observer no longer holds it as final. It fails `equal_ledgers` either way, so every record that failed before still fails.

**Test.** `short_drain_reverses_no_finality` in `run_record.rs`, and `entry_beyond_the_ledger_is_reversed_only_if_its_observer_has_lost_it` in the audit's `checks.rs`.

**Cost.** One more optional file in the record.
