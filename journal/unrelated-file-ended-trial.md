# The withdrawal of another file ended a trial

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** A release was published in full and as a delta for another base. Withdrawing the delta failed the trial, and cost a day.

**Cause.** The candidate required every file of its version to stay published, because the supervisor of 0.3.0 does not name the one on trial.

**Fix.** The candidate compares each file's manifest with its own slot, and requires one file that yields this build. That also works under the supervisor of 0.3.0.

**Cost.** The candidate reads those files once at its start.

**Tests.** `withdrawal_of_a_file_for_another_base_ends_no_trial` in `crates/cli/tests/processes/updates.rs`.
