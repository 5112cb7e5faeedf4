# Idle validators of 0.3.0 were retired while needed

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** With automatic plans off, two of four founders had orderly notices, and no founder sold for two weeks. The office retired both, and finality stopped once they were switched off.

**Cause.** Release 0.3.0 signs nothing while it is idle, but any other charger's signatures made such a validator count as absent.

**Fix.** A charger in good standing that has reported an earlier release is not absent for being unheard. It must be silent on real entries, or reported destroyed. It still counts as no slack while it is unheard.

**Cost.** The orderly retirement of a dead validator of 0.3.0 in an idle valley waits for sales, or for `retire --destroyed`.

**Tests.** `unheard_validator_of_an_earlier_release_is_not_retired_first`. The path through a reachable valley was checked only with the real 0.3.0, outside the test suite.
