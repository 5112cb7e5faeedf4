# An acknowledged stop was lost in a restart

**Who found it.** An independent test of the clients, by a model.

**How it showed.** The charger answered "stopping" and was killed. The cancelled payment later charged another car.

**Cause.** The request was in memory until the meter's next poll, and the wallet took the answer as final.

**Fix.** The charger saves the request before it answers, and the wallet repeats it until the session has ended. The
repetition alone was tried first: it needs another visit. A station that still holds the remote start after the restart
may deliver a few watt-hours before the stop reaches it, and those are billed.

**Cost.** One write per stop, to the new register `stop-requests`, which 0.3.0 ignores.

**Tests.** `acknowledged_stop_survives_a_restart_of_the_charger`.
