# Bugs: the wallet

## Stale or incomplete reports of chargers

### A convicted charger's report undid its conviction in the wallet

**Who found it.** A model that repeated the fault run of [account reports](../decisions/credit/account-reports.md).

**How it showed.** Of 1,314 wallets, one was 6.4 kWh too high: it counted a transfer from a convicted charger that the office had replaced.
Another was 974 Wh too low, because its last report preceded the close of its last session, and it then met only chargers without its account. The earlier 3.8 kWh did not show again.

**Cause.** The phone cannot verify a conviction for an invalid entry, and its last report came from that charger. A charger's own row replaces the shown one.

**Fix.** A log also counts as stopped if its confirmed row says so.

**Cost.** A false conviction by two colluding chargers is shown until two honest ones or the office correct it.

**Tests.** `charger_cannot_deny_its_conviction_that_two_others_have_reported`.

### A wallet missed credit that another phone had moved

**Found by** random histories of two phones with one key.

**Symptom.** 700 Wh were shown for 900, until the office next answered.

**Cause.** A wallet searched all logs only after a nonce that was not its own. Its own later order at that source hid the other phone's.

**Fix.** It also searches while any shown nonce is unconfirmed. The charger that confirms the nonce holds both transfers, and lists the destination.

**Test.** `wallet_finds_the_account_of_an_order_that_precedes_its_own`.

**Cost.** A search of all logs at one or a few contacts after each transfer. Not measured.

### A lagging charger made the wallet count a transfer twice

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** The balance was 150 kWh instead of 90.

**Cause.** The lagging report replaced the source's row but not the destination's, which had taken the transfer in.

**Fix.** If a report predates one of the wallet's transfers and is outdated at one of its ends, both rows stay.

**Cost.** None.

**Tests.** `lagging_charger_does_not_make_a_transfer_count_twice`.

### Credit that an abandoned request moved left the balance

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** The wallet showed 70 kWh of 100 for weeks.

**Cause.** It forgot the overdue request, and so never asked for the destination's row.

**Fix.** It asks for both ends of an abandoned request until the source's nonce is confirmed to have passed it.

**Cost.** A few bytes per route in the wallet, and up to two rows per report.

**Tests.** `abandoned_request_that_is_executed_late_stays_in_the_balance`.

### A lost relay cache showed good credit as stranded

**Who found it.** Independent tests of the wallet and of long histories, by models.

**How it showed.** After a device restore without `relay`, 80 kWh at a charger that had joined later was "out of
service".

**Cause.** Later enrolments were stored only in the relay register, and an unknown charger counts as stopped.

**Fix.** The public records have a second copy, `public-records`, which is written when they change.

**Cost.** One more file on the phone.

**Tests.** `phone_knows_a_late_charger_without_its_relay_cache`.

### A recall at a retired charger inflated the wallet's reserve

**Who found it.** An independent test of long histories, by a model.

**How it showed.** The wallet showed 109 kWh for 79, for good.

**Cause.** A stopped log's row counted a recall that never became final, while the office replaced that credit.

**Fix.** The row of a stopped log returns such recalls to its escrow. Deriving this in the wallet from the replaced
amount was rejected: it cannot tell a recall from a payment that is not final.

**Cost.** A report reads a stopped log's entries that are not final, if the driver has a recall there.

**Tests.** `recall_that_a_retired_log_never_finalizes_is_no_reserve`.

### The wallet was too high after a cut purchase, and after 60 idle days

**Found by** an independent test of the whole system under load, by a model.

**Symptom.** 150 kWh were shown for 130, and 200 for 180. Two later tests saw the first fault too: 100 kWh for 60, and 278 Wh too much after a cut payment of 2,524 Wh from 2,246 known ones.

**Cause.** A payment beyond the known escrow was ignored, although it had spent a transfer that was still shown in transit. A payment was also forgotten after 60 days,
and the row of a lagging charger then restored its credit.

**Fix.** The balance deducts such a payment from the incoming transfers. An old payment counts until it is confirmed, its issuer omits it or is stopped, or 128 later ones wait.

**Test.** `cut_purchase_from_a_transfer_that_has_just_arrived_lowers_the_balance` and `old_payment_counts_until_a_report_includes_it`.

**Cost.** Up to 128 more payments in the wallet. If a cut purchase spent an unknown grant instead, the balance is too low until the next report.

## The office's answers

### The office's answer omitted a cancelled replacement

**Who found it.** An independent test of the clients, by a model.

**How it showed.** After `retire --cancel`, a wallet showed 100 kWh as stranded, and a top-up went to the abandoned successor.

**Cause.** An answer had the records of successors only for retiring chargers. After the cancellation the charger was none, so only gossip brought the withdrawal.

