# One charger could make a receipt look final

**Found by** a model that reproduced a documented limit.

**Symptom.** A tampered charger signed a receipt for an entry that it never wrote, and called it final. The phone showed that for good.

**Cause.** The phone took any charger's answer to a receipt query as it was.

**Fix.** The claim counts once the phone holds another charger's signed accept of that length, which usually comes in the same download, or once a second charger makes it.
The second way covers logs that current statements no longer list. A receipt that differs from the accepted entry is still shown as final until an honest charger disputes it, which convicts its issuer.

**Rejected, on paper.** Two claims alone would never finalize for a driver who uses one charger. Letting an honest "pending" undo a claim would reverse finality at every charger that lags.

**Tests.** `one_charger_cannot_make_a_receipt_look_final` and `receipt_is_final_once_a_second_charger_says_so_or_has_accepted_it`.

**Cost.** The status can come at the end of a contact instead of its middle, or one contact later.

**What cannot be fixed.** A charger that acknowledges a payment and withholds the entry looks like an honest one behind a closed road, whose payment the wallet must count.
Likewise a backdated entry looks like one that was written then and delivered late: chargers have no trusted clock, and phones sign no time.
Both are expected failures in `known_issues_tampering.rs`.
