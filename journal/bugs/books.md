# Bugs: the books

## Disputes

### A dispute at a convicted charger was credited twice

**Found by** an independent test of the console, by a model.

**Symptom.** The whole payment was given back, the close became final after all, and its unused part was offered too. A
receipt's page likewise said "not billed" of a session that was then billed.

**Cause.** Both assumed that a stopped log gets no further final entry.

**Fix.** What a close returns after the decision counts as compensated, so it is neither offered, replaced nor refunded.
Waiting for the close instead could take forever. The page names the condition under which a session is still billed.

**Test.** `close_that_becomes_final_after_a_dispute_returns_no_credit_again`.

**Cost.** While such a session has no close, each round of duties refreshes the index twice.

### A leaver lost a dispute that they had won

**Found by** an independent test of the console, by a model.

**Symptom.** The page promised 20.00, and 16.00 were refunded. Uncollected, the credit blocked the closure, and could only be
voided.

**Cause.** A dispute's make-good was a gift.

**Fix.** It is valued at the session's cost and counts in the refund. An uncollected one can be refunded, and a closed
account is refunded at once.

**Test.** `leaver_is_refunded_a_dispute_whenever_it_is_decided`.

**Cost.** None.

### A dispute returned a thief's session a second time

**Who found it.** A review of the code, by a model.

**How it showed.** A thief borrowed 90 kWh and a grant returned 60. Disputes could then return all 90.

**Cause.** A dispute subtracted only the forgiven debt that was still owed at its charger. A grant belongs to no session.

**Fix.** The disputes of advances that a decision limits share the part that is not forgiven. An advance is that of the last sessions under its key.

