# Bugs: credit

## Retirements that raced with sales and credit

### An orderly retirement billed the last session in full

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** A driver paid for 100 kWh and took 0.8. The charger was switched off, and retired with `--last-entry`. The driver was billed 100 kWh.

**Cause.** A close waits in the guard for the next visitor, and the office took a log with an open session for ended.

**Fix.** Such a retirement waits, with an alarm that says what to do, until every session has a final close. Closes may follow the named last entry.
Writing the close after a timeout would not help: no phone would carry it away.

**Cost.** A charger that was switched off too early has to be started once more. With `--destroyed`, the session is still billed in full and listed in `stranded`.

**Test.** `orderly_retirement_waits_for_the_close_of_the_last_session`.

### Late credit at a sealed log waits for retired ratifiers

**Who found it.** An independent test of the core, by a model.

**How it showed.** A cut-off charger's transfer reached a retired charger two plans after its seal. Two validators of the first plan had
been retired without a warning, and the credit was never replaced.

**Cause.** Each amount needs statements of every ratifying plan, and no node stores statements. Those plans count as needed only while
credit is waiting.

**Fix.** None yet. To need them for every sealed log would hold their retirements up for good. The office would have to store that the
ratifiers have sealed a log. That is a new input to the bound on replaced credit, which the model checker does not cover.

**Tests.** `credit_that_reaches_a_sealed_log_is_replaced_after_its_ratifiers_are_retired` is expected to fail.

### A retirement lost the sales that arrived after it

**Who found it.** An independent test of the known limits, by a model.

**How it showed.** In three ways. A phone returned six days after the retirement. A phone reached one validator two days before it, and no other phone came by in time. A charger that was retired by its last entry went on selling behind a closed road, so that its driver got 190 kWh for a top-up of 100. Each time the host was not paid, the books showed nothing, and the receipt said `pending` for good.

**Cause.** The office booked only final entries, and no validator echoes a retired log.

