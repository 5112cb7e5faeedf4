# Journal

One file per design decision: the problem, every option with its numbers, and what failed. Figures are those of their time; the [manual](../README.md#documentation) has the current ones.

## Agreement

- [Federated voting per log, not SCP slots](agreement-per-log.md)
- [One exchange, whoever lies](echo-rule.md)
- [One exchange: fast quorums, not certificates](one-exchange.md)
- [Model checking the voting rules](model-checking.md)
- [What finality waits for](finality-before-citations.md)
- [The cost of the tally](tally-cost.md)
- [Wide quorum sets: ignore them until they are needed](wide-quorum-sets.md)
- [How fast an accusation spreads](accusations.md)
- [Bounding a flood without a clock](write-budget.md)
- [One party's fault must stay its own](isolation.md)

## Validators

- [Planning validators per valley](regional-plan.md)
- [Which quorum sets are the default](quorum-set-search.md)
- [How `slices check` and `limit` compute their answers](quorum-set-analysis.md)
- [Changing validators without visiting a charger](changing-validators.md)
- [Closing a plan](closing-plans.md)
- [A first plan for a cooperative that is not installed yet](first-plans.md)
- [Plans without a treasurer](automatic-plans.md)
- [Alarms come from the age of entries at the office](alarms.md)

## Gossip and bytes

- [What a phone carries](carry-policy.md)
- [Gossip for regional quorums](regional-gossip.md)
- [Sending each valley's statements with its entries](valley-bundles.md)
- [The order of a download](download-order.md)
- [What a quiet charger gets first](quiet-chargers.md)
- [Catching up on a year in bounded memory](catch-up.md)
- [The office relays for online phones](online-phones.md)
- [Bytes per session](log-encoding.md)
- [Fewer bytes per session, record, head and statement](fewer-bytes.md)
- [Entropy coding of entries, top-ups and statements](entropy-coding.md)
- [Office records in runs](record-runs.md)
- [A format that can grow](format-growth.md)
- [Changing the ledger key](ledger-key.md)

## Credit

- [Escrow at named chargers](escrow.md)
- [Where a wallet places its credit](credit-placement.md)
- [Telling a wallet the state of its account](account-reports.md)
- [Orders whose result the wallet never gets](repeated-orders.md)
- [The rescue allowance](rescue-allowance.md)
- [Sizing rescue allowances](allowance-plan.md)
- [Letting the office settle advances](settling-advances.md)
- [One definition of a balance, a debt and a cost](one-balance.md)

## The charger

- [One state machine for the charger](charger-state-machine.md)
- [The charger process](charger-process.md)
- [Installing a charger exactly once](installation.md)
- [The node as five parts](node-structure.md)
- [Identifiers, names and the parts of the replica](layout.md)
- [Journal, snapshot, archive and guard](storage.md)
- [Bounding a charger's memory](bounded-state.md)
- [Making a contact cheap](contact-cost.md)
- [Carrying releases by phone](release-transport.md)
- [Installing a release: the old build supervises the new one](release-installation.md)
- [A charger's CPU time and memory in release 0.3.0](charger-cpu-and-memory.md)
- [Holding a station to a prepaid amount](station-control.md)
- [Billing from a meter that cannot be trusted](metering.md)

## The office

- [Where the office keeps its books](office-books.md)
- [Books in money](office-money.md)
- [Which price applies, and which host is paid](prices-and-hosts.md)
- [Reading bank files and CSV without silent errors](bank-formats.md)
- [One identity for a bank movement](bank-transaction-identity.md)
- [Confirmations and projections](confirmations.md)
- [A console to work in](console.md)
- [Starting the office with a year of ledger](office-start.md)
- [Serving 40,000 open apps](open-apps.md)
- [The mirror and the key in backups](office-mirror.md)
- [The types of the office and the treasury](office-structure.md)
- [Record identity after a restore](record-epochs.md)
- [Charger indexes, names and keys across copies of the office](charger-indexes.md)
- [Decisions that a restore loses](lost-decisions.md)

## The app

- [The driver's app](app.md)
- [The app's link on a real network](app-link.md)
- [What the app says about sessions and credit](app-promises.md)
- [Changing the account on a phone](phone-recovery.md)

## Testing

- [Adversaries](adversaries.md)
- [A swarm of rare events](rare-event-swarm.md)
- [Fuzzing](fuzzing.md)
- [Can the tests fail?](safeguard-removal.md)
- [Checking the promises from outside](independent-check.md)
- [Checking promise 6 per log](per-log-check.md)
- [A receipt behind a gap](cut-receipts.md)
- [When the ledger stops growing](quiescence.md)
- [Comparing wallets with the office](wallet-comparison.md)
- [The baseline](baseline.md)
- [The cost of the simulator](simulator-cost.md)
- [Sharing between simulated nodes](simulator-sharing.md)
- [Replaying on many hosts](cluster.md)
- [Coordinating a thousand hosts](many-hosts.md)
- [Cluster runs of release 0.1.0 and its predecessors](cluster-runs-0.1.0.md)
- [What broke at full size](scale.md)
- [The large runs of release 0.3.0](release-runs.md)

## Bugs

One file each: who found it, its cause, the fix and its cost.

- [Abandoned logins hashed 64 passwords at once](abandoned-logins.md)
- [An acknowledged stop was lost in a restart](acknowledged-stop-was-lost.md)
- [A delivered sale lost its authorization](authorizations-of-pending-receipts.md)
- [A backup that was copied back in place started](backup-copied-in-place.md)
- [A bare total failed the bank's balance](bank-bare-totals.md)
- [A corrected member of a doubtful row was ignored](bank-corrected-doubtful-rows.md)
- [The desk could take money out of the books](bank-desk-role.md)
- [Two equal payments in two notifications](bank-equal-payments-in-two-files.md)
- [A list that 0.3.0 had imported was refused](bank-list-dated-in-utc.md)
- [Pending, debit and foreign rows were credited](bank-marked-rows.md)
- [A moved payment was credited again](bank-moved-payments.md)
- [A return was refused if a number followed its ID](bank-number-after-transfer-id.md)
- [The true duplicate was not among the candidates](bank-omitted-candidates.md)
- [Statements in pages were not checked](bank-paginated-statements.md)
- [A payment by hand after a rejection](bank-payment-by-hand.md)
- [Payments had the price or the date of another day](bank-payment-dates.md)
- [A repeated `bank confirm` executed a rejected transfer](bank-repeated-confirmation.md)
- [Payments skipped as sums, and footers refused](bank-rows-without-dates.md)
- [Payments with several references](bank-several-references.md)
- [A split batch was credited again](bank-split-batches.md)
- [Standing orders in payment lists](bank-standing-orders.md)
- [A row marked "To be paid" was credited](bank-status-phrases.md)
- [One reason code decided a whole pain.002](bank-status-reports.md)
- [A truncated export credited a part of an amount](bank-truncated-exports.md)
- [A two-digit year under `%Y`](bank-two-digit-years.md)
- [One negative amount hid unsigned debits](bank-unsigned-debits.md)
- [A returned transfer went to another host](bank-wrapped-transfer-ids.md)
- [Existing tests that the fixes have changed](changed-tests.md)
- [A charger without a position blocked `export-cdrs` for good](charger-without-position.md)
- [A member who left was refunded their own repaid advances](closure-refunds-repaid-advances.md)
- [Credit in doubt was given back and refunded again](compensation-refunded-again.md)
- [Compensated credit in doubt was replaced, or offered again](compensation-replaced-again.md)
- [`confirm-move` accepted a RAM disk](confirm-move-ram-disk.md)
- [Held connections ended the office, and locked stations out](connection-floods.md)
- [An allowance plan was invisible](console-allowance-plan.md)
- [A charger that "cannot retire" was retired](console-cannot-retire.md)
- [The preview for a lost phone promised a revocation](console-lost-phone-preview.md)
- [Transactions were missing on a member's page, and not filtered](console-transactions.md)
- [A cut-off office reported all other validators as silent](cut-off-office-blames-validators.md)
- [A damaged `stations` register stopped a charger](damaged-stations-register.md)
- [A stopped mirror with a flipped bit was restored](damaged-stopped-mirror.md)
- [A delayed payment was taken after the wallet had checked it](delayed-payment-followed-its-check.md)
- [A disabled account's sessions came back](disabled-account-sessions.md)
- [A dispute at a convicted charger was credited twice](dispute-close-after-conviction.md)
- [A leaver lost a dispute that they had won](dispute-lost-by-leaver.md)
- [A dispute moved to another member's session](dispute-other-branch.md)
- [A dispute paid cash for a gift or a reversed payment](dispute-refunded-gift.md)
- [An empty connection hid the alarm `no_updates`](empty-contacts.md)
- [Two equal purchases shared one receipt](equal-purchases-shared-a-receipt.md)
- [A failed command took effect without saying so](failed-commands.md)
- [A restart trusted the page cache after a failed fsync](failed-fsync.md)
- [A carried release could leave a secure store that the package cannot open](fallback-to-the-package.md)
- [A falling surplus revalued the member's own credit](falling-surplus.md)
- [The daily fitting raised a cap far above the signed total](fitting-restores-old-allowance-cap.md)
- [A forgiven advance kept the member from its charger for good](forgiven-debt-locks-member-out.md)
- [A forgiven advance was collected later](forgiven-debt-returns.md)
- [A rolled-back office issued one founding key twice](founding-key-after-rollback.md)
- [A public founding record put the office on hold for good](founding-records.md)
- [Evicted WebRTC peers kept their sockets](gateway-eviction.md)
- [Damage unblocked a phone](guarded-revocations.md)
- [A period without traffic made healthy validators silent](holiday-drops-validators.md)
- [The first price counted a former host's sessions twice](host-change-before-first-price.md)
- [A session just before a host change was paid to the new host](host-change-minute.md)
- [A corrected host was debited for its predecessor's session](host-correction-late-close.md)
- [`takes_earnings` was ignored on a second import](host-correction-second-import.md)
- [A former host's account could not be corrected](host-former-account.md)
- [A late host with a VAT number unbalanced the books](host-late-vat.md)
- [A charger with a slow clock earned for its former host](host-slow-clock.md)
- [A host's VAT number could not be removed](host-vat-number-removal.md)
- [A phone's wrong clock moved sales to another host](host-visitor-clock.md)
- [Idle days made a feasible plan late](idle-days-made-plans-late.md)
- [Two restores gave two chargers one index](index-reservations.md)
- [An interrupted plug-in paid twice](interrupted-plug-in-paid-twice.md)
- [An interrupted `phone init` could not be repeated](interrupted-wallet-creation.md)
- [A key change silenced a retired validator that a log needed](key-change-silences-needed-validator.md)
- [A lagging charger made the wallet count a transfer twice](lagging-report-counted-transfer-twice.md)
- [An orderly retirement billed the last session in full](last-session-before-retirement.md)
- [A late sale was booked without the close before it](late-sale-after-close.md)
- [A late sale was paid from credit that a make-good had returned](late-sale-of-compensated-credit.md)
- [A retirement lost the sales that arrived after it](late-sales.md)
- [Credit that an abandoned request moved left the balance](late-transfer-left-the-balance.md)
- [A restore from the mirror forgot convictions, keys and issued identities](ledger-facts-in-the-mirror.md)
- [Waiting times that never ended](ledger-time.md)
- [A session just after midnight had the old rates](ledger-whole-minutes.md)
- [One linked credit explained a whole lost payment file](linked-collective-debit.md)
- [A member erased their own debts with "Lock out other phones"](lock-out-erases-own-debts.md)
- [A lost refund was paid twice](lost-refund.md)
- [A lost relay cache showed good credit as stranded](lost-relay-cache-stranded-credit.md)
- [A lost return of a payment kept the office on hold](lost-return.md)
- [A lost stop of two sessions was repeated for one](lost-stop-repeated-for-one-session.md)
- [A make-good with a void reference recorded nothing](make-good-void-reference.md)
- [`validators publish --slices` signed a blocked set](manual-plan-names-unusable-validators.md)
- [A report migrated the treasury under an old server](migration-under-a-server.md)
- [An abandoned mirror replaced a newer treasury](mirror-history.md)
- [A copy of the office changed the books of the original](mirror-owner.md)
- [Stopping a mirror broke it, or left it looking current](mirror-stop-mark.md)
- [A mirror that was moved went stale](moved-mirror.md)
- [A new valley started under a destroyed set](new-log-under-destroyed-validators.md)
- [The manual's upgrade command removed the office's package](office-package-upgrade.md)
- [Old records and idle logs never reached a charger](old-data.md)
- [A restored or upgraded office planned with dead chargers](old-signatures-revive-dead-chargers.md)
- [Credit that had not arrived was "Ready to use"](overdue-credit-shown-as-ready.md)
- [A poll that overlapped a purchase made its retry pay twice](overlapping-poll-paid-twice.md)
- [A bank payment was never delivered](payment-was-never-delivered.md)
- [Rejecting a reused reference reopened earlier payouts](payout-reused-reference.md)
- [A plan was funded by credit that a debt had used up](plan-funded-despite-debt.md)
- [An automatic plan named chargers that could not read the ledger](plan-names-outdated-chargers.md)
- [A replaced first price still valued payments](price-replaced-first.md)
- [The profile cut the power early if the transaction began at plug-in](profile-origin.md)
- [A charger held entries that it never finalized](public-records.md)
- [Queued OCPP 2.0.1 events ended their own session](queued-events.md)
- [A valley without new entries hid dead validators](quiet-valley-hides-dead-validators.md)
- [A phone had the receipt, but could not deliver its entry](receipted-entries.md)
- [A refund went to a third party's account](refund-payer-of-spent-credit.md)
- [A refund ignored a pending session](refund-pending-session.md)
- [A refusal advised a top-up for credit that the phone was delivering](refusal-advised-needless-top-up.md)
- [A reinstalled charger could not open its data](reinstallation-owner.md)
- [A recall for a repaid debt took later credit](repaid-debt-is-recalled-again.md)
- [A repair deleted intact sales](repairs-keep-own-entries.md)
- [A repeated desk top-up was credited twice, or at another price](repeated-desk-top-ups.md)
- [Replaced credit went to a charger that was not installed](replacement-destination.md)
- [A restart ended the pause of automatic plans](restart-ends-pause-of-plans.md)
- [A wrong clock at a restore credited payments twice, or held them for a year](restore-clock.md)
- [After a restore, a top-up repaid a forgiven advance](restore-collects-forgiven-debt.md)
- [A restore showed pending receipts as final](restore-marked-receipts-final.md)
- [A restore dropped newer files and kept damaged ones](restored-files.md)
- [A restored phone that visited one charger got no receipts back](restored-phone-got-no-receipts.md)
- [A restored office signed a retirement that was waiting for sales](retirement-after-restore.md)
- [A retirement overtook a sale behind a closure of 96 days](retirement-behind-closure.md)
- [Retirements removed validators that a log still needed](retirement-removes-needed-validator.md)
- [A returned grant changed closed statements](returned-grant-in-closed-period.md)
- [Revocations were lost around a restore](revocations-after-a-restore.md)
- [A late close kept the price of the whole payment](session-late-close-price.md)
- [The slack counted validators that were no reserve](slack-counts-unusable-validators.md)
- [A stale mirror paid a host twice](stale-mirror.md)
- [An old payment started another driver's car](stale-remote-start.md)
- [The write-off for an undelivered session made the member's own advance free](stale-write-off-covers-own-advance.md)
- [`finality_stalled` named healthy validators under a closed plan](stall-alarm-names-wrong-plan.md)
- [A start on a full disk deadlocked](start-on-full-disk.md)
- [Statements listed a session's energy twice](statement-energy-across-close.md)
- [A replacement that two copies of the office signed doubled the credit](surplus-credit.md)
- [A top-up repaid all of a thief's advances](top-up-repays-thiefs-advances.md)
- [A torn pointer ended a charger](torn-pointer.md)
- [Commits behind a hole in the treasury's log](treasury-log-after-failed-fsync.md)
- [A trial lengthened the watchdog's timeout to 15 minutes](trial-watchdog-timeout.md)
- [A recall at a retired charger inflated the wallet's reserve](unfinal-recall-inflated-the-reserve.md)
- [A sample without a transaction billed the previous driver](unnamed-samples.md)
- [Files that a command reported and did not sync](unsynced-output-files.md)
- [An upgrade cut a long grace period to 30 days](upgraded-grace-period.md)
