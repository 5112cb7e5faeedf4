# Advances that vouchers had repaid were forgiven

**Found by** an independent test of the books, by a model.

**Symptom.** A member repaid three advances of 50 kWh with vouchers, and later got a new phone. The office granted 100 kWh as
`forgiveness`, which a closure would refund in money. In the other direction, an advance that a voucher had once repaid hid a
thief's later advance at that charger, so the member paid two driver limits.

**Cause.** `track_loan` followed advances, closes and transfers, and ignored every other posting through a wildcard.

**Fix.** A voucher repays per key period, as a transfer does, and the match on postings is exhaustive. A late voucher under a later key
counts like a later grant when the office decides whether a late repayment may have repaid a thief's advance. The treasury's rules take
top-ups, make-goods and vouchers from one view, `inflows`: the lots, the price of surplus credit, and the payer of a refund.
So the refund of a voucher's credit no longer goes to an employer who paid for earlier credit.

**Repair.** The checkpoint of the loans has a new prefix, so the office replays the ledger once. What it has forgiven too
much first lowers the write-offs. The rest is surplus credit in the open period, and is on the member's statement. What it has
forgiven too little is written off or granted. Refunds that were paid to another payer are not listed.

**Test.** `voucher_credit.rs` runs each history with a top-up and with a voucher. `test_repaired_books.py` opens an office that
release 0.5.0 has left with both errors in a closed period.

**Cost.** 8 bytes per key period of a loan. In a restored ledger that lacks advances, a signed write-off can now fall by the
member's vouchers until those entries return.

**Failed.** Counting every late voucher there forgave an advance that the same key had repaid. The model of the books showed that.

**Ruled out.** `find_pending_recall` counts a forgiveness grant as a top-up, and so do chargers: both must agree on it.
