# A restart of the office began the wait for new validators again

**Found by** an independent test of agreement, by a model, from reading.

**How it showed.** An office that restarted daily never replaced silent validators whose set had to wait two weeks first.

**Cause.** The start of that wait was only in memory.

**Fix.** It is in the office's guard. A restored office begins the wait again, which only delays a plan.

**Test.** `daily_restart_of_the_office_does_not_postpone_a_replacement`. **Cost.** A field in version 4 of the guard.
