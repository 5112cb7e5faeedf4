# A late network address uninstalled a release for good

**Found by** an independent test of upgrades, by a model.

**Symptom.** After 24 s without its listen address a charger ran the package again, said nothing, and never returned to the release.

**Cause.** The launcher counted every start as a crash. The installer looked only at published files, which the office withdraws once every charger has reported the release.

**Fix.** A build that cannot bind an address resets the count itself, which also works under the launcher of 0.3.0. After any other fallback, the installer finds the build in `passed-builds`, shows the reason, and gives it another trial from its slot, with the usual delays. If the slot is gone, the `Update` line says so.

**Test.** `starts_without_the_listen_address_uninstall_nothing`, `fallback_is_reported_and_the_build_is_tried_again_without_a_publication`.

**Cost.** The publication does not say why it was withdrawn, so a build that crashes is retried although the office has withdrawn it on purpose. A published newer or corrected file goes first. A fallback to 0.3.0 itself is still silent.
