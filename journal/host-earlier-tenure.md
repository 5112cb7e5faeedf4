# A correction left out an earlier tenure

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** `takes_earnings` left a pending session with the corrected host if another host had followed it in a closed period.

**Cause.** The correction covered the open period's tenures and the last run of earlier ones.

**Fix.** It covers all tenures of that host at the charger. Late closes still follow their payments.

**Cost.** None.

**Tests.** `correction_moves_a_pending_session_of_an_earlier_tenure`.
