# Two violations escaped their own checks after a short drain

**Found by** an independent test of the fixes, by a model.

**Symptom.** An observer's change to another hash passed `finality_never_reversed`, and a double debit at the office passed `credit_conserved`. Other checks still failed.

**Cause.** The fixes for [reversals](short-drain-reversals.md) and [credit](short-drain-credit.md) compared only a length, and only hashes.

**Fix.** An observer must keep its hash, and an entry of both ledgers must have the same rows in each.

**Test.** `lagging_ledger_hides_neither_a_changed_hash_nor_a_double_debit` in the audit's `checks.rs`.

**Cost.** None.
