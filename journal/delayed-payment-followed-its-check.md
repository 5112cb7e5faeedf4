# A delayed payment was taken after the wallet had checked it

**Who found it.** An independent test of the core, by a model.

**How it showed.** `phone session` showed no session, the stalled connection then delivered its payment, and the
repeated purchase paid again.

**Cause.** The wallet takes the answer to its request for a lost receipt as final, but the charger's earlier offers
stayed valid.

**Fix.** Such a request voids the driver's open offers. Other polls do not, so they cannot fail a purchase.

**Cost.** A counter in memory per driver who has asked.

**Tests.** `delayed_payment_is_refused_once_the_wallet_has_checked_it`.
