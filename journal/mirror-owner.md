# A copy of the office changed the books of the original

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** A void and a close in a trial restore, or in a copied directory, became the real office's at its next command. `mirror --stop` in a copy made the original's mirror unrestorable.

**Cause.** Both directories named one mirror, and the office took any newer commits from it.

**Fix.** The mirror names its owner by path, inode and creation time. While that directory exists, a copy refuses changes until its own `mirror --stop`, and a restore gets no mirror. Otherwise the mirror is taken over, as after a move.
An office takes newer commits only from an owner that it is, or is a copy of. Detaching a copy silently was rejected: after a move by `cp`, the office would run without a mirror for good, and the stale one would be restored.

**Cost.** A copy of an office needs `mirror --stop`. A new file, `mirror-owner`.

**Tests.** `trial_restore_leaves_the_mirror_to_its_office`, `office_takes_no_changes_from_a_restore_on_another_machine`, `copy_of_the_office_neither_writes_nor_stops_the_mirror`, `mirror_repairs_an_office_that_is_replaced_by_its_earlier_copy`.
