# `check` compared the office's books with another party's ledger

**Found by** an independent test of the known bugs, by a model.

**Symptom.** `credit_conserved` failed on a correct run that ended with the office behind the first charger.

**Cause.** `balances.csv` came from the office, and `ledger.csv` from the first charger.

**Fix.** If the two differ, the record has `office_ledger.csv`, and the balances must agree with that. Different debits then fail `equal_ledgers`, and different hashes `no_conflicting_finality`.

**Test.** `credit_is_conserved_if_the_office_ends_behind_the_first_charger` in `run_record.rs`, and `compares_the_balances_with_the_ledger_of_an_office_that_lags` in the audit's `checks.rs`.

**Cost.** A second replay of the ledger at the end of such a run.
