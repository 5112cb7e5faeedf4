# A charger with a slow clock earned for its former host

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A charger that was 14 days behind paid ten days of sales to the former host.

**Cause.** The office's time of the change was compared with the charger's time of the session.

**Fix.** The index keeps each reported clock offset with its sequence number, and corrects the start by it. A charger reports
to its third visitor, so a new lag also covers the two sales before the report, which are attributed again. The latest offset
alone would have moved all pending sales from before the outage.

**Test.** `charger_with_a_slow_clock_earns_for_its_new_host`.

**Cost.** One table. Up to two sales around a jump of the clock can still go to the other host, because the log does not show
the restart. An offset under 15 minutes is not reported.
