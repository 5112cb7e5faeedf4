# Refunds that a restore has lost

**Decision.** A member's unpaid refunds count as paid once they add up to the lost transfers. `refund-payment` also attributes a lost transfer
to a payment that has been charged back since. During the hold, a closed account with a debt or an unexplained transfer takes old payments. An old payment of a closed account waits for its refund.

## Problem

A [position](member-position.md) depends on which refunds are paid. A lost transfer is a negative payable without a reference, which
cancels the payee's next transfer. No payment file has a transfer of 0, so the two payables stayed unpaid for good. On real processes:

| After a lost refund of payment B, 20.00 | Expected | Got |
| --- | --- | --- |
| B is charged back | A debt of 20.00, which the next payment repays | No debt, and every later payment of the member is held |
| The same, but the procedure's step 4 enters the chargeback first | The same | The repeated refund is refused |
| The account is refunded with 12.10, and that payment is charged back | Nothing is payable | 12.10 is payable, because the lost transfer counted as the account's refund |

A closure returns with its record, often before the bank files are imported again. A payment that had only repaid a debt has no
grant, so the closed account refused it, and with it the whole list. The leaver's refund was 12.10 instead of 52.10.

## Options

| Option | Verdict |
| --- | --- |
| Allocate a lost transfer to each refund as that is repeated | On paper. The order of the repetitions would choose the bank account that gets the remainder |
| Make an unexplained lost transfer a debt | On paper. A payment whose refund the treasurer has forgotten would be released |
| Let `lost-transfer` name its refunds | On paper. The bank's order does not list them |
| Let a closed account take every old payment during the hold | Built first. It also took payments that the lost office had refused, which an existing test forbids |
| **Settle when the sum is exactly 0** | Built. Any other sum is settled by the next payment file |

## Limit

While a member's refunds exceed the lost transfers, the position counts those as the account's refund, until the next payment file.
A chargeback in that time can become a debt where it should have lowered the refund.
