# A top-up at a charger with a lost enrolment aborted a simulation

**Found by** an independent test of recent fixes, by a model.

**How it showed.** `sim --enroll-day 2 --restore-day 3` ended with "charger=8 is unknown, retired or convicted".

**Cause.** A phone knew the new charger, and the restored office did not. The real service chooses other chargers then, but the simulator's clerk signed the request as it came.

**Fix.** The clerk moves such a part to the destinations that the service uses for stopped chargers. Other runs are unchanged.

**Test.** `top_up_at_a_charger_whose_enrolment_is_lost_does_not_abort_the_run`.

**Cost.** None.
