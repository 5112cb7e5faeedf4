# A falling surplus revalued the member's own credit

**Superseded** by [a member's position](decisions/office/member-position.md), which fixes this.

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The price halved, a late payment was accepted, and then its close arrived. The refund was 59.84 CHF instead of 79.68.

**Cause.** The debt fell at the price of the surplus, but the energy came from the oldest lots.

**Fix.** The surplus is stored as lots. A reversal follows the close, and removes lots of the same price first.

**Cost.** If the member has spent the surplus, the difference in price is still the cooperative's gain or loss.

**Tests.** `falling_surplus_keeps_the_value_of_other_credit`.
