# A charger with a slow clock earned for its former host

**Superseded** by [tenures as ranges of log positions](decisions/office/host-tenures.md).

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A charger that was 14 days behind paid ten days of sales to the former host.

**Cause.** The office's time of the change was compared with the charger's time of the session.

**Failed attempt.** Each start was corrected by the clock offset that the charger had reported. That let
[one phone move other drivers' sales](host-visitor-clock.md), so it was removed. The bug is open.

**No exact fix is possible.** In one history the clock is right, the sale precedes the change, and phones are slow. In another
the clock is slow, and the sale follows the change. The charger signs the same entries in both, and they arrive at the same
time. Only visitors' reports differ, and anyone can supply those. Citing the office's record of the change in the log would
help only for sales after its arrival.

**Test.** `charger_with_a_slow_clock_earns_for_its_new_host`, an expected failure.
