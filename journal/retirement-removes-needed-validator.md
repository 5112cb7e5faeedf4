# Retirements removed validators that a log still needed

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** The office approved retirements after which a log behind a closed road never finalized, the credit at a destroyed charger
was never replaced, or a roster charger of a cooperative from 0.2.0 started under a blocked founding set.

**Cause.** `list_dependent_valleys` skipped the logs of silent, retiring and unissued chargers. It also knew of the silence of a dropped
validator only in memory, and not at all if a plan had dropped it within a week.

**Fix.** `NeededSets` derives the sets from every log that is not sealed. The monitor keeps the lags of all plans in use, in its file. A silent charger's retirement never waits, or it and that of a running one would wait for each other. A validator that owes a vote and is
overdue justifies no removal.

**Test.** The three `retirement_waits_*` tests in `crates/testing/harness/tests/harness/needed_validators.rs`.

`random_lifecycles.rs` overlaps losses, retirements, closed roads, idle weeks, restarts and restores. Its seed 15 broke the first fix: a
restored ledger showed the logs under a founding set that was long blocked, and a blocked log needed no later plan. The office now draws
that conclusion only with a quorum's statements and all entries that they claim. Seed 165 found two more. The notice for a silent
validator gave no warning, although its return would have freed a log. And a retirement ended the silence of other validators, because
the entries of a stopped log count as backed: a lag now lasts while its validator is overdue.

**Cost.** A retirement can wait until a cut-off charger returns or is retired itself. In a cooperative from 0.2.0, an uninstalled roster
charger holds the founding set until it is installed or retired.

**What failed.** Starting that charger under a newer plan is unsafe: a party without the record takes the founding set for its first plan.
Judging old validators by their signatures alone takes idle ones for dead.
