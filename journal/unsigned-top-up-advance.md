# With an earlier office, a new top-up backed no advance

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The first purchase elsewhere was refused for lack of credit, and two top-ups both repaid one debt.

**Cause.** The wallet ignored the amounts of an unsigned answer, also where it only limits its own payments and repayments.

**Fix.** Those two limits count the unsigned amounts. The balance still does not, and the first signed answer discards them.

**Cost.** Until then, an altered answer can make the wallet ask for more than its credit. The charger's own limits still apply.

**Tests.** `unsigned_top_up_backs_an_advance_and_repays_a_debt_once`.
