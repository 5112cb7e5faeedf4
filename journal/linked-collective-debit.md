# One linked credit explained a whole lost payment file

**Who found it.** An independent test of this round's fixes, by a model.

**How it showed.** A lost file had paid a host 1000.00 and returned 250.00, in one debit. After `bank link`, `resume` and `confirm-payouts` passed, and the host was paid again.

**Cause.** The [fix for lost returns](lost-return.md) left out the whole of a linked debit.

**Fix.** A link explains the credit's amount and the charges that the bank reports. Unreported charges count only for a debit that quotes one transfer, and only below the credit's amount. The debit of a lost file can be linked to several credits, because a second return in it would otherwise have no explanation.

**Cost.** One indexed query for each chargeback.

**Tests.** `linked_credit_explains_only_its_amount_of_a_collective_debit`, `linked_debit_of_one_lost_transfer_may_include_charges`, `collective_debit_of_a_lost_file_is_linked_to_each_returned_credit`.
