# Two orderly retirements waited for each other

**Who found it.** An independent test of the core, by a model.

**How it showed.** A validator that was alone in its valley was switched off after its notice. Then a second one got a notice. After 190
days neither was retired.

**Cause.** A closed road could explain the first one's silence, so it counted as needed. The second was needed until the first one's
log was sealed.

**Fix.** A validator that is unheard for a week is retired first, if its sets can do without it while the other retiring ones stay.

**Cost.** None.

**What failed.** Treating every unheard validator like a destroyed one would retire one behind a closed road that a set cannot do without.

**Tests.** `unheard_validator_is_retired_before_a_running_one_that_can_take_its_part`.
