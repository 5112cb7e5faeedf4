# A purchase repeated only one of two lost stops

**Found by** an independent test of the wallet's fixes, by a model.

**Symptom.** A stop of two sessions was lost on the link. The next contact paid for a third, and stopped only one.

**Cause.** A query holds one stop, and "all" would have included the new session.

**Fix.** The message `Stops` names the other sessions.

**Test.** `purchase_repeats_every_lost_stop`.

**Cost.** One message, which earlier chargers skip. They still get one stop per contact.
