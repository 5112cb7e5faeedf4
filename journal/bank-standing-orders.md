# Standing orders in payment lists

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
[differ only in their files](bank-equal-lists.md).

**Test.** `test_bank_lists.py`, and two tests with virtual time in `office_service/imports.rs`.

**Cost.** A clerk merges the rows of an old list without IDs and dates that is imported again. Schema version 4 has a new
table.
