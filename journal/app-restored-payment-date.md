# A restored, unpaid payment dated a later receipt

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** The app said that it "went through", and gave its date and connector to a session 20 days later.

**Cause.** Any later receipt of that charger was taken for the answer, although the other phone had paid there since.

**Fix.** A restored wallet does so only within a day, in which a purchase may be a retry. Later it takes the receipts from the charger's report, with their own times.

**Cost.** A receipt does not name its payment, so within that day another phone's session can still get the payment's time, until the booked one corrects it. See also [its connector](restored-payment-connector.md).

**Tests.** "a restored unpaid payment does not date a later receipt".
