# The guard dropped old revocations

**Found by** a reproduction of the admitted limits, by a model.

**Symptom.** After more than 4,096 revocations, a charger that lost its data directory sold to the oldest blocked phones.

**Cause.** The register was capped to keep its writes small.

**Fix.** A full register moves to a numbered file, and none is dropped.

**Test.** `revocations_beyond_one_page_survive_a_lost_data_directory` in `repairs.rs`.

**Cost.** About 9 bytes per revocation in the secure directory.
