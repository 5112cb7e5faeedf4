# A refund depended on when a redemption reached the office

**Found by** an independent test of the books, by a model.

**Symptom.** Two members spent a voucher, and then bought credit at a higher price. The one whose redemption arrived after that
payment was billed 5.00 more for the earlier session, and refunded 5.00 less.

**Cause.** The treasury placed a voucher after the newest grant that it had at the time of booking.

**Fix.** A voucher follows the grants that were signed up to the minute of its entry, and those up to the highest grant or
page that its log had cited, which bounds a slow clock.
Vouchers between the same grants are ordered by that minute, their log and their sequence number. A grant that arrives later,
as after a restore, moves the vouchers that it precedes. Ordering by the page's record would reprice sessions from before the
redemption.

**Repair.** The first refresh dates the redemptions that release 0.5.0 has booked. Sessions of the open period
are valued again. The difference of closed periods is an `adjustment` in the open one, and is on the member's statement.

**Test.** `voucher_credit.rs`, and `test_repaired_books.py`.

**Failed.** The first fix read the log backwards, and took an entry's abbreviated record numbers for whole ones, so it found no
page of a later epoch. The model of the books showed that. It also bounded a slow clock only by the voucher's issue, which an
independent test of the fix showed.

**Cost.** One indexed update per grant, and an index entry of about 32 bytes per redemption in memory and in the checkpoint.
