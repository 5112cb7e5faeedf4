# An allowance plan was invisible

**Found by** an independent test of the console, by a model.

**Symptom.** The page omitted the plan's total, and one fixed cap ended the plan unannounced.

**Cause.** The console ignored `budget_wh`.

**Fix.** The page shows it, and a preview says when it ends.

**Test.** `test_shows_an_allowance_plan_and_announces_its_end`.

**Cost.** None.
