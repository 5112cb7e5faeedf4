# A wrong clock at a restore credited payments twice, or held them for a year

**Who found it.** An independent test of restores, by a model.

**How it showed.** With a clock behind, old payments counted as new. With one ahead, every new payment waited until that date.

**Cause.** The time of the restore was the clock of the first command, and was never corrected.

**Fix.** A time before the backup's last change shows no payment to be new, and is replaced by the first later one. `resume` lowers a time that is in the future. No other command does, because a clock that falls behind for a moment would then release old payments. A clock that is behind, but after the backup, cannot be seen.

**Cost.** A column of schema version 4.

**Tests.** `clock_from_before_the_backup_shows_no_payment_to_be_new`, `resume_corrects_a_restore_time_in_the_future`.
