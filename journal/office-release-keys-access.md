# An office could not read the release keys

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** On a machine with both roles, `charger install` or an upgrade of the charger's package made `/etc/cowbridge` inaccessible to the office's user again.

**Cause.** Both set the mode to 750, and only the office's package added search permission for others.

**Fix.** Both keep that permission if the office is installed.

**Cost.** None. The files with passwords keep mode 640.

**Tests.** `installation_leaves_the_release_keys_readable_for_an_office` in `crates/cli/tests/processes/installation.rs`. The package's script has no test.
