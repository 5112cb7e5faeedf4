# A charger that was never idle installed nothing

**Found by** a review of the installation of releases, by a model.

**Symptom.** With overlapping sessions a trial never started, a withdrawn one never ended, and a passed build never reported itself.

**Cause.** Each of these restarts waited for a moment without any session.

**Fix.** After a day they wait only for a moment without a contact. Open sessions survive a restart, as in an upgrade of the package. A trial then starts only while a connector is available, because it would fail otherwise.

**Test.** `open_session_delays_a_restart_for_a_day_at_most`.

**Cost.** The stations of such a charger reconnect during a session.
