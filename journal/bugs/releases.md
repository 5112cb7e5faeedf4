# Bugs: releases and upgrades

## Fallback to a build that cannot open the data

### Two releases could leave a secure store that the package cannot open

**Who found it.** An independent reading of the updater, by a model.

**How it showed.** It needed one release that reads a new secure format, and a second that writes it. Both passed their self-tests. After a lost data directory the package would not start.

**Cause.** Each build checked only that it could open its own successor's secure directory, and that relation is not transitive.

**Fix.** The launcher passes the package's path to later builds. The self-test lets the package found a second cooperative, sells there with the running build and the candidate, and starts the package on the resulting secure directory. Under the launcher of 0.3.0 the path is `/usr/bin/cowbridge`. The package founds the cooperative because it need not read the genesis of a later build.

**Cost.** A few more seconds of self-test from the second carried release on.

**Tests.** `build_whose_secure_store_only_the_package_cannot_open_gets_no_trial` in `crates/cli/tests/processes/updates.rs`.

### A damaged slot could leave a charger unable to start

**Found by** a review of the fallbacks, by a model.

**Symptom.** If the lost build had raised the version of a store in the data directory, the package refused that store at every start, until a technician came.

**Cause.** Only the secure directory is certain to stay readable by earlier builds.

**Fix.** If `passed-builds` names a newer build that no slot holds, and the secure directory opens, the charger moves the files to a subdirectory. Its next start recovers as from a lost data directory. With `install_releases = false`, as in a deliberate downgrade, it still refuses.

**Test.** `package_sells_again_after_a_damaged_slot_whose_build_has_upgraded_the_data`.

**Cost.** The charger sells nothing until phones have brought its log back, and the moved files take space. Package 0.3.0 lacks this fix.

### A carried release could leave a secure store that the package cannot open

**Who found it.** A reading of the documented limits, by a model.

**How it showed.** It needed a future release with a new version of a secure file. A charger that then lost its data directory, and with it its builds, would never start again.

**Cause.** The old build checked only what the candidate wrote during its trial. After the pass the new build was free to upgrade the secure store.

