# A retirement waited for a needed validator without an alarm

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The grace period ended, and nothing said why the charger was not retired.

**Cause.** `retirement_delayed` covered only two of the three waits without a limit.

**Fix.** It covers that one too.

**Cost.** None.

**Tests.** `validators_change_before_a_retirement_that_they_cannot_spare`.
