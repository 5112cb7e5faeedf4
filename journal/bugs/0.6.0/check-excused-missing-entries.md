# `check` passed a charger that held 5% of the entries

**Who found it.** A model that compared the checks with the promises.

**How it showed.** `full-roaming` passed `equal_ledgers` although one charger lacked nearly all entries.

**Cause.** A charger whose windows added up to less than twice the ledger needed only the certified heads. The run's own counters gave the size of the ledger.

**Fix.** The exemption is gone. Every listed final prefix must be the ledger's. A charger that differs fails once its contacts have stopped changing anything. Before that the check is *inconclusive*, names the charger, and exits with 1. `certified_heads_everywhere` is a check of its own, for which full windows are no excuse.

**Tests.** `charger_that_lacks_entries_fails_once_nothing_changes_whatever_the_counters`, `charger_that_lacks_entries_after_a_short_drain_is_inconclusive_and_named` and `final_prefix_must_be_the_ledgers_after_any_drain`.

**Cost.** `differences.csv` can have 4 million rows after a run without a drain. A prefix is compared by three bytes of its hash. `check` does not extend a drain by itself.
