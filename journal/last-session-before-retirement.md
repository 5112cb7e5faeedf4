# An orderly retirement billed the last session in full

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** A driver paid for 100 kWh and took 0.8. The charger was switched off, and retired with `--last-entry`. The driver was billed 100 kWh.

**Cause.** A close waits in the guard for the next visitor, and the office took a log with an open session for ended.

**Fix.** Such a retirement waits, with an alarm that says what to do, until every session has a final close. Closes may follow the named last entry.
Writing the close after a timeout would not help: no phone would carry it away.

**Cost.** A charger that was switched off too early has to be started once more. With `--destroyed`, the session is still billed in full and listed in `stranded`.

**Test.** `orderly_retirement_waits_for_the_close_of_the_last_session`.
