# A close stayed a host's debt after its payment was withheld

**Who found it.** A review of the code, by a model.

**How it showed.** A convicted charger's payout of 6.00 was rejected by the bank and then withheld. Its close of -5.40 was still deducted from the host's other earnings.

**Cause.** A close was classified once, when it became a debt.

**Fix.** Each unpaid debt is compared with the closes whose payments the host still has, and the rest is withheld.

**Cost.** None. A debt that a transfer has already deducted is [reimbursed](host-deducted-close.md).

**Tests.** `late_close_of_a_convicted_charger_is_withheld_once_its_payment_is_rejected`.
