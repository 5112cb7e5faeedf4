# A charger with a slow clock earned for its former host

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A charger that was 14 days behind paid ten days of sales to the former host.

**Cause.** The office's time of the change was compared with the charger's time of the session.

**Failed attempt.** Each start was corrected by the clock offset that the charger had reported. That let
[one phone move other drivers' sales](host-visitor-clock.md), so it was removed. The bug is open. A fix needs a time that the
office has signed, in the charger's log.

**Test.** `charger_with_a_slow_clock_earns_for_its_new_host`, an expected failure.
