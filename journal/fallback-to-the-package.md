# A carried release could leave a secure store that the package cannot open

**Who found it.** A reading of the documented limits, by a model.

**How it showed.** It needed a future release with a new version of a secure file. A charger that then lost its data directory, and with it its builds, would never start again.

**Cause.** The old build checked only what the candidate wrote during its trial. After the pass the new build was free to upgrade the secure store.

**Fix.** The self-test runs the candidate without that restriction. It now ends by starting the old build on the candidate's secure directory, with no data directory.
The package gets the same check ([fallback across releases](fallback-across-releases.md)). Release 0.3.0 lacks the check, so its successor must keep the secure files of 0.3.0 readable, and does: it only adds files and trailers.

**Cost.** A release that changes a secure file must be installed on site. The check sees only the files that the self-test's sales write.

**Test.** `build_whose_secure_store_this_one_cannot_open_gets_no_trial`.
