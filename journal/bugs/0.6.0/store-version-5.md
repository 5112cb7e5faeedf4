# Package 0.5.0 could not read the snapshot after a signed payment

**Found by** an independent test of the upgrade from 0.5.0, by a model. No release had it, but 0.5.0 had the same mistake above 0.4.0, for vouchers and fault reports.

**How it showed.** Once any applied log had a signed payment, a charger with the package of 0.5.0 never started again after a damaged slot: `file snapshot is corrupt`. A charger that had missed the activation failed each trial at its first snapshot.

**Cause.** The state of a log got a new stored variant, under the old store version. The package moves files aside only for a newer version, and a trial must write what its fallback reads.

**Fix.** The store version is the newest ledger format that the node may write, so it is 5 after the activation. That also makes the upgrade apply the records of new kinds that 0.5.0 has archived. Under an earlier version, a state with a later variant is stored as the empty one, and the next start replays that log. This covers a trial, entries that arrive before the activation, and an activation in the middle of a snapshot.

The fallback cannot decode a log beyond its first signed payment, and could not check its own log after a transfer from there. So incoming transfers wait for the end of such a trial.

**Audit.** Of the serialized types of 0.5.0, only this one has changed in a charger's or a phone's files. New files have new names. Records and entries are stored as bytes.

**Tests.** `signed_payment_stops_fallback_to_package.py`, `trial_snapshot_fails_after_signed_payment.py` and `trial_snapshot_fails_after_voucher.py` in `tests/known_issues/cases` run the real packages. The harness has `store_versions.rs`, and the replay at a pruned charger in `pruned_records.rs`. `tests/upgrade/test_stored_types.py` fails if a serialized type differs from that of 0.5.0 without a listed guard.

**Cost.** The activation rewrites each snapshot once. After it, package 0.5.0 recovers from a damaged slot as from a lost data directory. A charger that writes a snapshot during such a trial replays the affected logs once; that is not measured at full size.

**Options rejected.** Omitting the block's rates: either release would check the rest of the block against the wrong authorization, and convict an honest charger. Decoding only the fallback's operations in a trial: a charger whose own log has a signed payment could pass no trial of a later build. Postponing snapshots: a switch of branch and an eviction need one.

**A related lead.** The office replays its ledger after every upgrade, because a checkpoint names its release. With one flipped bit in its archive, the upgraded office stopped updating its figures, said so in its reports and in an alarm, and recovered in two rounds of a phone. A log that every charger has pruned would need a backup; that was not run.
