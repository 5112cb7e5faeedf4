# One reason code decided a whole pain.002

**Found by** a model's review, and an independent test of bank files by a model.

**Symptom.** A duplicate code on one transfer hid the rejection of another. A rejected group that listed one transfer made
all payable again, and `PART` without details said nothing.

**Cause.** Reasons were collected from the whole report, and each level was read alone.

**Fix.** A transfer has its own reason, and inherits only from its block or message. If a report lists transfers, only those
count, and a warning names the rest: a missed rejection delays a payment, but a wrong one doubles it.

**Test.** `test_status_report_rejects_the_transfers_that_it_names`.

**Cost.** The treasurer rejects a file by hand if the bank refuses it whole and lists only the faulty transfer.
