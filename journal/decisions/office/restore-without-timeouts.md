# No timeout decides a restore

**Decision.** After a restore without a mirror, a payment that may be from before it waits until its grant returns or the
treasurer releases it. A grant matches by itself only if it has the payment's reference and amount. `RestorePhase` and
`classify_payment` in the treasury's `recovery/phase.rs` are the whole rule. This supersedes the timeouts and inferences of
["A restore on a former machine awaited no grants"](../../bugs/restore.md#a-restore-on-a-former-machine-awaited-no-grants), ["A second restore on one machine awaited no grants"](../../bugs/restore.md#a-second-restore-on-one-machine-awaited-no-grants), ["A debt was repaid twice after a restore"](../../bugs/restore.md#a-debt-was-repaid-twice-after-a-restore),
["After a restore, a difference in price repaid a later chargeback"](../../bugs/restore.md#after-a-restore-a-difference-in-price-repaid-a-later-chargeback), ["After a restore, a difference in price repays later surplus credit"](../../bugs/restore.md#after-a-restore-a-difference-in-price-repays-later-surplus-credit) and ["A lost chargeback that is repeated after 7 days is repaid twice"](../../bugs/restore.md#a-lost-chargeback-that-is-repeated-after-7-days-is-repaid-twice).

## The problem

Release 0.4.0 released payments 7 days after the restore, or at `resume` if the lease showed that the office had run on this
machine within the hour. It took a grant that was smaller than its payment for the repayment of a debt, again for 7 days. Six
expected failures showed each limit to be wrong on one side: a grant that returned on day 8 was signed twice, a chargeback on day 1
was lowered by a price difference, and one on day 8 was repaid twice. `PaymentHold` had five booleans and four markers.

## Options

| Option | Result |
| --- | --- |
| Longer timeouts | Moves each failure. A closed road lasts three weeks, and a phone can stay away for good |
| Make grants idempotent by the payment's identity | The reference depends on the import format, and a second grant can name other chargers, which cannot see the first |
| `resume` releases everything | Treasurers resume early, because refunds and period closes wait for it. So the release is a step of its own |
| A row for each payment that a bulk release covers | A grant that returns between the release and the collection would no longer hold it. The release is one watermark, and overrides only the reason "old" |
| Hold every payment until the treasurer confirms the restore date | Stops new payments in the emergency. The date is the clock's, a returned record raises it, and the treasurer can correct it |
| Hold every undated payment for good | Undated lists and make-goods would never work again. They are new after the bulk release |
| Make `resume` or `confirm-payouts` wait for the checklist of lost decisions | Refunds, which are on the list, need `resume` first. The checklist gates the bulk release, and has a standing alarm |

## What went, and what it costs

- Grants state their value and the repaid debt, so `lost_repayments.rs` is gone. A stated repayment is booked at once, whether or
  not its debt is known yet.
- An older grant matches only with equal energy. The treasurer states the repaid debt of any other.
- No longer automatic: references that are numbered differently (`ID~2`), the move of a payment that the backup lacks, credit whose
  record stays lost, the first phone's undated payment, and `collect --member` on a stale copy. `match-grant --suggested`
  covers the first and third in bulk. In 24 seeded histories of imports, moves and chargebacks, the suggestions alone did
  not suffice: a renumbered grant whose payment is reversed needs a `match-grant` of its own, which the console now has too.
- The move of a payment that is unchanged since the backup stays automatic: the lost office had the same row.

## Wrong guesses

- That a repayment beyond the known debt should become a refund at once. A late sale that was accepted again afterwards then left both a
  debt and a refund of 8.00. The member's debt is one signed sum.
- That a void payment with the grant's reference always means a debt. If it was void in the backup, the lost office has entered it again,
  and the grant waits for that entry.

## Cost

Release 0.4.0 compared every unpaid grant with its member's payments, and hashed every uncollected payment, in each transaction. Now
each new payment is hashed once, and only the grants with its hash, or of a newly linked member, are compared.

CPU seconds for one command on a loaded 32-core machine, with one held payment per member, and one run each. Release 0.4.0 is a release
build, and the new code an unoptimized one.

| Held payments | `held-payments` | `resume` | Release a tenth by reference | `release-payments --all` |
| --- | --- | --- | --- | --- |
| 10,000, release 0.4.0 | 0.12 | 0.17 | 0.03 | |
| 10,000 | 0.16 | 0.22 | 0.07 | 0.13 |
| 100,000, release 0.4.0 | 1.04 | 1.48 | 0.19 | |
| 100,000 | 1.45 | 1.54 | 0.27 | 0.77 |