**Fix.** The self-test runs the candidate without that restriction. It now ends by starting the old build on the candidate's secure directory, with no data directory.
The package gets the same check ([fallback across releases](#two-releases-could-leave-a-secure-store-that-the-package-cannot-open)). Release 0.3.0 lacks the check, so its successor must keep the secure files of 0.3.0 readable, and does: it only adds files and trailers.

**Cost.** A release that changes a secure file must be installed on site. The check sees only the files that the self-test's sales write.

**Test.** `build_whose_secure_store_this_one_cannot_open_gets_no_trial`.

## Trials with the wrong outcome

### A late network address uninstalled a release for good

**Found by** an independent test of upgrades, by a model.

**Symptom.** After 24 s without its listen address a charger ran the package again, said nothing, and never returned to the release.

**Cause.** The launcher counted every start as a crash. The installer looked only at published files, which the office withdraws once every charger has reported the release.

**Fix.** A build that cannot bind an address resets the count itself, which also works under the launcher of 0.3.0. After any other fallback, the installer finds the build in `passed-builds`, shows the reason, and gives it another trial from its slot, with the usual delays. If the slot is gone, the `Update` line says so.

**Test.** `starts_without_the_listen_address_uninstall_nothing`, `fallback_is_reported_and_the_build_is_tried_again_without_a_publication`.

**Cost.** The publication does not say why it was withdrawn, so a build that crashes is retried although the office has withdrawn it on purpose. A published newer or corrected file goes first. A fallback to 0.3.0 itself is still silent.

### Two faults that no trial can exclude

**Found by** a review of the installation of releases, by a model.

#### A build that signs an invalid entry in a rare case

Take a good build, and a second one that differs only for an input that first occurs after the trial. Their self-tests and trials are the same, byte for byte. So every rule that installs the first installs the second.

Only a permanent check of each signature by the previous build would stop it. That build would have to keep its own replica, which doubles the memory, and it would refuse the first entry of a newer ledger format, so no format could ever be activated. The waves bound the damage instead.

#### One silent validator of four

Validator A of "3 of 4" has reported a release, and has signed nothing since. Either A has died, or the build stops voting once it is installed. The other three hold the same logs and statements in both cases, at any time, so they act the same. If one of them installs the build after some timeout, it does so in the second case too. Two of four are then silent, and the valley finalizes nothing. A trial does not tell the cases apart, since A's trial has passed.

So no rule lets the others proceed and keeps a bad build from blocking the set. They wait until A votes again, or until a plan replaces it, which a set without any slack needs anyway. `silent_validator_of_four_only_delays_the_others` shows the wait.

### A trial lengthened the watchdog's timeout to 15 minutes

**Found by** an independent test of upgrades, by a model.

**Symptom.** If the supervisor hung during a trial, no payment succeeded, and systemd waited 15 minutes instead of 2.

**Cause.** The supervisor reset the timer with the timeout of a start, at every heartbeat.

**Fix.** It sets its own timeout for the candidate, plus a minute. After a failed trial it sets that of a start, because the old build then opens the stores.

**Test.** `trial_keeps_a_short_watchdog_timeout_and_its_failure_allows_for_a_start`.

**Cost.** None. The supervisor is the old build, so the first trial after 0.3.0 still has 15 minutes.

### A build that could not sell passed its trial

**Found by** an independent test of upgrades, by a model.

**Symptom.** After a restart during a trial, or with two chained deltas, a build that reached no station stayed installed, and the site sold nothing.

**Cause.** The installer asked once whether the charger could sell, a second after the start, before any station had reconnected. A charger that could not was exempt from the sale.

**Fix.** Every pass needs a sale. Sampling for longer was rejected: a station can be offline, and a log can be recovering, for days. The supervisor of 0.3.0 still has the exemption, so a candidate reports no complete contact before its first sale.

**Test.** `trial_that_starts_while_the_stations_are_offline_needs_a_sale`.

**Cost.** A charger with no working station installs no release until one works under the new build. Its attempts back off like any other failure.

### The withdrawal of another file ended a trial

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** A release was published in full and as a delta for another base. Withdrawing the delta failed the trial, and cost a day.

**Cause.** The candidate required every file of its version to stay published, because the supervisor of 0.3.0 does not name the one on trial.

**Fix.** The candidate compares each file's manifest with its own slot, and requires one file that yields this build. That also works under the supervisor of 0.3.0.

**Cost.** The candidate reads those files once at its start.

**Tests.** `withdrawal_of_a_file_for_another_base_ends_no_trial` in `crates/cli/tests/processes/updates.rs`.

### A withdrawn release passed its trial

**Found by** an independent test of upgrades, by a model.

**Symptom.** If the office published the fix right after the withdrawal, the faulty build was installed. With a corrected file of the same version, the office then counted the charger as done.

**Cause.** The candidate compared only versions with the latest publication.

**Fix.** The candidate notes the published files of its version and architecture at its start, and the trial ends once one of them is gone. That needs nothing from the supervisor, so it also holds under 0.3.0. The installer checks the publication again under the lock with which it starts the trial.

**Test.** `another_file_ends_a_trial`.

**Cost.** A trial also ends if the office only replaces another delta of the same version, or publishes the next release without this one. The same build is tried again after a day.

## Scheduling of installations

### `office fleet` demanded upgrades for an active format

**Found by** an independent test of plain use, by a model.

**Symptom.** In a new cooperative, every charger without a sale "needed an upgrade".

**Cause.** A charger that reads the active format reports nothing before its first entry, and no report counted as format 2.

**Fix.** A charger without a report holds up only a format that is not active yet.

**Test.** `charger_without_a_report_holds_up_only_an_inactive_format`.

**Cost.** None.

### A charger that was never idle installed nothing

**Found by** a review of the installation of releases, by a model.

**Symptom.** With overlapping sessions a trial never started, a withdrawn one never ended, and a passed build never reported itself.

**Cause.** Each of these restarts waited for a moment without any session.

**Fix.** After a day they wait only for a moment without a contact. Open sessions survive a restart, as in an upgrade of the package. A trial then starts only while a connector is available, because it would fail otherwise.

**Test.** `open_session_delays_a_restart_for_a_day_at_most`.

**Cost.** The stations of such a charger reconnect during a session.

### A second release exceeded the wave

**Found by** an independent test of upgrades, by a model.

**Symptom.** Two or three of four validators were on trial at once.

**Cause.** Each version had its own order of validators, and a trial went on after its file was replaced.

**Fix.** The order is the same for every release, and a replaced file ends its trial. That alone is not enough: the first validator has proven release 1 and starts release 2, while the second has not heard of it and tries release 1. No log shows a trial. So while a member has not proven the previous release, all hold the next one for 72 hours, or for 72 hours per wave if an earlier file is still published. The timeouts of the waves count from the end of the hold; otherwise they would all have expired by then.

**Test.** `second_release_starts_in_the_same_wave_or_waits_for_the_first`, `second_release_waits_for_the_rollout_of_the_first`.

**Cost.** One dead or opted-out validator delays each release at the validators of its sets by three days, or by 18 at "43 of 69" while an earlier file is published. Validators that still run 0.3.0 use their old order, so a set that mixes both can exceed the wave until those have upgraded.

## Packages and permissions

### The upgrade command removed the office package

**Found by** an independent test of upgrades, by a model.

**Symptom.** At the office, the command for chargers made `apt` remove `cowbridge-office`, which disables the service. So did the command for a new charger.

**Cause.** That package depends on exactly its own version of `cowbridge`.

**Fix.** Every command of the manual has `--no-remove`, so `apt` refuses. A looser dependency would not help the installed package of 0.3.0, and would leave an old server running beside new commands.

**Test.** `test_documented_upgrade_keeps_the_office_package` simulates each command.

**Cost.** None.

### The manual's upgrade command removed the office's package

**Found by** an independent test of upgrades, by a model.

**Symptom.** `apt install` with the new `cowbridge` package alone removed `cowbridge-office`, and with it the office's service.

**Cause.** `cowbridge-office` depends on the exact version of `cowbridge`, and the manual named one file.

**Fix.** The manual has the office's command, with both files.

**Test.** `test_documented_upgrade_keeps_the_office_package` gives the manual's command to `apt-get --simulate`.

**Cost.** None. The charger's command still removes the package at an office, after `apt` has asked.

### An office could not read the release keys

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** On a machine with both roles, `charger install` or an upgrade of the charger's package made `/etc/cowbridge` inaccessible to the office's user again.

**Cause.** Both set the mode to 750, and only the office's package added search permission for others.

**Fix.** Both keep that permission if the office is installed.

**Cost.** None. The files with passwords keep mode 640.

**Tests.** `installation_leaves_the_release_keys_readable_for_an_office` in `crates/cli/tests/processes/installation.rs`. The package's script has no test.

## Migrations

### A report migrated the treasury under an old server

**Who found it.** An independent test of upgrades, by a model.

**How it showed.** The server of 0.2.0 went on inserting rows of its own schema, and a payment counted twice.

**Cause.** Reports opened, and so migrated, the database without the office's lock.

**Fix.** A report takes the lock to migrate. It waits for another command, and fails with advice if a server holds it.

**Cost.** After an upgrade, reports fail until the server has been restarted.

**Tests.** `test_report_does_not_migrate_under_a_running_server`.

### An upgrade cut a long grace period to 30 days

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A notice of 120 days from release 0.3.0 ended 30 days after the upgrade.

**Cause.** The migration assumed that every grace period began 30 days before its end. That start was in the future, so the office took it for a [wrong clock](../decisions/office/ledger-time.md) and restarted the period.

**Fix.** The assumed start is no later than the last refresh.

**Cost.** None.

**Tests.** `test_upgrade_keeps_a_long_grace_period`.
