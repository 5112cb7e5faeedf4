# A validator that had never signed counted as running

**Found by** an independent test of the core, by a model.

**Symptom.** It failed before its first contact. The office showed slack, and retired another validator that a cut-off valley needed.

**Cause.** A charger without a row of activity was never overdue.

**Fix.** It is overdue four days after the first plan that names it, or after the founding, and justifies no retirement before its first signature.

**Test.** `validator_that_has_never_signed_justifies_no_retirement` in `needed_validators.rs`.

**Cost.** A validator that is installed late is no slack until it has been heard.
