# A damaged slot could leave a charger unable to start

**Found by** a review of the fallbacks, by a model.

**Symptom.** If the lost build had raised the version of a store in the data directory, the package refused that store at every start, until a technician came.

**Cause.** Only the secure directory is certain to stay readable by earlier builds.

**Fix.** If `passed-builds` names a newer build that no slot holds, and the secure directory opens, the charger moves the files to a subdirectory. Its next start recovers as from a lost data directory. With `install_releases = false`, as in a deliberate downgrade, it still refuses.

**Test.** `package_sells_again_after_a_damaged_slot_whose_build_has_upgraded_the_data`.

**Cost.** The charger sells nothing until phones have brought its log back, and the moved files take space. Package 0.3.0 lacks this fix.
