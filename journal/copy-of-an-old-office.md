# A rehearsal of the upgrade on a copy changed the real books

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** A payment that was voided in a `cp -r` of an office of 0.3.0 was void in the real office, which 0.3.0 could no longer open. `mirror --stop` in the copy made the real mirror unrestorable.

**Cause.** A mirror of 0.3.0 has no [owner file](mirror-owner.md), so any directory that named it could take it.

**Fix.** A directory takes such a mirror only if its database file is older than the mirror's manifest, or is older than the mirror's last commit and has that commit. A copy is made either after that commit, or lacks it.
`restore` writes the owner file, because its database is always newer. Refusing every mirror of 0.3.0 was rejected: each upgraded office would stop until its treasurer acts.

**Cost.** An office of 0.3.0 that was moved by `cp` after its last commit, or whose file system has no creation times, needs one `restore` with its mirror.

**A second fix.** Nothing in such a mirror names its office, so a block-level copy still takes it, and so does a trial `restore` that names it. Schema version 4 therefore renames the column by which 0.3.0 finds a newer mirror.
The original then refuses that mirror, before and after its upgrade, and needs `office mirror` with an empty directory.

**Tests.** `copy_of_an_office_of_0_3_0_neither_writes_nor_stops_the_mirror`, `earlier_release_cannot_read_the_commit_count_of_a_migrated_mirror`; `restored_office_keeps_a_mirror_of_0_3_0_before_and_after_its_upgrade` guards the opposite case.
