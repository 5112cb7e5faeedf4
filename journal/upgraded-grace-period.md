# An upgrade cut a long grace period to 30 days

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A notice of 120 days from release 0.3.0 ended 30 days after the upgrade.

**Cause.** The migration assumed that every grace period began 30 days before its end. That start was in the future, so the office took it for a [wrong clock](decisions/office/ledger-time.md) and restarted the period.

**Fix.** The assumed start is no later than the last refresh.

**Cost.** None.

**Tests.** `test_upgrade_keeps_a_long_grace_period`.
