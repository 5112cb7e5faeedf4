# A replacement that two copies of the office signed doubled the credit

**Who found it.** An independent test of restores, by a model.

**How it showed.** A lost replacement grant returned after the restored office had signed another. The member spent 200 kWh of 100, owed nothing, and no period closed again. A settlement from the reserve did the same.

**Cause.** Both grants are signed and spendable. The books took both from the stopped charger, whose escrow became negative.

**Fix.** What replacements, settlements and [late sales](late-sales.md) take beyond a position's credit is *surplus credit*. It adds to the granted energy, and the member owes its value like a chargeback. It is derived from the records and the ledger at each refresh, so books that are already unbalanced recover by themselves. A transfer that has not come back looks the same, so nothing is booked during a hold, and a surplus that falls is reversed, with a refund if it was repaid.

Suppressing the correction does not work: the two grants may name different chargers.

**Cost.** One table. During a hold, `reconcile` shows the surplus as a discrepancy.

**Tests.** `member_owes_a_replacement_that_two_copies_of_the_office_have_granted`, and the same for a settlement.
