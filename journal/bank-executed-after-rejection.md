# A transfer that is executed after its rejection is paid twice

**Found by** a review of the manual, by a model.

**Symptom.** A transfer is rejected and written again, and the bank executes both.

**Cause.** The rejection was wrong.

**No fix is possible.** Take two histories with one rejection, of which only the second has a later execution. Until that
execution the office has the same inputs in both, and the bank may delay it for any time. In the first history the office
must write the transfer again, or the payee is never paid. So it does in the second, and pain.001 has no field that makes one
order depend on another. The office writes no file while a debit may be that execution, books both, and deducts the excess from
the payee's next transfers.

**Assumption.** A rejection is final. If it is not, the import warns and the alarm `paid_twice` stands until the debt is settled.

**Test.** `test_payee_owes_a_rejected_transfer_that_the_bank_executes_after_its_replacement`.

**Cost.** None.