**Fix.** The office lists the held payments of a retired log that are not final as *late sales*. They show in `late-sales`, `stranded`, an alarm and `reconcile`, and no period closes until the treasurer has decided them. An accepted one is booked like a final one, and counts as spending at that charger. It first uses credit that is still there or in doubt; the rest is [surplus credit](restore.md#a-replacement-that-two-copies-of-the-office-signed-doubled-the-credit), which the member owes. A phone shows the receipt as `late` once it holds the retirement.

| Option | Verdict |
| --- | --- |
| Let the validators echo again | The credit is replaced and may be spent, so finality would exceed the cap |
| Book by itself | The key may be stolen, and the entry's date proves nothing |
| Treat the accepted prefix as final in the books | Its transfers would count as arrived, although no charger takes them in |
| List a sale as soon as the log is retired | Another branch could still take its sequence number, which is the key of its session. So it is listed once a quorum has stopped on the held branch |

A sale that some validators had echoed can become final after its acceptance. The index then skips its payment and close, and the office stops adding them.

**Cost.** A table, a command, an alarm and a fourth status of receipts. An undecided sale holds up `close-period`. The receipt stays `late` after the decision. Convicted and contested logs have no late sales, and a late close of a final payment needs a dispute unless an accepted sale [follows it](books.md#a-late-sale-was-booked-without-the-close-before-it).

**Tests.** `late_sales.rs` of the office service, and `tests/office/test_late_sales.py`.

### A retirement overtook a sale behind a closure of 96 days

**Who found it.** An independent test of the known limits, by a model. One of plain use found that an idle valley counted as cut off.

**How it showed.** A phone delivered a sale to a neighbouring charger on the same day, and it was never booked. Conversely, a dead charger's credit in a valley without sales moved after 90 days instead of 30.

**Cause.** The wait for a cut-off valley ended after 60 days, and only entries counted as signs of life.

**Fix.** That wait has no limit, and raises the alarm `retirement_delayed`. Statements count too, each dated no later than its arrival. Stopped, retiring and unissued neighbours are ignored. Removing the limit alone was not enough on paper: the 60 days for pending entries would be over when the road opens, so the first update from the valley would release the retirement. They now start when the valley was last cut off, and at least four days pass.

**Cost.** An idle valley without validators cannot be told from a closed one, and waits for a sale or for the treasurer.

**Tests.** `retirement_waits_for_a_valley_that_is_cut_off_for_any_time`, `idle_valley_whose_validators_are_heard_delays_no_retirement`.

## Credit sent to replaced or unavailable chargers

### The successor of a cancelled replacement got credit

**Who found it.** An independent test of the office's answers, by a model.

**How it showed.** After `retire --cancel`, 32 of 50 kWh went to a successor that never ran, although the driver had chosen the old charger again.

**Cause.** The successor stays enrolled at the same position with an issued key, so wallets took it for a running neighbour.

**Fix.** The office counts it as not installed until it has signed something.

**Cost.** An answer reads the public records once per charger that was enrolled later and has signed nothing. A wallet learns of it from its next answer.

**Tests.** `successor_of_a_cancelled_replacement_gets_no_credit_until_it_runs` in the office service.

### Replaced credit went to a charger that was not installed

**Who found it.** An independent test with lying chargers, by a model.

**How it showed.** During a rollout, a member could neither spend nor move their replaced credit.

**Cause.** The office ranked all chargers of the roster, and ties went to the last one.

**Fix.** `choose_destinations` skips chargers whose keys are still at the office.

**Cost.** None.

**Test.** `replacement_goes_to_an_installed_charger`.

### A top-up is refused if the only usual charger is retiring

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** `phone top-up request` said that every charger is retired, convicted or accused. Another charger was in good standing, but the driver had removed it from the usual chargers.

**Cause.** `Phone::split_grant` excludes removed usual chargers even if no other charger is usable, so the request has no parts.

**Fix.** The split falls back to all usable chargers if it is empty.

**Tests.** `top_up_falls_back_to_a_removed_usual_charger_if_the_only_usual_one_is_retiring` in the harness's `office_answers.rs`.

### A top-up avoided a replaced charger's successor

**Who found it.** An existing browser test, after the office's answers began to name retiring chargers.

**How it showed.** The top-up went to other chargers, and the replaced charger's credit stayed "Ready to use".

**Cause.** The wallet avoided the replaced charger as a retiring one. It learns of a successor only from a grant that the office redirects there, or from gossip.

**Fix.** The answer carries the records that name and enrol the successors of retiring chargers.

**Failed attempt.** The answer omitted a charger whose successor can hold credit. An independent test then saw a wallet move 87 kWh of a new top-up to the dead charger.

**Cost.** A third frame in the answer file, during a replacement's grace period.

**Tests.** "a top-up goes to the successor of a replaced charger, whose credit is not shown as ready", and `answer_without_a_grant_names_the_successor_of_a_replaced_charger`.

### A delivery dropped the need of a stop at a replaced charger

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The stop's successor got 75 kWh instead of 151.

**Cause.** The office asked only whether the named charger can hold credit.

**Fix.** It serves the need at the successor.

**Cost.** None.

**Tests.** `delivery_serves_the_trip_need_of_a_replaced_charger_at_its_successor`.

### Credit went to chargers that were destroyed or not installed

**Found by** an independent test of the wallet, by a model; the chargers that are not installed were a documented limit.

**Symptom.** After `retire --destroyed`, the wallet moved 87 of 200 kWh to that charger, and plans counted on the credit there. During a rollout, top-ups went to chargers in their boxes.

**Cause.** Only the office knows of a grace period, and which keys it still holds.

**Fix.** The signed answer names both kinds, and the wallet treats them like a replaced charger. A visit, or a summary with an entry of that log, shows an installation.
A first request precedes any answer, so the office also leaves out parts at chargers that are not installed, if the request has others.

**Test.** `office_answers.rs` in the harness, and `tests/office/test_usual_chargers.py`.

**Cost.** Up to 2 bytes per such charger in each answer and wallet. A stop at a retiring charger is shown as blocked even while that still runs. 

**Without an answer.** The duty that signs due retirements also signs a public record for each charger whose notice differs from its last announcement. Signing in the commands was rejected: four paths change a notice, and an upgrade or a restore is none of them. A wallet goes by the announcement if that is newer than its last answer.

## Requests that were replayed or skipped

### A declined request was executed after a restart

**Found by** an independent test of the core, by a model.

**Symptom.** A source without escrow declined a request. Weeks later it restarted, and moved a new top-up away.

**Cause.** The notice was dropped only in memory. A declined order uses no nonce, and the replay of the journal created the notice again.

**Fix.** The charger stores the entries of declined requests in `declined-requests`. It names the entry, not the order, because a wallet's retry can be the same order.
While it cannot write its log, it keeps the requests instead of declining them.

**Test.** `declined_request_stays_declined_after_a_restart_and_its_repetition_is_executed`.

**Cost.** One write per contact that declines a request. The file is [in the secure directory](../decisions/credit/declined-request-after-data-loss.md).

### A transfer moved twice across a change of key

**Who found it.** A review of [the fix that caused it](app.md#a-new-key-voided-a-transfer-that-was-shown-as-on-its-way), by a model.

**How it showed.** A stop of 20 kWh got 40.

**Cause.** The wallet signs its open orders again under the new key, and that key resets the source's nonce.

**Fix.** The source does not execute an order that its log shows as executed, with the same driver, destination, limit and nonce. Keeping the old nonce instead would let a thief use up all nonces.

**Cost.** Each execution reads the own log back to a day before the order's nonce, at most 2,048 entries; not measured. A source of release 0.3.0 still executes both.

**Tests.** `request_that_is_open_during_a_change_of_key_moves_the_credit_once`.

### A request after a withdrawal was not executed in time

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A stop was expected, all roads were open, and the driver got 0 of 40 kWh.

**Cause.** The request reused the nonce of a withdrawal, weeks later. A source executes a nonce that is over 3 days old only at a sale.

**Fix.** A withdrawal no longer counts as the last order. A request takes a new nonce if the abandoned one is withdrawn, or was for another destination that is stopped, or for another one over 21 days ago.

**Cost.** One flag per abandoned request. A request for another destination that arrives after 21 days no longer excludes the new one.

**Tests.** `later_request_does_not_reuse_the_nonce_of_a_withdrawn_or_executed_one`.

## Rescue allowances

### The daily fitting raised a cap far above the signed total

**Found by** an independent test of random histories, by a model.

**Symptom.** After fixed caps of 500 kWh and a plan of 90 kWh, one cap went back to 500 kWh.

**Cause.** The free part of the total was clamped at 0. The fitting then divided the old exposures, and a raise up to an old, citable cap counted as free.

**Fix.** The free part is signed. While it is negative, no cap is raised.

**Test.** `no_cap_returns_to_an_earlier_one_beyond_the_total` in `allowance_budget.rs`.

**Cost.** One charger that has not cited its lower cap can delay all raises.

### A replacement charger had no rescue allowance

**Found by** an independent test of upgrades, by a model.

**Symptom.** Under `allowance sign`, the successor refused the drivers whose credit was at the dead charger, for 30 days.

**Cause.** Only a plan gave new chargers a cap.

**Fix.** `replace-charger` signs the terms of the old charger for the successor, and says so. It does not under a plan, after a revocation, or while the office may lack records, one of which may be a revocation.

**Test.** `successor_gets_the_fixed_cap_of_its_site`.

**Cost.** The bound on the loss grows by that cap.

### With an earlier office, a new top-up backed no advance

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The first purchase elsewhere was refused for lack of credit, and two top-ups both repaid one debt.

**Cause.** The wallet ignored the amounts of an unsigned answer, also where it only limits its own payments and repayments.

**Fix.** Those two limits count the unsigned amounts. The balance still does not, and the first signed answer discards them.

**Cost.** Until then, an altered answer can make the wallet ask for more than its credit. The charger's own limits still apply.

**Tests.** `unsigned_top_up_backs_an_advance_and_repays_a_debt_once`.

## Forgiven and repaid advances

### A late close left a forgiveness grant in place

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** Two sessions of a thief closed with no energy, after the wait of 10 days. The member had 30 kWh more than they had bought, and could have it refunded.

**Cause.** A close lowered only write-offs. A signed grant cannot be lowered.

**Fix.** What closes return beyond the write-offs is withdrawn from `losses` and booked as surplus credit, which the member owes. The debt falls again if more of the thief's advances arrive.

**Cost.** The table `excess_forgiveness`.

**Tests.** `member_owes_the_forgiveness_grant_that_later_closes_make_unnecessary` and `thiefs_advance_that_arrives_later_cancels_the_debt_for_a_forgiveness_grant`.

### A forgiven advance kept the member from its charger for good

**Found by** an independent test of the wallet, by a model.

**Symptom.** Every purchase there failed with `InvalidPayment`, and top-ups were diverted.

**Cause.** The ledger counts a written-off debt against the driver limit and repays it from any credit. The charger's offer ignored it.

**Fix.** The offer respects the ledger's limit. A charger that is owed a write-off binds the account to the newest key by itself. Once that is final it can lend nothing more to the thief, so the office repays the debt and lowers the cap by as much.

Rejected: repaying when a top-up names the charger. The wallet never names it, and a tampered charger could lend to the thief again. Changing the ledger's limit would make older validators convict the charger. A first version bound the key while the thief's session was open, which gains nothing, because the office waits for the close.

**Test.** `member_charges_again_where_an_advance_is_forgiven`, `own_advance_is_not_forgiven_with_the_thiefs` and `charger_offers_no_advance_beyond_the_limit_that_a_write_off_occupies` in `forgiveness.rs` of the office service.

**Cost.** Two entries and three records per forgiven debt, and a wait of two trips between the office and the charger. A charger of release 0.3.0 must be upgraded first. If the charger is retired between the grant and its deposit, the member gains that amount.

### A forgiven advance was collected later

**Found by** an independent test of the wallet, by a model.

**Symptom.** 20 kWh were forgiven. After another phone, or a higher driver limit, the office recalled them.

**Cause.** Forgiveness was derived from only the last revoked key of each loan, and from the newest limit.

**Fix.** A loan keeps all its key periods, and the limit is the one in force at the clerk's record. A signed write-off stands as long as its debt does, also one of an earlier release.

**Test.** `forgiven_advance_survives_another_phone_and_a_higher_limit` in `forgiveness.rs` of the office service.

**Cost.** If a close at another charger lowers the thief's total after the write-off is signed, the member pays less than one limit.

### An advance was forgiven after a dispute had returned it

**Who found it.** The fix for [the opposite order](books.md#a-dispute-returned-a-thiefs-session-a-second-time), as its limit.

**How it showed.** A clerk gave back two sessions of a thief, and then replaced the phone. That forgave one of them again. The retirement of a creditor did the same.

**Cause.** Forgiveness is computed from records and entries, which hold no disputes.

**Fix.** Each refresh computes the part of the granted disputes that would now be refused, and books it as surplus credit. The signed grants and write-offs stand, so wallets and chargers see no change.

**Cost.** A table in schema version 4. The member keeps the energy and owes its value. That includes disputes that an earlier release has granted.

**Tests.** `decision_forgives_no_session_that_a_dispute_has_returned`, `member_owes_only_what_a_dispute_and_a_decision_have_both_returned` and `retirement_forgives_no_advance_that_a_dispute_has_returned`.

### Withdrawn forgiveness turned a gift into cash

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** Closes withdrew a forgiveness of 30 kWh, and the refund was 52.00 instead of 40.00.

**Cause.** Forgiveness gave the lot that was spent last, and its withdrawal took the oldest.

**Fix.** The driver's credit records the lots that forgiveness has given. A withdrawal takes those back, first the ones that a close has returned too.

**Failed attempt.** Leaving the member their newest credit needs no record. It still refunded 52.00 if the two closes arrived separately, because the open session held a lot of its own.

**Cost.** One field of the stored credit.

**Tests.** `withdrawn_forgiveness_leaves_a_gift_a_gift`.

### A member erased their own debts with "Lock out other phones"

**Found by** an independent test of the wallet, by a model.

**Symptom.** After advances of 90 kWh, one `POST key` had 60 kWh forgiven.

**Cause.** Every key record counted as a theft.

**Fix.** The record of a key that the wallet asks for says so (["A restore turned a wallet's lock-out into a clerk's decision"](restore.md#a-restore-turned-a-wallets-lock-out-into-a-clerks-decision)), and such a key forgives nothing. A clerk's block or replacement covers all keys since the previous one, with one limit. `replace-phone` with the current key confirms the change. The app says to report a theft.

Rejected: marking the clerk's replacement by a block before it. Replacements that earlier releases have signed would then have stopped counting.

**Test.** `own_key_change_forgives_nothing_until_a_clerk_confirms_it` and `thiefs_key_changes_share_one_driver_limit` in `forgiveness.rs` of the office service.

**Cost.** One record per key change, of a kind that older chargers ignore. Key changes of earlier releases still count as decisions. A member who changes keys while owing more than one limit looks like a thief, and a clerk's decision within 30 days forgives the excess.

### A recall for a repaid debt took later credit

**Found by** an independent test of the core, by a model.

**Symptom.** A recall found no escrow, and the debt was repaid from another charger. Weeks later it took the credit of a funded stop.

**Cause.** Only a top-up made a pending recall void.

**Fix.** Once a driver's debts are covered, the office signs a recall with a limit of 0 for each pending one. Chargers execute only the newest, also those of release 0.3.0.

Rejected: letting a settlement void recalls. After a partial settlement the office would recall the same debt twice.

**Test.** `recall_for_a_repaid_debt_takes_no_credit_that_arrives_later` in the harness's `settlement.rs`.

**Cost.** One record per withdrawal. A charger that has not received it can still execute the recall; the office then returns the credit.

### The write-off for an undelivered session made the member's own advance free

**Found by** an independent test of the fix for a thief's advances, by a model. No release has the bug.

**Symptom.** The office wrote off a thief's payment, whose session then delivered nothing. The member's next advance at that charger was forgiven instead.

**Cause.** A signed write-off stood for any debt at its charger, so that it would survive a restore. It therefore also survived the close that removed its reason, at that charger or at another.

**Fix.** A write-off is at most the revoked keys' advances at its charger. Where the write-offs exceed the forgiven amount, they fall by up to what closes have returned of those advances.

**Test.** `write_off_for_an_undelivered_session_covers_no_own_advance` and `close_at_another_charger_lowers_a_signed_write_off` in `forgiveness.rs` of the office service.

**Cost.** One more number per key and creditor in the checkpoint.

### A top-up repaid all of a thief's advances

**Found by** an independent test of the wallet, by a model.

**Symptom.** With a driver limit of 30 kWh, a thief borrowed 30 kWh at three chargers. The member replaced the phone and topped up before the advances were final, and paid 90 kWh.

**Cause.** The office forgave only what was still unpaid.

**Fix.** The forgiven amount is computed from the advances and the clerk's record alone. What of it is neither written off nor granted yet goes to the member's reserve, as a top-up with the fixed reference `forgiven`. The registry sums those grants, so a restart, a restore or another round of duties signs nothing twice. The books return the credit at its own price; as a make-good it would have lapsed at a refund. The grant waits up to 10 days for the closes of the thief's sessions.

**Test.** `top_up_before_the_advances_are_final_pays_one_driver_limit` and `later_close_lowers_what_is_returned` in `forgiveness.rs` of the office service.

**Cost.** The cooperative now loses what it returns, beyond the caps. It is counted against a plan's total and shown by `allowance show`. It is bounded by one driver limit per key and charger, because a tampered charger could hide an advance behind each top-up. The books' checkpoint has a new layout, so the first start replays the ledger.

### The upgrade returns advances of phones that were replaced before it

**Who found it.** An independent test of upgrades, by a model.

**How it showed.** After the upgrade from 0.3.0, two members got 9.3 kWh and 1.7 kWh as grants of kind `forgiveness`. No upgrade step said so.

**Cause.** It is the repair of an earlier bug. Release 0.3.0 promised that a revoked key costs its member at most one driver limit, but collected more. The office computes what is forgiven from the whole ledger, so it returns the excess of earlier cases too.

**Decision.** It stays, and the changelog's upgrade steps name it. Leaving earlier key changes out would keep money that the victims do not owe, and would collect the debts that 0.3.0 has written off.

**Cost.** The records of 0.3.0 do not tell a wallet's own key change from a clerk's, so both count as decisions, as they did in that release.

## Late deposits and late closes of advances

### A late close of an advance became the driver's own credit

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** An advance of 30 kWh delivered 0.5 kWh, and its close was accepted with a late sale. The member had spent -29.5 kWh, kept 30 kWh forgiven, and no period closed. A late advance was billed as surplus credit, although a final one is forgiven. `stranded` went on listing the payment as unclosed.

**Cause.** Late entries were reduced to payments and closes. Their advances and repayments were dropped.

**Fix.** The treasury keeps each late posting that can change a debt. The office replays those of accepted sessions on the final debt. A close repays as much as it returns, whatever the log's own repayment was, because that may depend on a rejected entry. Each refresh books the difference from what it has booked, so entries that still become final count once, and unbalanced books repair themselves. Unclosed payments are those without a booked close.

**Cost.** Two tables. One case leaves a debt forgiven that a final deposit would have repaid: the debt [may be a thief's](#after-a-theft-no-late-deposit-repaid-an-advance). Only final repayments of a thief's advances are returned, so a late one could exceed the driver limit.

**Tests.** `late_close_of_an_advance_lowers_the_forgiven_debt` and `accepted_advance_that_becomes_final_is_forgiven_once`; `late_histories.rs` compares random histories with the same ones made final in time, and rejects entries at random.

### After a theft, no late deposit repaid an advance

**Who found it.** A review of the code, by a model.

**How it showed.** A member who had once borrowed under a revoked key repaid an own advance just before a retirement. The advance was forgiven although the late sale after the deposit was accepted.

**Cause.** Late repayments were ignored for the whole account, to protect the limit on a thief's advances.

**Fix.** They are ignored only at a charger that has such an advance, or whose final log lacks the valid key.

**Cost.** At such a charger a late deposit repays [only the member's share](#a-block-undid-the-repayment-of-a-late-deposit).

**Tests.** `late_deposit_repays_an_own_advance_after_a_theft`.

### After a replaced phone, a late deposit repays no late advance (open)

**Superseded** by [a member's position](../decisions/office/member-position.md), which fixes this.

**Who found it.** A review of the code, by a model.

**How it showed.** A member who had borrowed under a revoked key took an own advance of 30 kWh, and repaid it by a deposit. A retirement overtook both. The accepted advance was forgiven, so the cooperative bore it.

**Cause.** If the charger's final log lacks the valid key, the debt may be a thief's. `sum_late_debt_wh` then [limits late repayments](#a-block-undid-the-repayment-of-a-late-deposit) to the final debt, which excludes the late advance.

**Fix.** None: the bug is open. Not tried: add each accepted late advance that the valid key has authorized to the repayable amount.

**Tests.** `late_deposit_repays_an_own_late_advance_after_a_replaced_phone` in the office service's `forgiveness.rs`, which is expected to fail.

### A late deposit repaid no advance without a late sale

**Who found it.** The fix for [late repayments](#a-late-close-of-an-advance-became-the-drivers-own-credit), as its limit.

**How it showed.** A member repaid an advance just before its charger was retired. The top-up was replaced in full, and the advance forgiven.

**Cause.** Late repayments counted only in a log with an accepted sale, because a retired charger's key may be stolen.

**Fix.** They always count. A stolen key gains nothing by one: it can only repay a final or accepted debt, from a grant that the office has signed or a final transfer.

**Cost.** If the credit has been replaced already, the member owes the advance as surplus credit, without a decision of the treasurer.

**Tests.** `late_deposit_without_a_sale_repays_an_advance` and `late_deposit_leaves_the_member_as_much_as_a_final_one`.

### A block undid the repayment of a late deposit

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A late deposit repaid an advance of 8.00. The block before the closure forgave it again, and the refund was 40.00 for 32.00.

**Cause.** Any revoked key made the debt a possible thief's, which no late deposit repaid.

**Fix.** There, late deposits repay the final debt less all that decisions forgive the driver.

**Cost.** At such a charger they repay no advance that is itself late. The cooperative bears it.

**Tests.** `block_undoes_only_the_forgiven_part_of_a_late_repayment` and `late_deposit_repays_the_members_share_of_a_thiefs_advance`.

## Credit in doubt counted twice

### Credit in doubt was given back and refunded again

**Found by** an independent test of the console, by a model.

**Symptom.** A member used 50 of 50 kWh, and was refunded 7.90.

**Cause.** A make-good was a gift with no link to the credit in doubt, which stayed refundable.

**Fix.** A make-good is first set against the member's credit in doubt. The refund is what would be left of the member's
payments without the doubt and its compensation. Marking the lots instead would have refunded today's price, and missed
compensations of earlier releases. The migration finds those that the console gave.

**Test.** `compensated_credit_in_doubt_is_refunded_only_if_the_compensation_is_unspent`.

**Cost.** One table. A gift to a member with credit in doubt compensates that first; the command says so.

### Compensated credit in doubt was replaced, or offered again

**Found by** an independent test of lying chargers and of the console, by a model.

**Symptom.** The doubt ended when another validator's statement arrived, and the credit was replaced too. When the doubt
shrank, the console offered the rest again.

**Cause.** Replacements knew nothing of make-goods, and the console recognized one by the amount in its reference.

**Fix.** Compensations are stored per driver and charger. That much credit stays in doubt, and the console offers only the
remainder.

**Test.** `compensated_credit_is_not_replaced_when_the_doubt_ends`.

**Cost.** `stranded` has another column.

### A late sale was paid from credit that a make-good had returned

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** 99 kWh in doubt were made good, and a late sale of 50 kWh was then accepted. The member had 150 kWh for a top-up of 100, and no debt.

**Cause.** Only replaced credit counted towards the surplus.

**Fix.** Compensated credit stays in doubt. What accepted sales take of it is [surplus credit](restore.md#a-replacement-that-two-copies-of-the-office-signed-doubled-the-credit), even if they become final later.

**Cost.** None.

**Tests.** `member_owes_what_a_late_sale_spends_of_compensated_credit`.
