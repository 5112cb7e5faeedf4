# A wallet accepted an altered answer

**Found by** an independent test of the wallet, by a model.

**Symptom.** A total in the answer file was changed from 100 to 900 kWh. The wallet showed 880 kWh for 90, for good.

**Cause.** Only the records in an answer were signed, and the wallet keeps the greatest total that it has read.

**Fix.** The office signs every field. The signature is in a second frame, so earlier wallets still read the file. The first signed answer replaces the totals that an earlier
release took. An unsigned answer gives only its records, where to deliver them, and a driver number that a signed answer can correct. After a signed one it is refused.

**What failed.** The first version refused every unsigned answer. A reproduction with an office of 0.2.0 and a new phone could then no longer top up.

**Test.** `office_answers.rs` in the harness.

**Cost.** One signature per answer. With an earlier office, a top-up is shown only after a plug-in at one of its chargers.
