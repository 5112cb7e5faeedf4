# A new valley lost the records from before its first snapshot

**Found by** an independent test of old ledgers, by a model.

**How it showed.** A valley's first charger was enrolled before a neighbour's snapshot, and installed after it. It never got its voucher pages and blocks, so a voucher that had been blocked for 83 days bought 20 kWh. In a second run the charger had them all. Its validators had pruned them, and certified the valley's first snapshot without them. The charger then pruned them too, and refused a sold voucher.

**Cause.** A valley without a snapshot limited neither pruning nor the records that a charger stopped requesting. The builder took a pruned record for a dead one, and each later snapshot inherited that.

**Fix.** A missing record counts as dead only where something accounts for it.

- For a valley: its own snapshot covers the record, or the record precedes its first enrolment. The builder fails on any other, and validators fetch those again (`valley_snapshots/coverage.rs`).
- For a charger's own sales: it has indexed the record and then pruned it, or a complete snapshot of its valley covers it. It requests any other, and meanwhile answers an earlier voucher with `Recovering`. Pruning keeps what its indexes and its bound accounts name, whatever the snapshot lists (`own_records.rs`).

**Repair.** Nothing shows whether a snapshot of 0.5.0 is whole, so only one that covers the activation of format 5 counts as *complete*. An upgraded charger has no file `examined-records`, and so fetches what it has pruned or skipped, without an activation. A valley's first complete snapshot is selected from all records again. Until the activation, a snapshot that follows another has the bytes that 0.5.0 computes.

**Tests.** `pruned_records.rs` in the harness. With real processes we also ran both scripts under 0.5.0, and then upgraded.

**Cost.** A charger that has pruned or started from a snapshot under 0.5.0 fetches the records since its enrolment once; by estimate, that is 60 MB per year of the full region. So does one that loses its data before its valley has a complete snapshot. Validators fetch them once more after the activation, and exceed their disk budget by that much until the next snapshot. Pruned validators of 0.5.0 and of this release disagree on a first snapshot from which the former omit a live record; it is certified once a quorum is upgraded.

**Regressions.** An [idle valley](idle-valley-undoes-pruning.md) ended pruning, and the upgrade [delays vouchers](upgrade-refuses-vouchers.md).

**Options that failed.** Letting every valley without a snapshot stop pruning: one enrolled charger that is never installed would fill its neighbours' disks. Reselecting before the activation: mixed validators would certify nothing.
