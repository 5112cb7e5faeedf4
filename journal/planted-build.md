# `charger` commands ran a program from the data directory

**Found by** an independent test of the known issues, by a model.

**Symptom.** `charger status`, `charger export` and `proof export` executed any file in `builds` that came with a description.

**Cause.** The hash that the launcher checked was in the same directory as the file. So were the next release keys.

**Fix.** The supervisor lists each passed build, with its next keys, in `passed-builds` of the secure directory, and only such a build starts. The installer names the verified build to the supervisor by that digest. Commands other than `run` start a slot only for the service of the machine, or for a secure directory that is no copy, because a suspect can write both directories. Keeping the signed manifest beside the slot was rejected: after a change of the release keys it no longer verifies.

**Test.** `build_that_has_not_passed_on_this_charger_is_never_executed`.

**Cost.** One new file, which 0.3.0 ignores. The launcher of package 0.3.0 checks nothing, and a build that 0.3.0 has installed lists itself at its first start. The mounted disk of a suspect is no copy, so its list counts.
