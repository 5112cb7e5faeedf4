# Idle rounds counted as a wait, and delayed a healthy valley's certificates

**Found by** an independent test of the [pacing of sparse ledgers](../../decisions/agreement/sparse-ledgers.md), by a model. No release had it.

**How it showed.** After five idle weeks, a sale got its certificate after 19 or 22 rounds instead of one or two. After eight idle months it took 219 rounds. Votes still finalized it.

**Cause.** A validator counted every round in which the certificate lacked something, even if no proposal could supply that: a convicted log's entries that never become final, or a first snapshot that was not yet due.

**Fix.** A round counts only while signatures are all that is missing: the validator holds a proposal that it has signed, or may sign further entries or a newer plan. The wait is in memory, so nothing needs a repair.

**Tests.** `conviction_delays_later_certificates.py` and `idle_valley_delays_certificate.py`, on real processes.

**Cost.** The pacing starts later where entries take months to become final. A contact of the workplace trace has 5,847 / 4,094 B up / down instead of 4,657 / 3,566.
