# A debt was repaid twice after a restore

Superseded by [No timeout decides a restore](decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** Two independent tests of restores, by models.

**How it showed.** A payment of 60.00 had repaid a chargeback of 40.00 and bought 50 kWh. After a restore it was imported before the debt was booked again, its grant took all 60.00, and the member owed 40.00 again. In the opposite order the cooperative lost the amount. The debt of a late sale, which is booked only after `resume`, did the same, and `resume` reported a lost price.

**Cause.** The import alone split a payment into repayment and energy, and a restored office learns of payments, debts and grants in another order.

**Fix.** The returned grant decides: what has not bought its energy has repaid a debt (`recovery/lost_repayments.rs`). The price is that of the booking, and never of a time after the grant or now. A lost price also makes a grant smaller, so the rest is booked only once the member has a debt, and is computed again during the hold. If a new payment has repaid the debt by then, the rest is refunded. A payment that repaid in full has no grant, so at `resume` the uncollected payments of the hold repay debts first. The grant of a reversed payment is owed at that payment's price.

**Cost.** One table and one query per transaction. A payment of the hold that preceded the chargeback in the lost office now repays it. A difference in price can [offset a later debt](price-difference-repays-debt.md).

**Tests.** `lost_repayments.rs`, which tries all orders, and `debt_of_a_late_sale_is_repaid_once_after_a_restore`.
