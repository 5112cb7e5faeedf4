# Rejecting a reused reference reopened earlier payouts

**Found by** an independent test of clients, by a model.

**Symptom.** 300 were paid instead of 200.

**Cause.** `mark-paid` accepted a used reference, and a rejection reopens all its payables.

**Fix.** A used reference is refused, except within a day and a period: the console enters a collective order one payee at a
time.

**Test.** `reference_of_an_earlier_payout_is_refused`.

**Cost.** One index.
