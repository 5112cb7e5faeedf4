# A replaced first price still valued payments

**Found by** an independent test of plain use, by a model.

**Symptom.** A price of 0.04, replaced at once by 0.40, sold 2,500 kWh for 100.00 paid the day before.

**Cause.** Times before every price fell back to tariff 1, cancelled or not.

**Fix.** They get the earliest tariff that is not cancelled.

**Test.** `replaced_first_price_values_no_earlier_payment`.

**Cost.** None. Payments that are booked keep their energy.
