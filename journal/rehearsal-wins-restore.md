# A rehearsal's treasury won against the mirror

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** On the machine of a rehearsal, `restore` kept its treasury of 20 days ago, without a hold. A credited payment was uncollected again.

**Cause.** The rehearsal's own `resume` counted as a command, and outweighed all that the real server and the phones had done since.

**Fix.** A restored treasury supersedes none that has changed since that restore. The office's own also needs a command other than `resume` and `confirm-payouts`. A rehearsal with further commands has the files of a real takeover, so a backup or mirror from after its restore must be named too.

**Cost.** `restore` refuses in more cases, and says how to choose. `restore` names the source that it leaves out.

**Tests.** `rehearsal_does_not_supersede_an_office_whose_server_went_on`, `resumed_rehearsal_does_not_supersede_an_idle_office` and `rehearsal_with_an_import_does_not_supersede_an_idle_office`.
