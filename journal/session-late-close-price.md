# A late close kept the price of the whole payment

**Found by** an independent test of clients, by a model.

**Symptom.** 0.816 kWh at 0.40 were shown at 0.67 per kWh.

**Cause.** The close updated the cost, but not the mean price.

**Fix.** It stores the price of the delivered energy in another column, because a closed period's statement must keep the
first.

**Test.** `late_close_sets_the_price_of_the_delivered_energy_from_its_period_on`.

**Cost.** One column. Closes that were booked earlier keep their price.
