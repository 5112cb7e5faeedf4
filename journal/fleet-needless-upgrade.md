# `office fleet` demanded upgrades for an active format

**Found by** an independent test of plain use, by a model.

**Symptom.** In a new cooperative, every charger without a sale "needed an upgrade".

**Cause.** A charger that reads the active format reports nothing before its first entry, and no report counted as format 2.

**Fix.** A charger without a report holds up only a format that is not active yet.

**Test.** `charger_without_a_report_holds_up_only_an_inactive_format`.

**Cost.** None.
