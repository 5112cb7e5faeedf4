# A bank payment was never delivered

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** A member without sessions had named only a retiring charger, or none. `deliver-payments` reported 0
payments and no failure.

**Cause.** The delivery dropped such parts before the top-up could replace them, and passed over an empty request in
silence.

**Fix.** The top-up gets the requested parts. A driver without any is a failure of the delivery, and so an alarm.

**Cost.** None.

**Tests.** `payment_without_a_usable_destination_is_delivered_or_reported`.