**Fix.** Every answer has the withdrawals of successors.

**Cost.** About 80 bytes in each answer per cancelled replacement. The wallet's usual chargers and plans stay at the successor until the driver changes them.

**Tests.** `answer_withdraws_a_replacement_that_an_earlier_one_has_named` in the harness's `office_answers.rs`.

### An earlier answer made the wallet forget a retirement

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** After a top-up's answer was applied again, 40 kWh went to a destroyed charger.

**Cause.** Answers are ordered by the office's last record, and starting or cancelling a retirement signs none.

**Fix.** The signed answer has the treasury's commit count at which the office read the notices, and that orders answers with the same last record. If both are equal, an answer that repeats a grant which the wallet has changes no unavailable charger.

Merging the two lists, or ignoring an answer that was applied before, would block a charger after a cancelled retirement.

**Cost.** A few bytes in each answer and wallet. The count alone [failed after a restore](#after-a-restore-a-wallet-ignored-a-retirement).

**Tests.** `replayed_answer_to_a_top_up_does_not_cancel_a_retirement`. `replayed_answer_without_a_grant_does_not_cancel_a_retirement`. `newest_answer_names_the_retiring_chargers_in_any_order_of_arrival` in the office service.

### After a restore, a wallet ignored a retirement

**Who found it.** An independent test of [the fix that caused it](#an-earlier-answer-made-the-wallet-forget-a-retirement), by a model.

**How it showed.** After a restore and `retire --destroyed`, a wallet with a fresh answer ordered 38 kWh to the destroyed charger.

**Cause.** Answers with the same last record were ordered by the treasury's commit count, which a restore lowers.

**Fix.** The revision also counts restores, and the answer has the time of the last change. A wallet takes an answer for older only if neither is ahead.
The time covers a rollback that the office does not notice, and a second restore of one backup.

**Cost.** About 10 bytes in each answer and wallet. If one is ahead and the other behind, the later arrival counts, unless it repeats a grant.
If such a rollback also sets the clock back, the wallet keeps its list until either has caught up or the office signs a record.

**Tests.** `answer_after_a_restore_or_a_rollback_names_the_retiring_chargers` in the office service.

### A wallet accepted an altered answer

**Found by** an independent test of the wallet, by a model.

**Symptom.** A total in the answer file was changed from 100 to 900 kWh. The wallet showed 880 kWh for 90, for good.

**Cause.** Only the records in an answer were signed, and the wallet keeps the greatest total that it has read.

**Fix.** The office signs every field. The signature is in a second frame, so earlier wallets still read the file. The first signed answer replaces the totals that an earlier
release took. An unsigned answer gives only its records, where to deliver them, and a driver number that a signed answer can correct. After a signed one it is refused.

**What failed.** The first version refused every unsigned answer. A reproduction with an office of 0.2.0 and a new phone could then no longer top up.

**Test.** `office_answers.rs` in the harness.

**Cost.** One signature per answer. With an earlier office, a top-up is shown only after a plug-in at one of its chargers.

### The office's answers never cleared a failed request

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The destination was retired before the source got the request. After 20 days of answers the wallet showed 80 of 110 kWh, and the rest as stranded.

**Cause.** Only a charger's report abandoned a request.

**Fix.** The office's newest answer abandons the open requests for a stopped destination, which a source declines. Delay alone does not count: the office may lag, and the wallet would show credit as ready that has left.

**Cost.** If the source has executed the request and the office has not heard of that, the credit is shown at the source until a later answer or report.

**Tests.** `answer_ends_a_request_whose_destination_is_retired`.

## Nonces after a lock-out

### After a lock-out, a planned stop got no credit

**Who found it.** An independent test of the clients, by a model.

**How it showed.** A stop had been funded from one source. After *Lock out other phones* and a charge there, the credit for an equal second stop stayed on its way for 6 days.

**Cause.** A new key resets the account's nonce. The wallet therefore took its last executed order for an abandoned one, and reused the nonce. The source [declined the order as executed](credit.md#a-transfer-moved-twice-across-a-change-of-key).

**Fix.** The wallet stores which sources have executed its last order, and gives their next one a new nonce. The [source reports an execution](#a-lock-out-before-the-report-of-a-transfer-left-the-next-stop-without-credit) that the wallet has missed.

**Cost.** A few bytes per source in the wallet.

**Tests.** `request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_executed_order` in the harness's `trips.rs`.

### After a lock-out, a request reuses the nonce of an executed, overdue one

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A source executed a request, and no charger reported it. The driver cancelled the stop, visited another charger once the request was overdue, locked out other phones, and charged at the source. The credit for the next equal stop was still on its way after 10 days.

**Cause.** The new key resets the nonce in the source's row, and the wallet [repeats only open orders](#a-lock-out-before-the-report-of-a-transfer-left-the-next-stop-without-credit). So `must_reuse_nonce` reuses the abandoned nonce. The source finds the old execution and writes nothing.

**Fix.** After a change of key, each source's next request takes a new nonce unless an open order repeats it. If the source had executed an abandoned request unreported, a retry then moves that credit twice. Keeping the nonce in the ledger across keys was rejected: a thief could use up all nonces, and a bound on them needs a new operation.

**Tests.** `request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_executed_overdue_order` in the harness's `trips.rs`.

### A lock-out before the report of a transfer left the next stop without credit

**Who found it.** An independent test of [an earlier fix](#after-a-lock-out-a-planned-stop-got-no-credit), by a model.

**How it showed.** A source executed a request. The driver locked out other phones, and charged there. The credit for an equal second stop stayed on its way.

**Cause.** The source declined the repeated order, and the new key reset the nonce in its row. The wallet took the order for abandoned, and reused its nonce.

**Fix.** The source answers the repeated order with the result of its execution, and writes nothing.
A new nonce after any refusal was rejected: a source also declines an order whose request it may execute later.

**Cost.** None. The wallet repeats only open orders, not one that it has abandoned as overdue before the change of key.

**Tests.** `request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_unreported_order` in the harness's `trips.rs`.

## Debts and pending credit

### A plan was funded by credit that a debt had used up

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** A funded stop was refused with `CreditExhausted`.

**Cause.** The allocation ignored negative positions.

**Fix.** With debts, the stops together get at most the balance.

**Cost.** None.

**Tests.** `credit_that_a_debt_has_used_up_funds_no_stop`.

### A refusal advised a top-up for credit that the phone was delivering

**Who found it.** Independent tests of the app and of the wallet, by models.

**How it showed.** "200 kWh ready here" was followed by "You have no credit at this charger" and "Add credit". A second
try worked. A bank payment that the office had delivered did the same.

**Cause.** The sale precedes the gossip. The transfer or grant was known elsewhere, so the wallet did not count it as in
transit, and chose `NoEscrow`.

**Fix.** A transfer that its destination does not report as final is in transit. The refusal is `CreditInTransit` if the
wallet still has credit here after the report, and advises a second try.

**Cost.** The first try is still refused.

**Tests.** `final_transfer_that_its_destination_lacks_is_in_transit`, `grant_that_its_charger_lacks_is_in_transit`; in
the browser, "credit that this phone brings to its destination".

## Receipts and their status

### Two equal purchases shared one receipt

**Who found it.** Independent tests of the clients and of the core, by models.

**How it showed.** A wallet and its restored copy bought 20 kWh at two connectors at once. Both got the same receipt,
and one connector never started.

**Cause.** Both payments had the same channel position, so the charger took the second for a repetition.

**Fix.** A payment voids the driver's other open offers, whose payments are refused with `InvalidPayment`.

**Cost.** None.

**Tests.** `equal_purchases_of_two_phones_do_not_share_a_receipt`.

### A restore showed pending receipts as final

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** After the loss of `wallet` and a restore into the same directory, a receipt that no validator had
seen was final.

**Cause.** A stored receipt that the wallet does not watch counts as final, and the file had outlived the watch list.

**Fix.** A wallet that takes on a driver watches all of that driver's stored receipts.

**Cost.** Old receipts are pending until chargers have answered for them.

**Tests.** `receipts_that_outlive_their_wallet_stay_pending`.

## Wallet files

### A forked child unlocked its parent's wallet

**Who found it.** An independent test of the clients, by a model.

**How it showed.** After a forked Python process released its copy of a `Wallet`, a second process could write the directory beside the parent.

**Cause.** A dropped disk unlocks its directory explicitly, and a forked child shares that lock.

**Fix.** Only the process that has opened the directory unlocks it.

**Cost.** None.

**Tests.** `forked_copy_does_not_unlock_the_directory` in `crates/core/storage/src/file_disk.rs`.

### An interrupted `phone init` could not be repeated

**Found by** an independent test of power cuts, by a model.

**Symptom.** A repeated `phone init` or `phone restore` failed with "is not empty". The bindings' `restore` could leave a wallet with a random key.

**Cause.** The wallet was saved first with a fresh key, then as configured, and the roster file last.

**Fix.** The wallet is built in memory, and saved once, after the roster file. A directory that has only the files before that write is accepted.

**Test.** `test_interrupted_wallet_creation_can_be_repeated` in `tests/power`.

**Cost.** None.
