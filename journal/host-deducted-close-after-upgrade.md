# A payment that 0.3.0 had withheld got no reimbursement

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A forfeit after the upgrade took 6.00 from a host who had already repaid most of it.

**Cause.** A [deducted close](host-deducted-close.md) was reimbursed only at the moment when its payment was withheld.

**Fix.** A release or forfeit reimburses it first.

**Cost.** Until then, the reports show the whole payment as withheld.

**Tests.** `release_reimburses_a_deducted_close_whose_payment_an_earlier_version_has_withheld`.
