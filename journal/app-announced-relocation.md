# More credit moved than the app announced

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** The notice said 100 kWh, and 199.7 kWh left.

**Cause.** The preview counted only confirmed credit. In a contact with the source, its offer confirms the rest.

**Fix.** The preview counts all shown credit. The orders are as before. Limiting the orders to the old preview would only have moved the rest one contact later.

**Cost.** At another charger than the source, the unconfirmed part leaves later than the rest.

**Tests.** "no more credit moves to a new usual charger than was announced".
