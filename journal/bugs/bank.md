# Bugs: bank files

## Unpaid and debit rows that were credited

### The export of another account was credited if a title row named it

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of bank files, by a model.

**How it showed.** A member's 500.00 on the savings account became credit, and that account's balances became the cooperative's.

**Cause.** Only columns were searched for the exported account.

**Fix.** Without such a column, the only ordinary IBAN above the header is the account.

**Cost.** Title rows with several IBANs, or only a national number, are not checked. Nor is any CSV file while the office knows only its QR-IBAN, which exports do not name.

**Tests.** `test_refuses_an_export_whose_title_rows_name_another_account` and `test_qr_iban_alone_refuses_no_export`.

### Rows with other marks for unpaid were credited

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** `import-payments` credited `paid=0.00`, `paid=-`, an empty `bezahlt am`, `payé=non`, and `cancelled` with a date.

**Cause.** Flags were compared only with lists of words.

**Fix.** Any zero or cross is false, and a dash is empty. A date or an amount is true in a column such as `cancelled` or `refunded`. A title's `on` or `am` is ignored.

**Cost.** A column whose title is unknown still marks no row by being empty.

**Tests.** `test_refuses_a_row_that_lacks_the_confirmation_of_the_others`.

### Pending, debit and foreign rows were credited

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Found by** an independent test of imports, by a model.

**Symptom.** `Soll/Haben=S`, `Umsatz vorgemerkt`, `Whrg.=EUR` and 14 more spellings were credited. So were the export of
another account, and a camt file of the account `SAVINGS`.

**Cause.** Both imports compared whole cells and titles with short lists of their own, and ignored columns without a title.

**Fix.** `row_markers.rs` serves both. A column whose title promises a direction, status or currency must confirm the credit,
so an unknown value is an error. Other columns are searched for known words, except those that people fill in. A longer list
of bad values alone was rejected, because it fails silently on the next bank.

**Test.** `test_refuses_a_credit_that_another_column_contradicts`, `test_refuses_the_export_of_another_account`.

**Cost.** An export with an unknown status needs `status_column`. CSV exports are read twice.

### Two rules against false refusals credited wrong rows

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A list credited `action=Partial refund`. The export of another account was credited if a mapped column repeated the IBAN of its title rows.

**Cause.** Refund phrases counted only under a few titles, and any IBAN that every row repeats was taken for a search filter.

**Fix.** More titles state the kind of a row. An IBAN is a search filter only if the title rows name one.

**Cost.** A search filter under an unknown label is refused as another account. A further independent test found what the word lists miss: `Gegenkonto` is refused, a holder named Suchard passes for a filter, and refund phrases under `Transaktion` or `description` are still credited.

**Tests.** `test_list_refuses_a_refund_phrase_in_a_column_of_kinds`, `test_iban_of_another_account_is_no_search_filter`.

### A row marked "To be paid" was credited

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Found by** an independent test of the fixes, by a model.

**Symptom.** `import-payments` credited rows with the status "To be paid" or "Refund completed".

**Cause.** One word that means booked confirmed a status, unless another word was a known contradiction.

**Fix.** Every word must be known to mean booked, or to be neutral.

**Test.** `test_refuses_a_credit_that_another_column_contradicts`.

**Cost.** An unknown phrase is refused even if it means booked.

### One letter hid a column of credits and debits

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A fee with `F` in an unmapped column of `C` and `D` made the import credit unsigned debits.

