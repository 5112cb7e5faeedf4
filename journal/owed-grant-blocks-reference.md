# A payment with the reference of an owed grant was never credited

**Who found it.** An independent test of restores, by a model.

**How it showed.** After a restore the treasurer took a payment from a member, who owed its returned grant. Its payer could never collect it, and nothing listed it.

**Cause.** A reference counted as taken only if a payment had its grant, and an owed grant had none. The payment looked credited.

**Fix.** A grant that its member owes also takes its reference, so the payment's own grant gets the fallback reference.

**Cost.** None.

**Test.** `reference_of_an_owed_grant_can_be_credited_to_another_member`.
