# Payments with several references

**Found by** an independent test of bank files, by a model.

**Symptom.** A payment with the structured references of two members went wholly to the first. Conversely, `RF13 1002 3`
matched the members 1002 and 10023, and was never credited.

**Cause.** The message was not searched once the first reference had matched. Every run of whole words counted as a
reference.

**Fix.** The members of both fields count. The longer of two references wins only in groups of four at the end of the text:
always taking it would send `RF13 1002 3 months` to the wrong member.

**Test.** `test_payment_with_the_references_of_two_members_is_unmatched`,
`test_reference_in_groups_may_start_with_that_of_another_member`.

**Cost.** None.
