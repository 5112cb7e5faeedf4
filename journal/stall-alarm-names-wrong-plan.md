# `finality_stalled` named healthy validators under a closed plan

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** An entry under a closed plan waited for two old validators. The alarm named four healthy new ones.

**Cause.** The list of awaited validators always used the first open plan.

**Fix.** It follows the entry's own steps: the votes of its plan, the ratification of each plan that has closed it, and the accept.

**Test.** `stall_under_a_closed_plan_names_the_validators_that_are_down` in `crates/testing/harness/tests/harness/needed_validators.rs`.

**Cost.** None.