**Cause.** The fix for [columns of classes](#a-column-of-classes-blocked-a-csv-import) took any other letter for a class.

**Fix.** Only a column with both `A` and `B` has classes.

**Cost.** A file with only some of the classes is refused unless its mapping has a column for the direction or for debits.

**Tests.** `test_one_other_letter_does_not_hide_unsigned_debits`.

### Unpaid rows and refunds in a list were credited

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of bank files, by a model.

**How it showed.** `import-payments` credited an empty `status` beside rows with `paid`, `paid=0`, `cancelled=1`, `bezahlt=offen`, and rows of the type `Refund` or `Reversal`.

**Cause.** Empty cells were skipped, a column such as `paid` refused only listed values, and the lists lacked 0, 1 and those nouns.

**Fix.** If a column confirms one credit, it must confirm all, in lists and exports. The nouns are refused only in lists: in a bank's export, a refund is an ordinary credit.

**Cost.** A list with such a column that is only partly filled in is refused until it is completed.

**Tests.** `test_refuses_a_row_that_lacks_the_confirmation_of_the_others`, `test_status_of_only_the_debits_refuses_no_credit` and `test_refund_is_refused_in_a_list_but_not_in_an_export`.

### One negative amount hid unsigned debits

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Found by** an independent test of the fixes, by a model.

**Symptom.** A row with `S` in an unmapped column was credited, because another row had a minus sign.

**Cause.** Any negative amount was taken as proof that all debits have a sign.

**Fix.** In a column that has a credit code such as `H`, a debit code always contradicts a credit.

**Test.** `test_negative_amount_does_not_hide_unsigned_debits`.

**Cost.** One more pass over an export. A file with a negative amount and no credit code is still not checked.

## Valid files that were refused

### A column of classes blocked a CSV import

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Found by** an independent test of the fixes, by a model.

**Symptom.** An unmapped column with the letters A to D was taken for credits and debits, although the direction was mapped.

**Cause.** Any column with a `C` counted as one of directions.

**Fix.** None does if the mapping has a column for the direction or for debits, or if the column has [`A` and `B`](#one-letter-hid-a-column-of-credits-and-debits) too.

**Test.** `test_column_of_classes_is_no_direction`.

**Cost.** None.

### Payments skipped as sums, and footers refused

**Found by** an independent test of imports, by a model.

**Symptom.** Rows with an unreadable date and `Umsatz gebucht` were skipped as sums. Exports with a disclaimer or detail rows
were refused.

**Cause.** An invalid date counted as a missing one, and any cell could mark a sum. A row without an amount still needed a
date.

**Fix.** A sum has an empty date or a label in its place, and no other text than short labels. A row with neither date nor
amount is skipped with a warning. Appending such a row's text to the booking above was rejected: one reference among a
batch's details would take the whole total.

**Test.** `test_payment_with_an_invalid_date_is_no_sum`, `test_skips_footers_and_detail_rows`.

**Cost.** A payment whose reference is only in a detail row waits for a clerk.

### An unlisted payment method in a column `paid` refuses a valid file

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Who found it.** The author of a fix to CSV imports, a model.

**How it showed.** A file with `x` and `PostFinance` in its column `Paid` was refused. With `TWINT` it was accepted. Nothing is credited wrongly.

**Cause.** Beside a true value such as `x` or `ja`, `has_unbooked_flag` treats each unlisted word as [a mark for unpaid](#rows-with-other-marks-for-unpaid-were-credited), such as `gemahnt`.

**Fix.** None: the bug is open. Not tried: let the clerk name further values that confirm a payment. Accepting every unknown word would credit unpaid rows.

**Tests.** `accepts_an_unlisted_payment_method_in_a_paid_column` in the bank's `csv_mapping.rs`, which is expected to fail.

### Files with only paid rows were refused

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** Lists with `note=Rückzahlung Schuld`, `paid=TWINT`, `payout=1` or a partly filled `reconciled` were refused. So were exports with a search filter's IBAN in the title, or a debit's reference in scientific notation.

**Cause.** A regression: the checks for [unconfirmed rows](#unpaid-rows-and-refunds-in-a-list-were-credited), [accounts](#the-export-of-another-account-was-credited-if-a-title-row-named-it) and [references](#an-export-that-a-spreadsheet-had-saved-again-was-credited-twice) also read cells that say nothing about a credit.

**Fix.** A word for a refund counts only as a whole cell or in a column such as `type`. A date, an amount or a payment method confirms. Bookkeeping flags and another subject's `ok` demand no confirmation. The counterparty of every row is not the exported account.

**Cost.** Beside `x` or `ja`, an unknown word in `paid` is still refused, because it may mean unpaid.

**Tests.** `test_imports_a_list_whose_other_column_marks_no_row`, `test_iban_of_a_search_filter_is_not_the_exported_account` and `test_debit_may_have_a_reference_in_scientific_notation`.

## One payment credited twice

### A reference in a number format was credited twice

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A spreadsheet saved a QR reference as `513019123456789000000.00`, and 50.00 became 100.00.

**Cause.** The test for a [rounded reference](#an-export-that-a-spreadsheet-had-saved-again-was-credited-twice) knew only plain digits and `E+`.

**Fix.** It ignores separators of thousands, a fraction of zeros, and the exponent's sign.

**Cost.** None.

**Tests.** `test_reference_in_a_number_format_makes_no_second_payment`.

### A moved payment was credited again

**Found by** an independent test of imports, by a model.

**Symptom.** A clerk moved a payment from M1 to M2, and a list that named M2 credited it again. So did a list with the
remainder of a split payment.

**Cause.** Identities compared only the member that the payer had quoted, and only the reported amount. The index by member
also hid an equal bank reference.

**Fix.** Reports are loaded with the member who has the transaction, and a split transaction with its remainder. Equal
references are always compared. The result is doubtful.

**Test.** `test_list_does_not_repeat_a_payment_that_a_clerk_has_moved` and the two after it.

**Cost.** One join for each nearby report.

### The true duplicate was not among the candidates

**Found by** a model's review.

**Symptom.** Among 60 equal payments the original was not listed, and the note gave 50 as the whole number.

**Cause.** Candidates without a comparable detail were in no order, and the limit was silent.

**Fix.** A payer's name in the other report's message ranks first, and the note says when there are more.

**Test.** `test_ranks_the_named_payer_first_and_says_that_candidates_are_omitted`.

**Cost.** A comparison of words for each candidate.

### An export that a spreadsheet had saved again was credited twice

**Who found it.** An independent test of bank files, by a model.

**How it showed.** A spreadsheet turned a QR reference into `5.13019E+20`. The row kept its transaction ID, and the payer's account was known, so 50.00 became 100.00.

**Cause.** Different references in one source proved different payers, even against an equal bank reference.

**Fix.** A credit's reference in scientific notation is refused, like such an ID. A reference that is another one rounded, to 15 digits or in that notation, proves nothing. The row is then known by its ID, or doubtful.

**Cost.** Such a file must be downloaded again.

**Tests.** `test_reference_that_a_spreadsheet_has_rounded_makes_no_second_payment`.

### A split batch was credited again

**Found by** an independent test of bank files, by a model.

**Symptom.** A clerk assigned 70 of a batch of 100. A file then itemized it as 30, 40 and 30, and 170 were credited.

**Cause.** Items were held only if the batch's own row was allocated, and the negative remainder was replaced by the reported
one.

**Fix.** Unless each part is one of the items, all items are doubtful. Only separating one reduces the remainder, and never
below zero. Crediting the items that fit into the remainder was rejected: the first 30 fits, and is the wrong one.

**Test.** `test_holds_the_items_of_a_batch_that_a_clerk_has_split`.

**Cost.** A clerk decides about every item of such a batch.

### A row that 0.2.0 had dated in UTC was credited again

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After an upgrade from 0.2.0, an overlapping export repeated a payment of 23:30 UTC, which is the next day in Zurich.

**Cause.** The reports of schema version 3 are marked as dated in UTC. Those of version 2 are created after that step, and were not.

**Fix.** The conversion marks them too.

**Cost.** None.

**Tests.** `test_knows_an_old_row_that_is_dated_in_utc`.

## Distinct payments taken for one

### Two equal lists of standing orders counted once

**Found by** the fix for [standing orders](#standing-orders-in-payment-lists), as its limit.

**Symptom.** January's and February's lists, with neither `transaction_id` nor `date`, were imported within 5 days. The second
was unchanged, and its payments were dropped.

**Cause.** A repetition was recognized by its rows alone.

**Fix.** A list repeats only the same file: one with its path, its modification time and its rows. The rows of any other go to a
clerk. An exception for files that had grown [dropped payments too](#a-list-that-overwrote-the-last-one-lost-its-repeated-rows).

**Test.** `test_equal_undated_lists_of_two_months_that_are_imported_together_both_count` and `test_only_the_same_file_repeats_an_undated_list`.

**Cost.** A second download or upload of such a list leaves its rows for a clerk to merge. Nothing is credited.

### Two equal payments in two notifications

**Found by** a model's review, as a documented limit.

**Symptom.** Two camt.054 that each number their entry 1 credited 50 of 100. With another amount under that number, the
second file could never be imported.

**Cause.** An equal reference and date counted as proof, although the reference only counted the entries of its file.

**Fix.** A reference proves nothing if it is a number no larger than the file's count of entries, or if two statements with
different IDs share only that entry. Days or balances must then show the overlap, or a clerk decides. A changed amount is
doubtful under such a number, and after an undo. Asking about every overlap of one entry was rejected: it would affect each
daily CSV download.

**Test.** `test_clerk_decides_about_equal_payments_of_two_notifications`,
`test_renumbered_entry_with_another_amount_blocks_no_file`.

**Cost.** A decision for a single entry that the bank sends again under a new ID. Reports store the statement's ID.

### Lists in two directories counted as one file

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** `payments.csv` was imported from within `january/` and `february/`. The second standing order was dropped as unchanged.

**Cause.** The path as typed identified the file.

**Fix.** The canonical path does.

**Cost.** None.

**Tests.** `test_lists_with_one_name_in_two_directories_are_different_files`.

### A list that overwrote the last one lost its repeated rows

**Who found it.** The fix for [equal lists](#two-equal-lists-of-standing-orders-counted-once), as its limit.

**How it showed.** February's list, with neither `transaction_id` nor `date`, overwrote January's within 5 days and had one more row. Its standing orders counted as unchanged, and were never credited.

**Cause.** A file with all references of its last import counted as an edit. An edit and the next list are equal in path, time and bytes.

**Fix.** Only an unmodified file is a repetition. A row that recurs in any other goes to a clerk.

**Cost.** If such a list grows or is corrected, a clerk merges its earlier rows, as was already so after 5 days. A column `transaction_id` or `date` avoids that. `test_cumulative_list_raises_no_doubt` had the same input as the lost payment and the opposite expectation, so its list now has IDs.

**Tests.** `test_next_list_that_overwrites_the_last_one_and_has_a_further_row_counts` and `test_clerk_decides_about_the_repeated_rows_of_an_overwritten_list`.

### Standing orders in payment lists

**Found by** an independent test of imports, by a model; the case without IDs was a documented limit.

**Symptom.** After one list without `transaction_id`, every later undated row with that reference, member and amount was
"unchanged", whatever its ID: 50 of 250 were credited. Without IDs and dates, a standing order's next payment was dropped as
a repeated import. A list without IDs after one with IDs credited again, and a void row that was corrected with a date was
never credited.

**Cause.** `is_payment_recorded` matched by the payer's reference, and did not store which ID had matched. It had no third
answer beside known and new.

**Fix.** `banking/standing_orders.rs` gives such rows to a clerk. A match stores the ID as a report of the transaction, so
only one ID can match. A row without ID and date is a repetition only if its list contains one of the last 5 days.

Time alone was rejected as the rule, because a treasurer may import January's and February's lists on one day. Content alone
was too, because a list of standing orders is the same every month. Two equal lists within 5 days
[differ only in their files](#two-equal-lists-of-standing-orders-counted-once).

**Test.** `test_bank_lists.py`, and two tests with virtual time in `office_service/imports.rs`.

**Cost.** A clerk merges the rows of an old list without IDs and dates that is imported again. Schema version 4 has a new
table.

## Dates

### A payment list could have any date

**Found by** an independent test of plain use, by a model.

**Symptom.** Payments of 1927 and 2072 were credited at the price of those dates.

**Cause.** Dates had no bounds.

**Fix.** A date over a year ahead or 20 years back is an error of its row.

**Test.** `test_refuses_a_payment_with_an_implausible_date`.

**Cost.** None.

### A list that 0.3.0 had imported was refused

**Found by** an independent test of the fixes, by a model.

**Symptom.** After the upgrade, a row dated near midnight with a UTC offset was already recorded on another day, and the list
failed.

**Cause.** Release 0.3.0 stored the Unix time, which was compared with the new local day.

**Fix.** A row also matches a payment that has exactly its Unix time.

**Test.** `test_recognizes_a_row_that_an_earlier_release_has_dated_in_utc`.

**Cost.** None.

### Payments had the price or the date of another day

**Found by** an independent test of plain use, by a model.

**Symptom.** `2027-03-31 23:10` in Zurich got April's price, every bank payment in Auckland the next day's, and statements in
Denver showed the previous day.

**Cause.** A booking date is stored as if it were UTC, but only exact midnights were converted for the price, and nothing for
display.

**Fix.** The stored value is always the cooperative's local time, and is converted wherever an instant is needed. Storing
instants was rejected: the migration would depend on the time zone in which it runs. A CSV time with an offset now has the
local day, so reports of earlier releases are also compared by the day in UTC.

**Test.** `test_payment_has_the_cooperatives_day_and_its_price`.

**Cost.** `time` of a dated payment in JSON output moves by the UTC offset.

### A two-digit year under `%Y`

**Found by** an independent test of imports, by a model.

**Symptom.** `07.01.27` was read as the year 27, so a known payment was credited again.

**Cause.** The mapping's `date_format` lacked the check that other dates have.

**Fix.** A year below 1000 is an error.

**Test.** `test_refuses_a_year_of_two_digits_under_a_format_of_four`.

**Cost.** None.

## Balances and incomplete files

### A bare total failed the bank's balance

**Found by** a model's review, as a documented limit.

**Symptom.** A CSV export listed two credits, and the statement only their total. The total went to suspense, so the
balance failed and no period could be closed until a clerk had merged it.

**Cause.** Reports were compared only with others of the same amount.

**Fix.** After each import, a day's unmatched totals become doubtful if the credits that only other sources list add up to
them. If that guess is wrong, the balance fails as before. Searching for subsets was rejected: with few distinct amounts,
nearly every total has one.

A filtered CSV export that is the only source still fails. Ignoring its balances was considered and rejected: the omitted
rows may be reversals, and then the failure is right. The treasurer imports the whole export, or accepts the difference.

**Test.** `test_bare_total_of_entries_that_another_file_lists_is_not_booked`, and the expected failure
`test_export_of_only_the_credits_agrees_with_its_balances`.

**Cost.** One query for each day with an unmatched total.

### A filtered export fails the bank's balance

**Superseded** by [confirmed CSV formats](../decisions/office/bank-confirmed-formats.md).

**Found by** a review of the manual, by a model.

**Symptom.** An export of only the credits, with running balances, blocks the close although the books may be right.

**Cause.** The balances include the omitted debits.

**No fix is possible.** An omitted fee of 50.00 and an omitted reversal of 50.00 give the same file. With the reversal a member
has credit without money, and the check must fail. So it must fail for the fee. The treasurer imports the whole export, or
decides with `bank accept-difference`.

**Test.** `test_export_of_only_the_credits_cannot_hide_a_reversal`, and for the fee the expected failure
`test_export_of_only_the_credits_agrees_with_its_balances`.

**Cost.** None.

### Statements in pages were not checked

**Found by** an independent test of bank files, by a model.

**Symptom.** A missing day passed `reconcile` if the pages had `ITBD` balances.

**Cause.** Both balances were dropped unless one page had `OPBD` and `CLBD`.

**Fix.** A camt.053 page's interim balances count, and a missing balance follows from the other. A camt.052 is unchanged,
because it need not list all entries since its opening balance.

**Test.** `test_missing_day_between_paginated_statements_fails`.

**Cost.** None.

### A truncated export credited a part of an amount

**Found by** an independent test of imports, by a model.

**Symptom.** A download that ended in `;15` credited 15, and the complete one 150 more.

**Cause.** Only rows with too many fields were refused.

**Fix.** A last row without a line break is an error if it has fewer fields, or in a bank's export fewer decimal places, than
every other. A cut in the last column of a file without such a pattern equals a complete file, and only balances show it.

**Test.** `test_refuses_a_download_that_ends_within_an_amount`.

**Cost.** A typed file may need a final line break.

## Assignment and delivery of payments

### A corrected member of a doubtful row was ignored

**Found by** an independent test of imports, by a model.

**Symptom.** The corrected list was "unchanged", and the merge credited the old member.

**Cause.** The member was compared only for a credited transaction.

**Fix.** The correction replaces the member of a doubtful row. Another member than that of a refunded, reversed or doubtful
bank transaction is an error.

**Test.** `test_corrected_member_of_a_doubtful_row_is_credited`.

**Cost.** None.

### Payments with several references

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

### A bank payment was never delivered

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** A member without sessions had named only a retiring charger, or none. `deliver-payments` reported 0
payments and no failure.

**Cause.** The delivery dropped such parts before the top-up could replace them, and passed over an empty request in
silence.

**Fix.** The top-up gets the requested parts. A driver without any is a failure of the delivery, and so an alarm.

**Cost.** None.

**Tests.** `payment_without_a_usable_destination_is_delivered_or_reported`.

## Returns matched to the wrong transfer

### A return with a date after its ID could not be paid again

**Found by** an independent test of the fixes, by a model.

**Symptom.** `bank return` refused a credit with charges whose message was `...-1 09.01.2027`, and no command could name its transfer.

**Cause.** Whitespace was removed to join wrapped lines, so the message also had the ID `...-10`.

**Fix.** An ID ends neither within a number nor in the start of a date. For what stays ambiguous, `bank link` takes a credit and
its transfer.

**Test.** `test_return_less_charges_may_have_a_date_after_its_id` and `test_clerk_links_a_return_that_matches_several_transfers`.

**Cost.** None.

### A mistaken link blocked a transfer's real return

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A credit was linked to a transfer by mistake. `undo` refused, and after `assign` the transfer stayed returned.

**Cause.** Neither command removed the link.

**Fix.** Both do.

**Cost.** None.

**Tests.** `test_corrected_link_leaves_the_transfer_to_its_real_return`.

### A return was refused if a number followed its ID

**Found by** an independent test of the fixes, by a model.

**Symptom.** `bank return` refused a credit from another account, less charges, whose message had a date after the ID.

**Cause.** The digits might have continued a wrapped ID, so the account or the amount had to agree.

**Fix.** The message suffices if it fits only one transfer, and neither account nor amount points to another.

**Test.** `test_return_from_another_account_may_have_a_number_after_its_id`.

**Cost.** In a file with 11 transfers or more, `-1 12.01.2027` fits two, and is still refused.

### A returned transfer went to another host

**Found by** an independent test of bank files, by a model.

**Symptom.** A return that quoted `-1 2` for transfer 12 was paid to the payee of transfer 1.

**Cause.** The number ended at the line break, and neither account nor amount was compared.

**Fix.** Digits after white space make the text quote only the file. A quoted number is compared with all that start with it,
by account and amount. Joining the digits was rejected, because an amount or a date may follow the ID.

**Test.** `test_return_with_a_wrapped_or_truncated_id_goes_to_its_own_payee`.

**Cost.** A return that fits two transfers cannot be paid again through `bank return`.

### Rejecting a reused reference reopened earlier payouts

**Found by** an independent test of clients, by a model.

**Symptom.** 300 were paid instead of 200.

**Cause.** `mark-paid` accepted a used reference, and a rejection reopens all its payables.

**Fix.** A used reference is refused, except within a day and a period: the console enters a collective order one payee at a
time.

**Test.** `reference_of_an_earlier_payout_is_refused`.

**Cost.** One index.

## Transfers with conflicting outcomes

### A transfer that is executed after its rejection is paid twice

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

### A payment by hand after a rejection

**Found by** an independent test of bank files, by a model.

**Symptom.** After a rejection and `mark-paid`, the one debit also executed the rejected transfer, and the host's next payout
was 100 instead of 1,000.

**Cause.** A debit that quotes no order was matched by amount and account, even to a transfer whose payables were settled.

**Fix.** Such a debit waits for a clerk, as does one with a foreign end-to-end ID. One with the reference of `mark-paid` is
outgoing. Conversely, no file is written while an unmatched debit may have executed a rejected transfer that is still
payable. If the bank executes it only after the second payment, the office cannot prevent that, and books the payee's debt.

**Test.** `test_payment_by_hand_does_not_execute_the_rejected_transfer` and the two after it.

**Cost.** A few more decisions.

### A repeated `bank confirm` executed a rejected transfer

**Found by** an independent test of bank files, by a model.

**Symptom.** With one transfer executed and one rejected, `bank confirm FILE` booked the rejected one as executed, so its
payee was never paid.

**Cause.** The command undid rejections whenever no transfer was `written`.

**Fix.** It undoes them only if the whole order is rejected.

**Test.** `test_repeated_confirmation_of_a_file_leaves_its_rejected_transfer`.

**Cost.** None.

### A returned payout was paid again without the bank's charges

**Found by** an independent test of clients, by a model.

**Symptom.** A payout of 900.00 came back as 885.00. The next file paid 885.00, and nothing named the rest.

**Cause.** `return` made the credit's amount payable.

**Fix.** It makes the transfer's amount payable, and books the difference as a loss. The credit's note names it. A difference that
the bank has not itemized counts as charges only if it is less than the credit.

**Test.** `test_cooperative_bears_the_charges_of_a_returned_transfer`.

**Cost.** The cooperative pays the charges.

### All status reports on a transfer count together

**Decision.** Each report's status is stored per transfer, and `StatusKind::prove_rejection` is a function of that set. A
settlement overrides every rejection. An acceptance overrides a rejection without a specific ISO reason. A reason that is only
text, proprietary or a duplicate code never makes a transfer payable. If a report lists transfers, only those count. A missed
rejection delays a payment, but a wrong one doubles it.

**Problem.** pain.002 does not say which upload of a file it answers. Release 0.4.0 read only `Rsn/Cd` and stored no
acceptance, so `ACSC` followed by `RJCT` with `Prtry` = `DU01`, or with `NARR`, paid 900 twice. Before that, one duplicate code
hid the rejections of other transfers, because reasons were collected from the whole report.

| Option | Result |
| --- | --- |
| Search texts for "duplicate" | Fails in each other language |
| Let the newest report win | The refusal of a second upload is the newest |
| Let any acceptance override any rejection | `ACCP`, then `RJCT` for lack of funds, is the ordinary course, and would always need a clerk |
| A function of the set (chosen) | 289 ordered pairs and 125 ordered triples give the result of their set |

**Cost.** The treasurer rejects by hand what a bank refuses only in words, or refuses whole while it lists only the faulty transfer.
A report that arrives after the second payment was written only warns; the debit books the debt.
