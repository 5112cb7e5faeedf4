# A new valley started under a destroyed set

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** The only validator of a pilot was destroyed and reported. Four chargers in another valley got a copy of that set, and
none of their sales became final.

**Cause.** `choose_first_plan` counted only signed retirements and convictions. It also fell back to the valley's own plan if that was
blocked.

**Fix.** A set is copied only if a quorum of it can vote and is neither retiring nor silent. If every set is blocked, the log waits, and
gets a first plan of running chargers.

**Test.** `new_log_does_not_start_under_destroyed_validators` in `crates/testing/harness/tests/harness/needed_validators.rs`.

**Cost.** A charger that is installed while its valley's validators are silent gets another valley's set, or waits for their return.

**What failed.** Counting every charger that is not running as lost would block each installation after a restore or an idle week.
