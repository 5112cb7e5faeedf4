# A linked data directory kept its old owner

**Who found it.** An independent test of installations, by a model.

**How it showed.** With `/var/lib/cowbridge` as a symbolic link, a charger did not start after a reinstallation that gave its user another ID.

**Cause.** `charger install` changed the owner of the link only.

**Fix.** It resolves the three directories first. Only root can replace them. Links inside them are still not followed.

**Cost.** None.

**Tests.** `packaged_installation_sets_owners_and_enables_the_services` in `crates/cli/tests/processes/installation.rs`, which needs root.
