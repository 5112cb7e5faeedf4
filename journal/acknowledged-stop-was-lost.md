# An acknowledged stop was lost in a restart

**Who found it.** An independent test of the clients, by a model.

**How it showed.** The charger answered "stopping" and was killed. The cancelled payment later charged another car.

**Cause.** The request is in memory until the meter's next poll, and the wallet took the answer as final.

**Fix.** The wallet repeats a stop at each contact until the session has ended.

**Cost.** None.

**Tests.** `acknowledged_stop_survives_a_restart_of_the_charger`.
