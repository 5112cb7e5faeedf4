# A price change alters the refund of a disputed advance

**Superseded** by [a member's position](decisions/office/member-position.md), which fixes this.

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A dispute returned an advance, the price rose from 0.40 to 0.60, and the charger was retired. The member's refund was 4.00 instead of 8.00. Before forgiveness took disputes into account it was 16.00.

**Cause.** `charge_surplus` values the withdrawn forgiveness at the current price, and the refund returns the dispute's credit at its own.

**Fix.** None; the bug is open. Valuing the disputed part at the session's cost has not been tried.

**Cost.** None.

**Tests.** `price_change_before_a_retirement_alters_no_refund_of_a_disputed_advance` is expected to fail.
