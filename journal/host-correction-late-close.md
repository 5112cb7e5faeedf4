# A corrected host was debited for its predecessor's session

**Found by** an independent test of clients, by a model.

**Symptom.** After `takes_earnings`, the former host kept 30.00 of a closed period, and the new one got the close's -29.74.

**Cause.** The correction renamed the row of the change, which also covers payments of closed periods.

**Fix.** A late close of a closed period's payment goes to the host that this period paid. A correction attributes the open
period's sales anew, so the order of close and correction does not matter.

**Test.** `corrected_host_is_not_debited_for_a_payment_of_a_closed_period`.

**Cost.** One query for each sale at a charger that has had another host.

A random history against the true earnings (`each_host_is_owed_its_own_sessions_after_random_changes_corrections_and_closes`)
then found that a second correction, in a later period, left the pending sessions with the first one's host. It moves them now.
