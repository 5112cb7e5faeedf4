# Payments had the price or the date of another day

**Found by** an independent test of plain use, by a model.

**Symptom.** `2027-03-31 23:10` in Zurich got April's price, every bank payment in Auckland the next day's, and statements in
Denver showed the previous day.

**Cause.** A booking date is stored as if it were UTC, but only exact midnights were converted for the price, and nothing for
display.

**Fix.** The stored value is always the cooperative's local time, and is converted wherever an instant is needed. Storing
instants was rejected: the migration would depend on the time zone in which it runs. A CSV time with an offset now has the
local day, so reports of earlier releases are also compared by the day in UTC.

**Test.** `test_payment_has_the_cooperatives_day_and_its_price`.

**Cost.** `time` of a dated payment in JSON output moves by the UTC offset.