**Cost.** None. The [opposite order](credit.md#an-advance-was-forgiven-after-a-dispute-had-returned-it) needed a fix of its own.

**Tests.** `disputes_of_a_thiefs_sessions_return_at_most_what_the_member_bears`.

### A dispute moved to another member's session

**Found by** an independent test of lying chargers, by a model.

**Symptom.** After a fork, an unbilled member could be credited for the final session, whose payer could not complain.

**Cause.** Disputes were keyed by charger and sequence number alone.

**Fix.** The key includes the driver. Another driver's dispute can only be rejected, and is closed when the payer complains.

**Test.** `dispute_stays_with_its_driver_if_another_branch_becomes_final`.

**Cost.** The table is rebuilt.

### Refunds of disputes exceeded what the member had paid

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A member with a gift was refunded 20.00, or 30.00, for a payment of 15.00. A chargeback left the unpaid refund of a dispute payable. A forgiven advance could be disputed and paid in cash.

**Cause.** The refund took its value from the session and its gift flag from other credit, and the account's refund counted the same payment again. A chargeback looked only at the account's refund. A dispute ignored forgiveness.

**Fix.** A dispute's refund removes a range from the member's payments and gifts, and pays what that range cost. Every later refund uses the rest. A chargeback also cancels unpaid refunds of disputes and surplus credit. A dispute cannot return the part of a session that is a forgiven debt at its charger. `refund-payment` refuses for an active member with an overdraft, who would lose the make-good and still owe the overdraft.

**Cost.** One field of the stored credit. Granting a dispute needs the whole final ledger.

**Tests.** `disputes_refund_exactly_what_was_paid`, `chargeback_cancels_the_unpaid_refund_of_a_dispute`, `dispute_returns_no_advance_that_is_forgiven` and `dispute_of_an_unpaid_advance_is_not_refunded`.

### A dispute paid cash for a gift or a reversed payment

**Found by** an independent test of the fixes, by a model.

**Symptom.** A member who had paid nothing got 20.00 for a dispute that was decided after the closure.

**Cause.** The refund of a dispute's uncollected make-good paid the session's cost, which includes gifts, and ignored
chargebacks.

**Fix.** As in the refund of an account, the energy that was spent last counts as unspent again. Gifts and overdrafts in it
lapse, and the rest first repays a chargeback, even one that is written off.

**Test.** `disputed_gift_is_never_refunded`, `dispute_of_a_leaver_first_repays_a_chargeback`.

**Cost.** One column.

### A price change alters the refund of a disputed advance

**Superseded** by [a member's position](../decisions/office/member-position.md), which fixes this.

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A dispute returned an advance, the price rose from 0.40 to 0.60, and the charger was retired. The member's refund was 4.00 instead of 8.00. Before forgiveness took disputes into account it was 16.00.

**Cause.** `charge_surplus` values the withdrawn forgiveness at the current price, and the refund returns the dispute's credit at its own.

**Fix.** None; the bug is open. Valuing the disputed part at the session's cost has not been tried.

**Cost.** None.

**Tests.** `price_change_before_a_retirement_alters_no_refund_of_a_disputed_advance` is expected to fail.

### A member owed a disputed advance although the dispute gave them nothing

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A dispute was granted, and its advance then forgiven. The refund of the make-good paid 0.00 and left the surplus debt, so the member got 12.00 of 20.00 back. A thief's advances did the same.

**Cause.** A regression of [forgiveness after a dispute](credit.md#an-advance-was-forgiven-after-a-dispute-had-returned-it). Only an overdraft made a refunded make-good lapse, and only a lapse cancels that surplus.

**Fix.** What is both disputed and forgiven lapses like an overdraft. A surplus that falls refunds no debt that was written off.

**Cost.** A lapse before the account is closed is final, even if the forgiveness falls later.

**Tests.** `refund_of_a_disputed_and_forgiven_advance_leaves_no_debt`, `refund_of_a_thiefs_disputed_and_forgiven_advances_leaves_no_debt` and `refund_of_a_dispute_returns_no_surplus_that_was_written_off`.

### The refund of a dispute ignored later sessions

**Superseded** by [a member's position](../decisions/office/member-position.md), which fixes this.

**Who found it.** The fix for [forfeits](#a-refund-paid-a-forfeit-that-a-later-session-had-used), as its limit.

**How it showed.** A closed account's dispute was refunded as the credit that was spent last. Then another session arrived. Depending on the order of gifts and payments, the member got 4.00 too much or too little.

**Cause.** The refund was valued once.

**Fix.** Each refresh values such refunds again, and books the difference. It lowers only what is unpaid. A session that has used credit whose refund was paid counts as an overdraft, so no payment is refunded twice.

**Cost.** A refund that `refund-payment` has booked before the account was closed keeps its value, as does one of an earlier release. An open account goes on charging, so valuing its refund again would count sessions that followed it (`session_that_arrives_after_the_refund_of_an_open_accounts_dispute_lowers_it`, expected to fail).

**Tests.** `session_that_arrives_after_the_refund_of_a_dispute_lowers_it`, `unpaid_refund_of_a_dispute_follows_later_sessions_and_closes` and `paid_refund_of_a_dispute_is_neither_reclaimed_nor_repeated`.

## Refunds and chargebacks

### A chargeback before the first price unbalanced the books

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After a desk top-up, `charge-back` and the first `set-price`, `reconcile` failed, no period closed, and the member owed nothing.

**Cause.** The first price skipped every reversed payment, although a collected one has left its credit with the member.

**Fix.** It books such a payment, its grant and its chargeback. The migration to schema version 4 does the same for each charged-back desk payment whose grant has no value in the journal.

**Cost.** After the upgrade, the member owes that payment. A payment whose value rounds to 0 is not repaired.

**Tests.** `first_price_values_an_earlier_chargeback` and `migration_books_only_the_chargeback_that_preceded_the_first_price`.

### The next payment does not repay the chargeback of a paid refund

**Superseded** by [a member's position](../decisions/office/member-position.md), which fixes this.

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After `refund-payment`, its transfer and `charge-back`, the member's statement shows no debt, and their next payment buys energy in full.

**Cause.** The debt is a negative payable, which only a later transfer to that member repays.

**Fix.** None yet. The negative payable cancels the refund if the bank rejects its transfer (`test_reversal_cancels_a_repayment`). A chargeback debt would have to be converted back then, and when the reversal is undone. That was not attempted.

**Cost.** The debt stays in `payables`.

**Tests.** `test_next_payment_repays_the_chargeback_of_a_paid_refund`, expected to fail.

### A member who left was refunded their own repaid advances

**Found by** an independent test of the fix for a thief's advances, by a model. No release has the bug.

**Symptom.** A member borrowed one driver limit, changed keys and repaid, five times. The block before their closure, two months later, returned four limits.

**Cause.** A decision added up the advances under all keys since the previous one, although they were never owed together, and however old the key changes were.

**Fix.** The advances are summed as they stood at the decision, and at each key change in the 30 days before it. The highest sum counts. A transfer under a later key counts as a repayment, like a grant.

Rejected: counting only what is owed at the decision. A victim who locks the thief out and tops up before the report would bear all the advances.

**Test.** `block_returns_no_advances_that_were_repaid_between_key_changes` and `decision_confirms_no_old_key_change_unless_it_names_that_key` in `forgiveness.rs` of the office service.

**Cost.** For a theft that is reported more than 30 days after the lock-out, only `replace-phone` with the current phone returns what the member has repaid.

### A session was refunded while its car charged

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The link died silently after the remote start, the driver pressed Stop, and 1,529 Wh were billed as 0.

**Cause.** Silence on a connection was taken as proof that nothing had started. Both report timeouts had the same mistake after a pause of the charger.

**Fix.** Each of these closes now waits for two round trips without a message from the station (`queue_probe.rs`). One is not enough, because the start can be queued behind a status. `TriggerMessage` is unfit as the probe: it causes a message.
A pause of the charger of over 10 s counts as an outage. The random test had shown that slow cars were stopped as frozen after one, and that an event which `Available` had overtaken was taken for a second car.

**Cost.** Two round trips per cancellation or timeout. A dead link holds the payment until it returns, or for `offline_timeout_s`.

**Tests.** `dead_link_refunds_no_running_session` and its neighbours in `crates/charger/stations/tests/stations/delays.rs`.

### A refund went to a third party's account

**Found by** an independent test of clients, by a model.

**Symptom.** A member's 50.00 from the desk were sent to an employer whose payment was spent.

**Cause.** The check ignored desk payments, and counted spent ones.

**Fix.** Credit is spent oldest first, so the bank payments after the last other payment must cover the refund. Otherwise it
waits for the member's account.

**Test.** `test_refund_goes_to_the_payer_only_if_it_paid_the_unspent_credit`.

**Cost.** None.

### A refund ignored a pending session

**Found by** an independent test of the console, by a model.

**Symptom.** The member's page said 8.00, and 20.00 were paid.

**Cause.** The page showed the projection, and the refund used the final balance.

**Fix.** A refund or forfeit is refused while the office holds a pending payment or close, or an undecided late sale. The
page runs the refund and rolls it back.

**Test.** `refund_waits_for_a_pending_session`.

**Cost.** The refund waits for finality.

### A refund paid a forfeit that a later session had used

**Superseded** by [a member's position](../decisions/office/member-position.md), which fixes this.

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A session arrived after `refund --forfeit`. It was a loss, and `refund` then paid the whole forfeit.

**Cause.** Only an unpaid refund was [lowered](#a-session-that-arrived-after-the-refund-was-a-loss).

**Fix.** The session lowers the forfeit too.

**Cost.** None. The refund of a dispute [follows such a session too](#the-refund-of-a-dispute-ignored-later-sessions).

**Tests.** `session_that_arrives_after_a_forfeit_lowers_it`.

### A session that arrived after the refund was a loss

**Superseded** by [a member's position](../decisions/office/member-position.md), which fixes this.

**Who found it.** A review of the code, by a model.

**How it showed.** The refund stayed payable in full. If a close then returned energy of an overdraft that was written off, that was refunded too.

**Cause.** A closed account's overdraft was always a loss, and credit that came back was always refundable.

**Fix.** The overdraft lowers the unpaid refund by what the member paid for that energy. Credit that comes back repays the loss first.

**Cost.** A paid refund stays a loss. The office cannot tell a charger behind a closed road from one without sales, so no waiting time excludes such a session, and it cannot take money from a member who has left.

**Tests.** `session_that_arrives_after_the_refund_lowers_it_until_it_is_paid` and `close_refunds_no_advance_that_was_written_off`.

## Prices and the value of credit

### A falling surplus revalued the member's own credit

**Superseded** by [a member's position](../decisions/office/member-position.md), which fixes this.

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The price halved, a late payment was accepted, and then its close arrived. The refund was 59.84 CHF instead of 79.68.

**Cause.** The debt fell at the price of the surplus, but the energy came from the oldest lots.

**Fix.** The surplus is stored as lots. A reversal follows the close, and removes lots of the same price first.

**Cost.** If the member has spent the surplus, the difference in price is still the cooperative's gain or loss.

**Tests.** `falling_surplus_keeps_the_value_of_other_credit`.

### A session just after midnight had the old rates

**Found by** an independent test of plain use, by a model.

**Symptom.** A purchase at 00:00:20 was booked at 23:59:50, with the previous VAT rate.

**Cause.** Entries count minutes from the founding, which was not at a whole minute.

**Fix.** The founding time is rounded down. An existing cooperative's is signed, so there `count_minutes` [rounds up](#a-sale-at-a-charger-of-030-was-rounded-down-twice) after
each quarter of an hour. Rounding the founding down wherever
it is read was rejected, because the times of stored entries would change.

**Test.** `ledger_minutes_start_at_whole_minutes`, and `test_session_at_midnight_has_the_new_vat_rate` on a cooperative of 0.3.0.

**Cost.** In such a cooperative an entry can show a time up to 59 s after its sale, like a slightly fast clock.

### A sale at a charger of 0.3.0 was rounded down twice

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A sale 90 s after a host change or a new rate was booked as before it.

**Cause.** The office dropped the seconds of each entry's time, for [upgraded chargers](#a-session-just-after-midnight-had-the-old-rates). An entry of 0.3.0 is rounded down already, and does not show its release.

**Fix.** The office takes the time as it is. A charger counts minutes as 0.3.0 does, but dates no entry before the quarter of an hour that has begun. That covers midnight in every time zone.

**Cost.** In a cooperative of 0.3.0, an entry in the first minute of such a quarter is dated up to 59 s after its sale.

**Tests.** `session_after_a_change_in_the_same_minute_has_the_new_tariff` and `test_session_at_midnight_has_the_new_vat_rate`.

### A replaced first price still valued payments

**Found by** an independent test of plain use, by a model.

**Symptom.** A price of 0.04, replaced at once by 0.40, sold 2,500 kWh for 100.00 paid the day before.

**Cause.** Times before every price fell back to tariff 1, cancelled or not.

**Fix.** They get the earliest tariff that is not cancelled.

**Test.** `replaced_first_price_values_no_earlier_payment`.

**Cost.** None. Payments that are booked keep their energy.

### A session that precedes its payment's import costs the current price (open)

**Who found it.** An independent test of restores, by a model.

**How it showed.** After a restore and a change of the price, a grant and its session came back before the payment was imported again. The session cost 6.00 for credit that was bought for 4.00. The difference went to `losses`; the member's credit and refund were right.

**Cause.** An unmatched grant has the price of the day on which it returns, and a booked session keeps its cost and VAT. Sessions do not record which lots they have used, so the match cannot value them again.

**Test.** `session_that_is_booked_before_its_payment_is_matched_costs_the_purchase_price`, expected to fail.

### A late close kept the price of the whole payment

**Found by** an independent test of clients, by a model.

**Symptom.** 0.816 kWh at 0.40 were shown at 0.67 per kWh.

**Cause.** The close updated the cost, but not the mean price.

**Fix.** It stores the price of the delivered energy in another column, because a closed period's statement must keep the
first.

**Test.** `late_close_sets_the_price_of_the_delivered_energy_from_its_period_on`.

**Cost.** One column. Closes that were booked earlier keep their price.

## Late closes and missing entries

### A conviction separated a payment from its close

**Found by** an independent test of the fixes, by a model.

**Symptom.** A payment of 30.00 was withheld and forfeited, and its close of -29.68 was deducted from the host's other chargers. The
close of a payment that the host had got was withheld, and so forgiven by a forfeit.

**Cause.** Withholding went by the sign or the period of a payout, not by its sessions.

**Fix.** `accounting/withholdings.rs` withholds a late close exactly if its payment is withheld or forfeited, and leaves any other
as the host's debt. A withheld amount can now be negative, so each records the release that it belongs to.

**Test.** `late_close_of_a_convicted_charger_is_withheld_exactly_if_its_payment_is`.

**Cost.** A column in schema version 4. The host's statement still lists such a close under the withheld amount.

### A late close of a final payment needed a dispute

**Who found it.** A review of the code, by a model.

**How it showed.** A payment of 80 kWh stayed billed in full, although the office held a close with 1 kWh. Nothing told the treasurer.

**Cause.** Only payments were listed, and a close was booked only before an accepted sale.

**Fix.** `late-sales` lists such a close under its payment's number. It is not booked by itself, because the charger's key alone can write it.

**Cost.** One column. An undecided close delays `close-period`.

**Tests.** `late_close_without_a_later_sale_waits_for_the_treasurer`.

### A late sale was booked without the close before it

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A final payment of 100 kWh delivered 0.5 kWh. Its close was overtaken by the retirement, with a sale of 50 kWh from the returned credit. The member was billed 150 kWh and owed 50.

**Cause.** The office kept only the closes of late payments.

**Fix.** It keeps the closes of final payments too, and books those that precede an accepted sale. They are booked before the balances are refreshed, so that a dispute of the same session counts as a compensation at once.

**Cost.** One table. A close that no accepted sale follows [needs its own decision](#a-late-close-of-a-final-payment-needed-a-dispute).

**Tests.** `accepted_sale_books_the_close_that_precedes_it` and `close_before_a_late_sale_returns_no_credit_that_a_dispute_has_returned`.

### Books wait for good for entries that never return (open)

**Superseded in part:** [the mirror now holds the ledger](../decisions/office/ledger-in-the-mirror.md). This remains only if that copy is lost too.

**Who found it.** The fix for [manual plans](validators.md#a-restored-office-refused-every-manual-plan-for-good), as its limit.

**How it showed.** The office was restored, and the only validator was destroyed before a phone had come from it. Reports, retirements and automatic plans waited for good, and no later sale was booked.

**Cause.** The books have entries that the restored ledger lacks, or that it cannot show to be final: a backup holds no rollback guard.

**Tried.** Restoring an older backup without the mirror waits as well, if its books have any of those entries. Going on without them would replace credit that they have spent, and the office cannot tell lost entries from ones behind a closed road.

**Test.** `books_go_on_after_the_loss_of_every_copy_of_booked_entries`, expected to fail.

### Statements listed a session's energy twice

**Found by** an independent test of clients, by a model.

**Symptom.** The text and CSV of the later period showed the delivered energy beside the returned money.

**Cause.** Only the money was reduced by what was billed earlier.

**Fix.** The energy is too.

**Test.** `test_statements_list_the_energy_of_a_session_across_a_close_once`.

**Cost.** None.

## Sessions attributed to the wrong host

### The first price counted a former host's sessions twice

**Found by** an independent test of restores, by a model.

**Symptom.** `payouts` and `close-period` failed with a negative session count.

**Cause.** The first price books the open period's sessions again, which also attributed them again.

**Fix.** It only values them. The migration attributes the open period's sales anew, from the sessions.

**Test.** `first_price_counts_the_sessions_of_a_former_host_once`,
`test_repairs_a_former_hosts_sales_and_finds_compensations`.

**Cost.** None. A period that was closed with the error needs `correct-payout`.

### A session just before a host change was paid to the new host

**Found by** an independent test of known issues, by a model.

**Symptom.** A sale 45 s before the import went to the new host.

**Cause.** Entries are dated to the minute, and the whole minute went to the new host.

**Fix.** The minute stays with the former host. The ledger has no seconds, so no rule divides it exactly. Giving it always to
the former host failed two console tests, which sell right after the import. Where a session is final within ten minutes, the
office would probably have held an earlier one, so there the minute still goes to the new host.

No exact fix is possible for entries without seconds. A sale 20 s before the change and one 20 s after it have the same entry,
and can arrive at the same time.

**Test.** `session_in_the_minute_of_a_change_is_paid_to_the_former_host`; `test_former_host_keeps_what_it_has_earned` for the
other side.

**Cost.** The former host can get up to 59 s after the import.

### A charger with a slow clock earned for its former host

**Superseded** by [tenures as ranges of log positions](../decisions/office/host-tenures.md).

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A charger that was 14 days behind paid ten days of sales to the former host.

**Cause.** The office's time of the change was compared with the charger's time of the session.

**Failed attempt.** Each start was corrected by the clock offset that the charger had reported. That let
[one phone move other drivers' sales](#a-phones-wrong-clock-moved-sales-to-another-host), so it was removed. The bug is open.

**No exact fix is possible.** In one history the clock is right, the sale precedes the change, and phones are slow. In another
the clock is slow, and the sale follows the change. The charger signs the same entries in both, and they arrive at the same
time. Only visitors' reports differ, and anyone can supply those. Citing the office's record of the change in the log would
help only for sales after its arrival.

**Test.** `charger_with_a_slow_clock_earns_for_its_new_host`, an expected failure.

### A phone's wrong clock moved sales to another host

**Found by** an independent test of the fixes, by a model.

**Symptom.** After five visits of a phone that was 60 days behind, other drivers' sales went to the former host.

**Cause.** The fix for [a slow charger](#a-charger-with-a-slow-clock-earned-for-its-former-host) corrected each start by the reported clock offset. That is the
median of nine contacts, which one phone without an account can supply.

**Fix.** The correction and its table are removed. Counting distinct phones would not help, because anyone can create them.

**Test.** `wrong_clock_of_a_phone_moves_no_sale_to_another_host`.

**Cost.** A charger with a slow clock earns for its former host again, as in 0.3.0.

### A host change omitted the abandoned log

**Found by** a model that read the code.

**Symptom.** What a charger sold between a host change and the arrival of the decision was paid to the former host.

**Cause.** The import changed only the log that has the charger's name, which is the successor from the decision on.

**Fix.** A handover and `takes_earnings` also apply to each log `NAME#INDEX` that has the former host.

**Tests.** `host_change_covers_the_last_sales_of_an_abandoned_log` in the office service.

## Corrections of hosts and payouts

### A close stayed a host's debt after its payment was withheld

**Who found it.** A review of the code, by a model.

**How it showed.** A convicted charger's payout of 6.00 was rejected by the bank and then withheld. Its close of -5.40 was still deducted from the host's other earnings.

**Cause.** A close was classified once, when it became a debt.

**Fix.** Each unpaid debt is compared with the closes whose payments the host still has, and the rest is withheld.

**Cost.** None. A debt that a transfer has already deducted is [reimbursed](#a-deducted-close-was-not-given-back-when-its-payment-was-withheld).

**Tests.** `late_close_of_a_convicted_charger_is_withheld_once_its_payment_is_rejected`.

### A corrected host was debited for its predecessor's session

**Found by** an independent test of clients, by a model.

**Symptom.** After `takes_earnings`, the former host kept 30.00 of a closed period, and the new one got the close's -29.74.

**Cause.** The correction renamed the row of the change, which also covers payments of closed periods.

**Fix.** A late close of a closed period's payment goes to the host that this period paid. A correction attributes the open
period's sales anew, so the order of close and correction does not matter.

**Test.** `corrected_host_is_not_debited_for_a_payment_of_a_closed_period`.

**Cost.** One query for each sale at a charger that has had another host.

A random history against the true earnings (`each_host_is_owed_its_own_sessions_after_random_changes_corrections_and_closes`)
then found that a second correction, in a later period, left the pending sessions with the first one's host. It moves them now.

### `takes_earnings` was ignored on a second import

**Found by** an independent test of clients, by a model.

**Symptom.** The import reported no change, and the wrong host was paid.

**Cause.** Nothing was done if the payee was the current one.

**Fix.** It then applies to the open period's last change. A repetition finds that change corrected already.

**Test.** `second_import_takes_the_earnings_of_the_last_former_host_only`.

**Cost.** None.

### A payment that 0.3.0 had withheld got no reimbursement

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A forfeit after the upgrade took 6.00 from a host who had already repaid most of it.

**Cause.** A [deducted close](#a-deducted-close-was-not-given-back-when-its-payment-was-withheld) was reimbursed only at the moment when its payment was withheld.

**Fix.** A release or forfeit reimburses it first.

**Cost.** Until then, the reports show the whole payment as withheld.

**Tests.** `release_reimburses_a_deducted_close_whose_payment_an_earlier_version_has_withheld`.

### A deducted close was not given back when its payment was withheld

**Who found it.** The fix for [an unpaid close](#a-close-stayed-a-hosts-debt-after-its-payment-was-withheld), as its limit.

**How it showed.** One transfer paid a host 6.00, and a later one deducted that session's close of 5.40. The charger was convicted, and the bank rejected the first transfer. A forfeit then took 6.00, so the host lost 5.40 that it had never got.

**Cause.** Only unpaid debts were compared with the payments that the host still has.

**Fix.** When a payout is withheld, so are the closes of its sessions that transfers have deducted, and as much becomes payable. That payable has the reference `deducted close`, and is never withheld.

**Cost.** A period in which withheld payouts were released counts as decided, and is not revised.

**Tests.** `deducted_close_of_a_convicted_charger_is_reimbursed_once_its_payment_is_rejected`.

### A correction left out an earlier tenure

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** `takes_earnings` left a pending session with the corrected host if another host had followed it in a closed period.

**Cause.** The correction covered the open period's tenures and the last run of earlier ones.

**Fix.** It covers all tenures of that host at the charger. Late closes still follow their payments.

**Cost.** None.

**Tests.** `correction_moves_a_pending_session_of_an_earlier_tenure`.

### After two corrections, a late close was deducted from the wrong host

**Found by** an independent test of the fixes, by a model.

**Symptom.** Alder kept a payment of 30.00, and Birk owed its close of 29.73.

**Cause.** The second correction moved an old row of `former_hosts` to the open period. That lost who had the row at the close.

**Fix.** Rows keep their period. `host_corrections` stores the payee that each had before a period's corrections.

**Test.** `late_close_follows_its_payment_after_two_corrections`.

**Cost.** A table in schema version 4.

### A repeated payout correction went to the new host

**Superseded** by [tenures as ranges of log positions](../decisions/office/host-tenures.md).

**Who found it.** An independent test of restores, by a model.

**How it showed.** The lost office had corrected a payout by 500.00, and then changed the host. The treasurer followed the steps of the restore, and the new host got the 500.00.

**Cause.** The steps had hosts first and corrections last. A correction belongs to the present host, and leaves no signed record.

**Fix.** The first step, in the manual and in the output of `restore`, has both in their original order.

**Cost.** The office cannot check that order: a correction has no date.

**Test.** `correction_that_is_repeated_after_a_later_host_change_goes_to_the_former_host` passes its control in that order, and is expected to fail in the other.

## Incomplete data of hosts, chargers and references

### A host's file with a wrong share index made the audit panic

**Found by** the fuzz target `audit_file`, on its 66th seed.

**Cause.** A session names its share by an index, which the office writes. A finding kept that index, and later looked up the share's total.

**Fix.** A finding whose index names no share has none.

**Test.** `audit_remarks_on_every_wrong_signed_share`.

### A charger's name with decomposed accents was not found

**Found by** an independent test of plain use, by a model.

**Symptom.** `enroll-charger Brücke` failed for a roster that had `u` and a combining diaeresis.

**Cause.** Names were compared as bytes.

**Fix.** The directory, `import-chargers`, receipts, disputes and the payout commands compare canonical decompositions, and prefer an exact match.
Rosters are signed, so they stay as they are.

**Test.** `test_charger_names.py` and `dispute_finds_a_charger_by_another_unicode_form_of_its_name`.

**Cost.** None.

### `import-chargers` ignored a corrected position

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** It reported the row as unchanged, and the charge detail records kept swapped coordinates.

**Cause.** The import wrote only to a charger without a position.

**Fix.** It corrects an imported position until a period with sales there is closed, refuses any other change beyond rounding, and lists new positions in its output and preview.

**Cost.** One table.

**Tests.** `imported_position_is_corrected_until_a_period_is_closed` and `closed_period_with_sales_fixes_an_imported_position`.

### A charger without a position blocked `export-cdrs` for good

**Found by** an independent test of plain use, by a model.

**Symptom.** `enroll-charger` dropped the position, and no command could add it.

**Cause.** It came only from the signed roster.

**Fix.** `import-chargers` sets it for a charger that has none. `enroll-charger` refuses one that it would drop.
A closed period's records never change; see [corrected positions](#import-chargers-ignored-a-corrected-position).

**Test.** `imported_position_is_corrected_until_a_period_is_closed`.

**Cost.** None.

### A former host's account could not be corrected

**Found by** an independent test of clients, by a model.

**Symptom.** After a returned transfer, `set-account` knew no such payee, and the closed account was paid again.

**Cause.** A payee was known only through a charger or an unpaid payout.

**Fix.** Every former host and every payee of a payout is known.

**Test.** `account_of_a_former_host_can_be_set_after_its_last_payout`.

**Cost.** None.

### A late host with a VAT number unbalanced the books

**Found by** an independent test of restores, by a model.

**Symptom.** After such a host was imported for a closed period, `owed_to_hosts` differed from its subledger, and no period
closed again.

**Cause.** The accrual took the open period's change of `host_costs` for what it had booked so far. The late statement's
input VAT is credited to that account.

**Fix.** The accrual leaves input VAT out. It books a difference, so the next refresh also repairs books that are unbalanced
already.

**Test.** `late_host_with_a_vat_number_leaves_the_books_balanced`.

**Cost.** One partial index.

### A host's VAT number could not be removed

**Found by** an independent test of plain use, by a model.

**Symptom.** An emptied cell was reported as unchanged, and every later statement had VAT.

**Cause.** The import only inserted and updated numbers.

**Fix.** `none` removes the number, an import names each number that an empty cell keeps, and two rows that disagree are an
error. An empty cell does not remove it: the console's form and a sheet for one new charger leave it empty, and would drop
the VAT unnoticed.

**Test.** `vat_number_is_removed_by_none_and_an_empty_cell_is_reported`.

**Cost.** None.

### A make-good with a void reference recorded nothing

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The command reported success.

**Cause.** The void payment was taken for a repetition.

**Fix.** A void payment is ignored, as in imports.

**Test.** `make_good_can_reuse_a_void_reference`.

**Cost.** None.

### A charger that became `NAME#INDEX` had no host

**Found by** an independent test of restores, by a model.

**How it showed.** After a lost enrolment was repeated, the earlier charger's earnings had no payee.

**Cause.** Sites are stored by name, and the later charger keeps the name.

**Fix.** A `NAME#INDEX` without a site gets a copy of that of `NAME`, when the roster is refreshed and at each import.

**Test.** `charger_whose_lost_enrolment_is_repeated_keeps_its_host`. **Cost.** One scan of the chargers per refresh.

### A sale that a reading moved was paid at the other host's rate

**Found by** the [independent check of release 0.5.0](../runs/independent-check-0.5.0-money.md), by a model. The manual had stated it as a limit.

**How it showed.** A handover was imported with `first_entry` before the sales around it were final at the office, which takes days. The right host was paid, at the other host's rate, and the audit passed.

**Cause.** The records of rates select sales by date, and the import could move that date only past the sales that were booked.

**Fix.** The duty for tariffs and `close-period` compare each charger's hosts by the imports' dates and by the readings, with the import's own code, and sign the rates that differ. That needs no stored state, so a crash or a restore loses nothing. Two sales of one minute still share a rate, because separating them needs a record with a sequence number.

**Test.** `reading_gives_a_sale_that_is_booked_later_the_rate_of_its_host`. **Cost.** With a reading and hosts' rates, two lists of all hosts in each round of duties, and a scan of the open period's sessions at each charger whose reading moves a sale; not measured. One record for each date that moves.
