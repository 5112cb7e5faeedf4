# A deducted close was not given back when its payment was withheld

**Who found it.** The fix for [an unpaid close](host-close-after-rejection.md), as its limit.

**How it showed.** One transfer paid a host 6.00, and a later one deducted that session's close of 5.40. The charger was convicted, and the bank rejected the first transfer. A forfeit then took 6.00, so the host lost 5.40 that it had never got.

**Cause.** Only unpaid debts were compared with the payments that the host still has.

**Fix.** When a payout is withheld, so are the closes of its sessions that transfers have deducted, and as much becomes payable. That payable has the reference `deducted close`, and is never withheld.

**Cost.** A period in which withheld payouts were released counts as decided, and is not revised.

**Tests.** `deducted_close_of_a_convicted_charger_is_reimbursed_once_its_payment_is_rejected`.
