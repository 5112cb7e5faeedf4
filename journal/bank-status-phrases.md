# A row marked "To be paid" was credited

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Found by** an independent test of the fixes, by a model.

**Symptom.** `import-payments` credited rows with the status "To be paid" or "Refund completed".

**Cause.** One word that means booked confirmed a status, unless another word was a known contradiction.

**Fix.** Every word must be known to mean booked, or to be neutral.

**Test.** `test_refuses_a_credit_that_another_column_contradicts`.

**Cost.** An unknown phrase is refused even if it means booked.
