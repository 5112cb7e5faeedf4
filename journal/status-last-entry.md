# `charger status` lacked the number for `retire --last-entry`

**Who found it.** An independent test of the console and plain use, by a model.

**How it showed.** A technician had no command that shows it.

**Cause.** The status counted only the entries of all logs.

**Fix.** It has the line `Last entry`, and the JSON field `last_entry`.

**Cost.** None.

**Tests.** `test_charger_status_prints_the_last_entry`.
