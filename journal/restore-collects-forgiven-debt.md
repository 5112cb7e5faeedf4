# After a restore, a top-up repaid a forgiven advance

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The office was restored from its mirror. A top-up for the creditor, before the ledger was back, cost the member the forgiven 30 kWh.

**Cause.** The top-up was divided by the old ledger, which lacked the debt, and nothing returned a repaid write-off.

**Fix.** A top-up also avoids the chargers in the signed write-off, and whatever repays a forgiven advance is returned (`top-up-repays-thiefs-advances.md`).

**Test.** `top_up_at_a_restored_office_repays_no_forgiven_advance` in `forgiveness.rs` of the office service.

**Cost.** None.
