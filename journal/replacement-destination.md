# Replaced credit went to a charger that was not installed

**Who found it.** An independent test with lying chargers, by a model.

**How it showed.** During a rollout, a member could neither spend nor move their replaced credit.

**Cause.** The office ranked all chargers of the roster, and ties went to the last one.

**Fix.** `choose_destinations` skips chargers whose keys are still at the office.

**Cost.** None.

**Test.** `replacement_goes_to_an_installed_charger`.
