# 4,096 stripped entries stalled an honest log

**Who found it.** An independent test on real processes, by a model.

**How it showed.** Validators held a long backlog of one log without its authorizations, and never voted on that log again.

**Cause.** A charger holds at most 4,096 unchecked entries of a log, and then reports the log as closed. Phones uploaded nothing of a closed log, not even the authorizations with which the charger would have checked its entries.

**Fix.** A phone gives a closed log the authorizations that the charger requests, and no further entries.

**Cost.** None in the formats. A phone of release 0.3.0 still brings none; one newer phone is enough.

**Other bounds.** Out-of-order blocks, overtaken segments, pending statements, shortfalls and requested heads are all listed or requested again after an overflow. The runs of records in a summary [were not](record-run-limit.md).

**Tests.** `stripped_backlogs.rs` in the harness.
