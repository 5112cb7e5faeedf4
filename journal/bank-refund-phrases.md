# Two rules against false refusals credited wrong rows

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A list credited `action=Partial refund`. The export of another account was credited if a mapped column repeated the IBAN of its title rows.

**Cause.** Refund phrases counted only under a few titles, and any IBAN that every row repeats was taken for a search filter.

**Fix.** More titles state the kind of a row. An IBAN is a search filter only if the title rows name one.

**Cost.** A search filter under an unknown label is refused as another account. A further independent test found what the word lists miss: `Gegenkonto` is refused, a holder named Suchard passes for a filter, and refund phrases under `Transaktion` or `description` are still credited.

**Tests.** `test_list_refuses_a_refund_phrase_in_a_column_of_kinds`, `test_iban_of_another_account_is_no_search_filter`.
