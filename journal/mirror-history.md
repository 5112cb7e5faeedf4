# An abandoned mirror replaced a newer treasury

**Who found it.** An independent test of restores, by a model.

**How it showed.** A mirror that an earlier restore had left out reappeared at the mirror's path, and overwrote the treasury without a message. `restore` also preferred it to a later backup and to the intact treasury.

**Cause.** Copies were ordered by their commit counts, which mean nothing across two histories.

**Fix.** The commits of each connection form a branch with a random ID, in the table `branches`. A copy replaces another automatically only if it has that copy's last branch at its commit count. Migrations no longer count as commits.
Between two histories, `restore` takes the one with at least as many restores and at least as late a change, and otherwise refuses. The count of restores alone was rejected: a trial restore would beat the office that went on. The clock alone can be wrong. [A later fix](started-server-wins-restore.md) compares their commands first.
Commits from before schema version 4 have no branch, and are told apart by `restore_time` only.

**Cost.** One row for each process that writes, and one more statement in each commit. Schema version 4.

**Tests.** `abandoned_mirror_does_not_overwrite_the_treasury`, `restore_prefers_no_abandoned_mirror_to_the_treasury_or_a_later_backup`, `restore_refuses_to_choose_between_a_trial_and_the_office_that_went_on`.
