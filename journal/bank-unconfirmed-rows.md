# Unpaid rows and refunds in a list were credited

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of bank files, by a model.

**How it showed.** `import-payments` credited an empty `status` beside rows with `paid`, `paid=0`, `cancelled=1`, `bezahlt=offen`, and rows of the type `Refund` or `Reversal`.

**Cause.** Empty cells were skipped, a column such as `paid` refused only listed values, and the lists lacked 0, 1 and those nouns.

**Fix.** If a column confirms one credit, it must confirm all, in lists and exports. The nouns are refused only in lists: in a bank's export, a refund is an ordinary credit.

**Cost.** A list with such a column that is only partly filled in is refused until it is completed.

**Tests.** `test_refuses_a_row_that_lacks_the_confirmation_of_the_others`, `test_status_of_only_the_debits_refuses_no_credit` and `test_refund_is_refused_in_a_list_but_not_in_an_export`.
