# A delivery dropped the need of a stop at a replaced charger

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The stop's successor got 75 kWh instead of 151.

**Cause.** The office asked only whether the named charger can hold credit.

**Fix.** It serves the need at the successor.

**Cost.** None.

**Tests.** `delivery_serves_the_trip_need_of_a_replaced_charger_at_its_successor`.
