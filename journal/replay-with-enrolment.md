# A replay with an enrolment panicked at its end

**Found by** an independent test with liars, by a model.

**Symptom.** `sim` and `cluster` with `--enroll-day` wrote neither a complete record nor a report.

**Cause.** A wallet moved credit to the new charger, and the row of `updates.csv` needed a name that the scenario lacks. `differences.csv` had the same mistake.

**Fix.** Both files omit chargers that are not in the scenario. No check reads those rows.

**Test.** `record_is_complete_if_wallets_move_credit_to_a_charger_that_the_scenario_lacks` in `run_record.rs`.

**Cost.** None.
