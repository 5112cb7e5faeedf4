# A recall for a repaid debt took later credit

**Found by** an independent test of the core, by a model.

**Symptom.** A recall found no escrow, and the debt was repaid from another charger. Weeks later it took the credit of a funded stop.

**Cause.** Only a top-up made a pending recall void.

**Fix.** Once a driver's debts are covered, the office signs a recall with a limit of 0 for each pending one. Chargers execute only the newest, also those of release 0.3.0.

Rejected: letting a settlement void recalls. After a partial settlement the office would recall the same debt twice.

**Test.** `recall_for_a_repaid_debt_takes_no_credit_that_arrives_later` in the harness's `settlement.rs`.

**Cost.** One record per withdrawal. A charger that has not received it can still execute the recall; the office then returns the credit.
