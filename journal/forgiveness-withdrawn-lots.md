# Withdrawn forgiveness turned a gift into cash

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** Closes withdrew a forgiveness of 30 kWh, and the refund was 52.00 instead of 40.00.

**Cause.** Forgiveness gave the lot that was spent last, and its withdrawal took the oldest.

**Fix.** The driver's credit records the lots that forgiveness has given. A withdrawal takes those back, first the ones that a close has returned too.

**Failed attempt.** Leaving the member their newest credit needs no record. It still refunded 52.00 if the two closes arrived separately, because the open session held a lot of its own.

**Cost.** One field of the stored credit.

**Tests.** `withdrawn_forgiveness_leaves_a_gift_a_gift`.
