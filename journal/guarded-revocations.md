# Damage unblocked a phone

**Found by** an independent check of recorded histories, by a model.

**Symptom.** A charger that had refused a blocked phone sold to it after a flipped bit in its journal.

**Cause.** The guard kept only records that the own log cites, and no entry cites a block.

**Fix.** The secure register `revocations` has the number of each driver's latest revocation. While the data directory lacks it, that driver gets `Recovering`, and all others can buy. Refusing everyone would stop the charger for good if every copy of one record were lost. The first start fills the register from the data directory.

**Test.** `lost_data_directory_does_not_unblock_a_phone` and `revocation_from_before_the_upgrade_is_guarded` in `repairs.rs`.

**Cost.** One write of up to about 36 kB per contact that brings a revocation. Beyond 4,096 drivers the oldest were dropped, until the register got [pages](revocation-pages.md). Release 0.3.0 ignores the file.
