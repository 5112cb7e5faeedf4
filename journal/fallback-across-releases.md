# Two releases could leave a secure store that the package cannot open

**Who found it.** An independent reading of the updater, by a model.

**How it showed.** It needed one release that reads a new secure format, and a second that writes it. Both passed their self-tests. After a lost data directory the package would not start.

**Cause.** Each build checked only that it could open its own successor's secure directory, and that relation is not transitive.

**Fix.** The launcher passes the package's path to later builds. The self-test lets the package found a second cooperative, sells there with the running build and the candidate, and starts the package on the resulting secure directory. Under the launcher of 0.3.0 the path is `/usr/bin/cowbridge`. The package founds the cooperative because it need not read the genesis of a later build.

**Cost.** A few more seconds of self-test from the second carried release on.

**Tests.** `build_whose_secure_store_only_the_package_cannot_open_gets_no_trial` in `crates/cli/tests/processes/updates.rs`.
