# Journal

One file per design decision: the problem, every option with its numbers, and what failed. Figures are those of their time; the [manual](../README.md#documentation) has the current ones.

## Agreement

- [Federated voting per log, not SCP slots](decisions/agreement/agreement-per-log.md)
- [One exchange, whoever lies](decisions/agreement/echo-rule.md)
- [One exchange: fast quorums, not certificates](decisions/agreement/one-exchange.md)
- [Model checking the voting rules](decisions/agreement/model-checking.md)
- [What finality waits for](decisions/agreement/finality-before-citations.md)
- [The cost of the tally](decisions/agreement/tally-cost.md)
- [Wide quorum sets: ignore them until they are needed](decisions/agreement/wide-quorum-sets.md)
- [How fast an accusation spreads](decisions/agreement/accusations.md)
- [Bounding a flood without a clock](decisions/agreement/write-budget.md)
- [One party's fault must stay its own](decisions/agreement/isolation.md)
- [Certificates: the rules, and their model](decisions/agreement/certificates.md)
- [Transfers from a certified valley](decisions/agreement/certified-transfers.md)
- [Successor logs](decisions/agreement/successor-logs.md)

## Validators

- [Planning validators per valley](decisions/validators/regional-plan.md)
- [Which quorum sets are the default](decisions/validators/quorum-set-search.md)
- [How `slices check` and `limit` compute their answers](decisions/validators/quorum-set-analysis.md)
- [Changing validators without visiting a charger](decisions/validators/changing-validators.md)
- [Closing a plan](decisions/validators/closing-plans.md)
- [A first plan for a cooperative that is not installed yet](decisions/validators/first-plans.md)
- [Plans without a treasurer](decisions/validators/automatic-plans.md)
- [Alarms come from the age of entries at the office](decisions/validators/alarms.md)
- [Sets that stay on one side of a road](decisions/validators/closed-roads.md)
- [The planner counts on online phones](decisions/validators/planner-with-online-contacts.md)
- [One status per validator, and timeouts that follow the traffic](decisions/validators/validator-status.md)

## Gossip and bytes

- [What a phone carries](decisions/gossip/carry-policy.md)
- [Gossip for regional quorums](decisions/gossip/regional-gossip.md)
- [Sending each valley's statements with its entries](decisions/gossip/valley-bundles.md)
- [The order of a download](decisions/gossip/download-order.md)
- [What a quiet charger gets first](decisions/gossip/quiet-chargers.md)
- [Certificates for chargers that lag](decisions/gossip/lagging-chargers.md)
- [Catching up on a year in bounded memory](decisions/gossip/catch-up.md)
- [The office relays for online phones](decisions/gossip/online-phones.md)
- [Bytes per session](decisions/gossip/log-encoding.md)
- [Fewer bytes per session, record, head and statement](decisions/gossip/fewer-bytes.md)
- [Entropy coding of entries, top-ups and statements](decisions/gossip/entropy-coding.md)
- [Office records in runs](decisions/gossip/record-runs.md)
- [A format that can grow](decisions/gossip/format-growth.md)
- [Changing the ledger key](decisions/gossip/ledger-key.md)
- [Values and payees in office records](decisions/gossip/record-values.md)
- [Digests of valleys](decisions/gossip/valley-digests.md)
- [Distant valleys](decisions/gossip/distant-valleys.md)

## Credit

- [Escrow at named chargers](decisions/credit/escrow.md)
- [Where a wallet places its credit](decisions/credit/credit-placement.md)
- [Telling a wallet the state of its account](decisions/credit/account-reports.md)
- [Orders whose result the wallet never gets](decisions/credit/repeated-orders.md)
- [The rescue allowance](decisions/credit/rescue-allowance.md)
- [Sizing rescue allowances](decisions/credit/allowance-plan.md)
- [Letting the office settle advances](decisions/credit/settling-advances.md)
- [One definition of a balance, a debt and a cost](decisions/credit/one-balance.md)
- [Credit moves only when and where the driver expects it](decisions/credit/credit-moves-as-expected.md)
- [Credit for a driver who goes online](decisions/credit/online-credit.md)
- [Unavailable chargers](decisions/credit/outages.md)
- [Tariffs](decisions/credit/tariffs.md)
- [Vouchers](decisions/credit/vouchers.md)

## The charger

- [One state machine for the charger](decisions/charger/charger-state-machine.md)
- [The charger process](decisions/charger/charger-process.md)
- [Installing a charger exactly once](decisions/charger/installation.md)
- [The node as five parts](decisions/charger/node-structure.md)
- [Identifiers, names and the parts of the replica](decisions/charger/layout.md)
- [Journal, snapshot, archive and guard](decisions/charger/storage.md)
- [Bounding a charger's memory](decisions/charger/bounded-state.md)
- [Making a contact cheap](decisions/charger/contact-cost.md)
- [Carrying releases by phone](decisions/charger/release-transport.md)
- [Installing a release: the old build supervises the new one](decisions/charger/release-installation.md)
- [A charger's CPU time and memory in release 0.3.0](decisions/charger/charger-cpu-and-memory.md)
- [Holding a station to a prepaid amount](decisions/charger/station-control.md)
- [Billing from a meter that cannot be trusted](decisions/charger/metering.md)
- [A log's entries, accounts and votes](decisions/charger/log-parts.md)
- [Valleys that a charger does not apply](decisions/charger/valley-states.md)
- [Valley snapshots and pruning](decisions/charger/snapshots-and-pruning.md)
- [A long pending log caused a snapshot at every commit](decisions/charger/pending-entries-and-snapshots.md)
- [Encrypting the snapshot](decisions/charger/snapshot-encryption.md)
- [Doubt about a station ends the session, at the cooperative's cost](decisions/charger/station-doubt.md)
- [A station's message is reduced while it arrives](decisions/charger/large-station-messages.md)
- [A charger at 18,000 chargers](decisions/charger/charger-memory-at-size.md)
- [Running on ARM boards](decisions/charger/arm-boards.md)
- [How a connector's fault reaches the office](decisions/charger/fault-reports.md)
- [Signed meter values](decisions/charger/signed-meter-values.md)

## The office

- [Where the office keeps its books](decisions/office/office-books.md)
- [Books in money](decisions/office/office-money.md)
- [Which price applies, and which host is paid](decisions/office/prices-and-hosts.md)
- [Reading bank files and CSV without silent errors](decisions/office/bank-formats.md)
- [One identity for a bank movement](decisions/office/bank-transaction-identity.md)
- [Confirmations and projections](decisions/office/confirmations.md)
- [A console to work in](decisions/office/console.md)
- [Starting the office with a year of ledger](decisions/office/office-start.md)
- [Serving 40,000 open apps](decisions/office/open-apps.md)
- [The mirror and the key in backups](decisions/office/office-mirror.md)
- [The types of the office and the treasury](decisions/office/office-structure.md)
- [Record identity after a restore](decisions/office/record-epochs.md)
- [Charger indexes, names and keys across copies of the office](decisions/office/charger-indexes.md)
- [Decisions that a restore loses](decisions/office/lost-decisions.md)
- [Refunds that a restore has lost](decisions/office/lost-refunds.md)
- [A member's position is a pure function](decisions/office/member-position.md)
- [A treasurer confirms each CSV format](decisions/office/bank-confirmed-formats.md)
- [A host's tenure is a range of log positions](decisions/office/host-tenures.md)
- [An abandoned successor holds no credit](decisions/office/abandoned-successors.md)
- [No timeout decides a restore](decisions/office/restore-without-timeouts.md)
- [Encrypted backups that no command changes](decisions/office/encrypted-backups.md)
- [The mirror holds the booked ledger](decisions/office/ledger-in-the-mirror.md)
- [Several phones per member](decisions/office/several-phones.md)
- [The office with 400,000 members](decisions/office/office-at-size.md)
- [Auditing payouts](decisions/office/payout-audit.md)

## The app

- [The driver's app](decisions/app/app.md)
- [The app's link on a real network](decisions/app/app-link.md)
- [What the app says about sessions and credit](decisions/app/app-promises.md)
- [Changing the account on a phone](decisions/app/phone-recovery.md)
- [A change of key needs a recovery code](decisions/app/recovery-code.md)
- [Languages](decisions/app/languages.md)

## Testing

- [Adversaries](decisions/testing/adversaries.md)
- [A swarm of rare events](decisions/testing/rare-event-swarm.md)
- [Fuzzing](decisions/testing/fuzzing.md)
- [Can the tests fail?](runs/safeguard-removal.md)
- [Checking the promises from outside](runs/independent-check.md)
- [Checking promise 6 per log](decisions/testing/per-log-check.md)
- [A receipt behind a gap](decisions/testing/cut-receipts.md)
- [When the ledger stops growing](decisions/testing/quiescence.md)
- [Comparing wallets with the office](decisions/testing/wallet-comparison.md)
- [The baseline](runs/baseline.md)
- [The cost of the simulator](decisions/testing/simulator-cost.md)
- [Sharing between simulated nodes](decisions/testing/simulator-sharing.md)
- [Replaying on many hosts](decisions/testing/cluster.md)
- [Coordinating a thousand hosts](decisions/testing/many-hosts.md)
- [Cluster runs of release 0.1.0 and its predecessors](runs/cluster-runs-0.1.0.md)
- [What broke at full size](runs/scale.md)
- [The large runs of release 0.3.0](runs/release-runs.md)
- [Where the time goes at full size](runs/where-the-time-goes.md)
- [The cluster and its check at 18,000 chargers](decisions/testing/cluster-at-ten-times-the-size.md)
- [Runs at three and ten times the size](runs/ten-times-the-size.md)

## Bugs

One file each: who found it, its cause, the fix and its cost.

- [Abandoned logins hashed 64 passwords at once](abandoned-logins.md)
- [The successor of a cancelled replacement got credit](abandoned-successor-got-credit.md)
- [An acknowledged stop was lost in a restart](acknowledged-stop-was-lost.md)
- [An activation stopped finality where phones of 0.2.0 were the carriers](activation-old-phones.md)
- [The office's answer omitted a cancelled replacement](answer-omitted-withdrawn-successor.md)
- [More credit moved than the app announced](app-announced-relocation.md)
- [A backup of a revoked key counted as saved](app-backup-of-revoked-key.md)
- [An enrolled phone could not choose a backup](app-backup-on-enrolled-phone.md)
- [A blocked account's backup showed no address of the office](app-blocked-backup-contact.md)
- [After another cooperative's backup, no code worked](app-foreign-backup.md)
- [After a stop on a full phone, a payment failed without a message](app-full-storage-payment.md)
- [The app called a new charger "another charger"](app-new-charger.md)
- [The app joined without its offline copy](app-offline-copy.md)
- [A new key voided a transfer that was shown as on its way](app-orders-after-key-change.md)
- [A confirmed receipt had another cost than the books](app-overlapping-costs.md)
- [Polls out of range used up the browser's connections](app-polls-out-of-range.md)
- [A wrong phone clock dated a receipt for good](app-receipt-date.md)
- [With full storage the app lost a receipt, and could not stop its session](app-receipt-with-full-storage.md)
- [A refused phone was told that its credit is ready](app-refused-phone-ready.md)
- [A restored, unpaid payment dated a later receipt](app-restored-payment-date.md)
- [A silent station's last reading looked current](app-silent-station.md)
- [With full storage the app could not stop a session](app-stop-with-full-storage.md)
- [A top-up for a trip went to the usual chargers](app-trip-top-up.md)
- [Phones kept a withdrawn version of the app](app-withdrawn-version.md)
- [The upgrade command removed the office package](apt-removes-office.md)
- [A delivered sale lost its authorization](authorizations-of-pending-receipts.md)
- [A backup that was copied back in place started](backup-copied-in-place.md)
- [The export of another account was credited if a title row named it](bank-account-in-title-rows.md)
- [A bare total failed the bank's balance](bank-bare-totals.md)
- [A corrected member of a doubtful row was ignored](bank-corrected-doubtful-rows.md)
- [`--csv` saved only 50 rows](bank-csv-pages.md)
- [A return with a date after its ID could not be paid again](bank-date-after-transfer-id.md)
- [The desk could take money out of the books](bank-desk-role.md)
- [Two equal lists of standing orders counted once](bank-equal-lists.md)
- [Two equal payments in two notifications](bank-equal-payments-in-two-files.md)
- [A transfer that is executed after its rejection is paid twice](bank-executed-after-rejection.md)
- [A filtered export fails the bank's balance](bank-filtered-exports.md)
- [Rows with other marks for unpaid were credited](bank-flag-values.md)
- [A reference in a number format was credited twice](bank-formatted-references.md)
- [A payment list could have any date](bank-implausible-dates.md)
- [A column of classes blocked a CSV import](bank-letter-columns.md)
- [A list that 0.3.0 had imported was refused](bank-list-dated-in-utc.md)
- [Lists in two directories counted as one file](bank-list-directories.md)
- [Pending, debit and foreign rows were credited](bank-marked-rows.md)
- [A mistaken link blocked a transfer's real return](bank-mistaken-link.md)
- [A moved payment was credited again](bank-moved-payments.md)
- [A return was refused if a number followed its ID](bank-number-after-transfer-id.md)
- [The true duplicate was not among the candidates](bank-omitted-candidates.md)
- [A list that overwrote the last one lost its repeated rows](bank-overwritten-list.md)
- [Statements in pages were not checked](bank-paginated-statements.md)
- [A payment by hand after a rejection](bank-payment-by-hand.md)
- [Payments had the price or the date of another day](bank-payment-dates.md)
- [Two rules against false refusals credited wrong rows](bank-refund-phrases.md)
- [A repeated `bank confirm` executed a rejected transfer](bank-repeated-confirmation.md)
- [A returned payout was paid again without the bank's charges](bank-return-charges.md)
- [An export that a spreadsheet had saved again was credited twice](bank-rounded-references.md)
- [Payments skipped as sums, and footers refused](bank-rows-without-dates.md)
- [Payments with several references](bank-several-references.md)
- [A split batch was credited again](bank-split-batches.md)
- [Standing orders in payment lists](bank-standing-orders.md)
- [A row marked "To be paid" was credited](bank-status-phrases.md)
- [All status reports on a transfer count together](bank-status-reports.md)
- [One letter hid a column of credits and debits](bank-stray-letter.md)
- [A truncated export credited a part of an amount](bank-truncated-exports.md)
- [A two-digit year under `%Y`](bank-two-digit-years.md)
- [Unpaid rows and refunds in a list were credited](bank-unconfirmed-rows.md)
- [An unlisted payment method in a column `paid` refuses a valid file](bank-unknown-paid-word.md)
- [One negative amount hid unsigned debits](bank-unsigned-debits.md)
- [A row that 0.2.0 had dated in UTC was credited again](bank-utc-dates-of-0-2-0.md)
- [Files with only paid rows were refused](bank-valid-files-refused.md)
- [A returned transfer went to another host](bank-wrapped-transfer-ids.md)
- [A restored backup started on a file system without creation times](binding-without-creation-times.md)
- [A blocked member's lost desk top-up could not be entered again](blocked-members-desk-top-up.md)
- [Bugs of the core that have no safe fix](bugs-without-a-fix.md)
- [Existing tests that the fixes have changed](runs/changed-tests.md)
- [A chargeback before the first price unbalanced the books](chargeback-before-first-price.md)
- [The next payment does not repay the chargeback of a paid refund](chargeback-of-paid-refund.md)
- [A charger's name with decomposed accents was not found](charger-name-accents.md)
- [`import-chargers` ignored a corrected position](charger-position-ignored.md)
- [A charger without a position blocked `export-cdrs` for good](charger-without-position.md)
- [The checkpoint lacked a start reading that followed the start](checkpoint-late-start-reading.md)
- [A step of the station's clock ended the power](clock-step-expired-profile.md)
- [A cloned disk wrote to the original's mirror](cloned-disk.md)
- [A late close left a forgiveness grant in place](close-after-forgiveness-grant.md)
- [A member who left was refunded their own repaid advances](closure-refunds-repaid-advances.md)
- [A usual charger could not have a comma in its name](comma-in-usual-charger.md)
- [One command on a former machine revived its lease](command-on-former-machine.md)
- [Credit in doubt was given back and refunded again](compensation-refunded-again.md)
- [Compensated credit in doubt was replaced, or offered again](compensation-replaced-again.md)
- [Two key changes that do not know each other](concurrent-key-changes.md)
- [`confirm-move` accepted a RAM disk](confirm-move-ram-disk.md)
- [Held connections ended the office, and locked stations out](connection-floods.md)
- [A restarted office published a plan that its validators refuse](consents-after-restart.md)
- [A restore from the mirror lost the validators' consents](consents-after-restore.md)
- [An allowance plan was invisible](console-allowance-plan.md)
- [The preview of allowances accepted what the confirmation refused](console-allowance-preview.md)
- [A charger that "cannot retire" was retired](console-cannot-retire.md)
- [The preview for a lost phone promised a revocation](console-lost-phone-preview.md)
- ["Change my password" did not limit wrong attempts](console-password-change-throttle.md)
- [Transactions were missing on a member's page, and not filtered](console-transactions.md)
- [A convicted charger's report undid its conviction in the wallet](convicted-charger-report.md)
- [A rehearsal of the upgrade on a copy changed the real books](copy-of-an-old-office.md)
- [A corrected host change lost its time in a restore](corrected-host-change.md)
- [`rsync` restored a secure directory that started](counter-file-without-creation-times.md)
- [A cut-off office reported all other validators as silent](cut-off-office-blames-validators.md)
- [A damaged `stations` register stopped a charger](damaged-stations-register.md)
- [A stopped mirror with a flipped bit was restored](damaged-stopped-mirror.md)
- [A declined request was executed after the loss of the data directory](decisions/credit/declined-request-after-data-loss.md)
- [A declined request was executed after a restart](declined-request-replay.md)
- [A delayed payment was taken after the wallet had checked it](delayed-payment-followed-its-check.md)
- [A delayed start message gave energy away](delayed-start-message.md)
- [A car that left without energy paid for the next one](departure-without-energy.md)
- [A destroyed validator counted as one that can stay](destroyed-validator-relieves-another.md)
- [A disabled account's sessions came back](disabled-account-sessions.md)
- [A dispute at a convicted charger was credited twice](dispute-close-after-conviction.md)
- [A leaver lost a dispute that they had won](dispute-lost-by-leaver.md)
- [A dispute returned a thief's session a second time](dispute-of-forgiven-session.md)
- [A dispute moved to another member's session](dispute-other-branch.md)
- [Refunds of disputes exceeded what the member had paid](dispute-refund-exceeds-payments.md)
- [A dispute paid cash for a gift or a reversed payment](dispute-refunded-gift.md)
- [A restored office returned a forgiven advance in a dispute](dispute-with-old-ledger.md)
- [Proving a double vote](double-votes.md)
- [Payments after an early `resume`](early-resume.md)
- [An empty connection hid the alarm `no_updates`](empty-contacts.md)
- [A broken station used up the write budget](empty-sessions-of-a-broken-station.md)
- [Two equal purchases shared one receipt](equal-purchases-shared-a-receipt.md)
- [A payer kept the last authorizations from a charger that held the entries](evicted-receipt-authorizations.md)
- [A failed command took effect without saying so](failed-commands.md)
- [A restart trusted the page cache after a failed fsync](failed-fsync.md)
- [Two releases could leave a secure store that the package cannot open](fallback-across-releases.md)
- [A damaged slot could leave a charger unable to start](fallback-on-newer-data.md)
- [A carried release could leave a secure store that the package cannot open](fallback-to-the-package.md)
- [A falling surplus revalued the member's own credit](falling-surplus.md)
- [One charger could make a receipt look final](false-finality-claim.md)
- [The daily fitting raised a cap far above the signed total](fitting-restores-old-allowance-cap.md)
- [`office fleet` demanded upgrades for an active format](fleet-needless-upgrade.md)
- [A forgiven advance kept the member from its charger for good](forgiven-debt-locks-member-out.md)
- [A forgiven advance was collected later](forgiven-debt-returns.md)
- [An advance was forgiven after a dispute had returned it](forgiveness-after-dispute.md)
- [Withdrawn forgiveness turned a gift into cash](forgiveness-withdrawn-lots.md)
- [A forked child unlocked its parent's wallet](forked-child-unlocked-directory.md)
- [A rolled-back office issued one founding key twice](founding-key-after-rollback.md)
- [A public founding record put the office on hold for good](founding-records.md)
- [A nearly full phone paid and got no receipt](full-phone-receipt.md)
- [Evicted WebRTC peers kept their sockets](gateway-eviction.md)
- [One datagram wrote hundreds of warnings](gateway-log-flood.md)
- [A visitor with 64 addresses evicted an app's connection](gateway-pool-below-address-count.md)
- [Reconnecting visitors evicted a paying phone from the gateway](gateway-reconnections.md)
- [One WebRTC connection stalled the gateway](gateway-streams.md)
- [Anonymous WebRTC connections exceeded a charger's memory budget](gateway-unacknowledged-bytes.md)
- [A returned grant took a payment that the lost office had corrected](grant-of-corrected-payment.md)
- [Damage unblocked a phone](guarded-revocations.md)
- [A healthy car was stopped as frozen after a restart](healthy-car-stopped-after-restart.md)
- [A wallet missed credit that another phone had moved](hidden-foreign-order.md)
- [A period without traffic made healthy validators silent](holiday-drops-validators.md)
- [A later hold hid a repeated host change](host-change-before-a-hold.md)
- [The first price counted a former host's sessions twice](host-change-before-first-price.md)
- [A session just before a host change was paid to the new host](host-change-minute.md)
- [A close stayed a host's debt after its payment was withheld](host-close-after-rejection.md)
- [A corrected host was debited for its predecessor's session](host-correction-late-close.md)
- [`takes_earnings` was ignored on a second import](host-correction-second-import.md)
- [A payment that 0.3.0 had withheld got no reimbursement](host-deducted-close-after-upgrade.md)
- [A deducted close was not given back when its payment was withheld](host-deducted-close.md)
- [A correction left out an earlier tenure](host-earlier-tenure.md)
- [A former host's account could not be corrected](host-former-account.md)
- [A late host with a VAT number unbalanced the books](host-late-vat.md)
- [A charger with a slow clock earned for its former host](host-slow-clock.md)
- [After two corrections, a late close was deducted from the wrong host](host-two-corrections.md)
- [A host's VAT number could not be removed](host-vat-number-removal.md)
- [A phone's wrong clock moved sales to another host](host-visitor-clock.md)
- [A conviction separated a payment from its close](host-withheld-close.md)
- [Idle days made a feasible plan late](idle-days-made-plans-late.md)
- [Idle validators of 0.3.0 were retired while needed](idle-old-validators-retired.md)
- [`charger import` as root left files that the service could not open](import-as-root.md)
- [No import worked from a directory whose name is not UTF-8](import-path-encoding.md)
- [Two restores gave two chargers one index](decisions/office/index-reservations.md)
- [An interrupted change of the mirror left an unused one that passed as current](interrupted-mirror-change.md)
- [An interrupted plug-in paid twice](interrupted-plug-in-paid-twice.md)
- [An interrupted `phone init` could not be repeated](interrupted-wallet-creation.md)
- [A restart dropped delivered authorizations](journaled-authorizations.md)
- [A key change silenced a retired validator that a log needed](key-change-silences-needed-validator.md)
- [A killed delivery was missing from the audit log](killed-delivery-audit.md)
- [A lagging charger made the wallet count a transfer twice](lagging-report-counted-transfer-twice.md)
- [A lapsed payment still started the next car](lapsed-payment-started-next-car.md)
- [An orderly retirement billed the last session in full](last-session-before-retirement.md)
- [A late network address uninstalled a release for good](late-address-fallback.md)
- [A late close of an advance became the driver's own credit](late-advances-and-repayments.md)
- [A lost chargeback that is repeated after 7 days is repaid twice](late-chargeback-repaid-twice.md)
- [A late close of a final payment needed a dispute](late-close-without-sale.md)
- [Late credit at a sealed log waits for retired ratifiers](late-credit-at-sealed-log.md)
- [After a theft, no late deposit repaid an advance](late-deposit-after-theft.md)
- [After a replaced phone, a late deposit repays no late advance](late-deposit-and-late-advance.md)
- [A late deposit repaid no advance without a late sale](late-deposit-without-sale.md)
- [A block undid the repayment of a late deposit](late-repayment-after-block.md)
- [A late sale was booked without the close before it](late-sale-after-close.md)
- [A late sale was paid from credit that a make-good had returned](late-sale-of-compensated-credit.md)
- [A retirement lost the sales that arrived after it](late-sales.md)
- [Credit that an abandoned request moved left the balance](late-transfer-left-the-balance.md)
- [A restore from the mirror forgot convictions, keys and issued identities](ledger-facts-in-the-mirror.md)
- [Waiting times that never ended](decisions/office/ledger-time.md)
- [A session just after midnight had the old rates](ledger-whole-minutes.md)
- [Three failures of the lifecycle swarm](lifecycle-swarm-seeds.md)
- [Two faults that no trial can exclude](limits-of-a-trial.md)
- [One linked credit explained a whole lost payment file](linked-collective-debit.md)
- [A linked data directory kept its old owner](linked-data-directory-owner.md)
- [A member erased their own debts with "Lock out other phones"](lock-out-erases-own-debts.md)
- [A directory stayed locked after it was closed](lock-shared-with-child.md)
- [A destroyed validator that was alone in its valley was never retired](lone-destroyed-validator.md)
- [A retired validator that was alone in its valley delayed every key change](lone-retired-validator.md)
- [A long backlog of a destroyed charger never became final](long-backlog-authorizations.md)
- [Books wait for good for entries that never return (open)](lost-booked-entries.md)
- [The charges of a lost payment file blocked `resume`](lost-file-charges.md)
- [A repeated change of host paid the former host](lost-host-change.md)
- [A restore turned a wallet's lock-out into a clerk's decision](lost-lock-out-record.md)
- [A repeated price cancelled a later one of the backup](lost-price-cancels-scheduled-price.md)
- [A lost refund was paid twice](lost-refund.md)
- [A lost relay cache showed good credit as stranded](lost-relay-cache-stranded-credit.md)
- [A lost return of a payment kept the office on hold](lost-return.md)
- [A lost or older `stations` file gave energy away](lost-stations-file.md)
- [A lost stop of two sessions was repeated for one](lost-stop-repeated-for-one-session.md)
- [A make-good with a void reference recorded nothing](make-good-void-reference.md)
- [A restored office published a plan that its validators refuse](manual-plan-after-restore.md)
- [`validators publish --slices` signed a blocked set](manual-plan-names-unusable-validators.md)
- [A restored office refused every manual plan for good](manual-plan-without-ledger.md)
- [A report migrated the treasury under an old server](migration-under-a-server.md)
- [An abandoned mirror replaced a newer treasury](mirror-history.md)
- [A copy of the office changed the books of the original](mirror-owner.md)
- [Stopping a mirror broke it, or left it looking current](mirror-stop-mark.md)
- [Restarts under a wrong clock hid dead validators](misdated-signatures-after-restart.md)
- [A mirror that was moved went stale](moved-mirror.md)
- [A moved office left its mirror current without a warning](moved-office-old-mirror.md)
- [A retirement waited for a needed validator without an alarm](needed-validator-alarm.md)
- [A validator that had never signed counted as running](never-heard-validator.md)
- [A charger that was never idle installed nothing](never-idle-charger.md)
- [A new valley started under a destroyed set](new-log-under-destroyed-validators.md)
- [After a lock-out, a planned stop got no credit](nonce-reused-after-lock-out.md)
- [The manual's upgrade command removed the office's package](office-package-upgrade.md)
- [An office could not read the release keys](office-release-keys-access.md)
- [A sale at a charger of 0.3.0 was rounded down twice](old-charger-minutes.md)
- [Old records and idle logs never reached a charger](old-data.md)
- [A restored phone got no receipts beyond 65,536 entries](old-receipts.md)
- [A restored or upgraded office planned with dead chargers](old-signatures-revive-dead-chargers.md)
- [One unanswered request for a sample ends the checks of the station's clock](one-timeout-ends-sample-requests.md)
- [One damaged frame held the only copy of a sale](only-journal-frame.md)
- [A transfer moved twice across a change of key](order-executed-under-two-keys.md)
- [Another connector's messages got a slow car stopped](other-connector-after-outage.md)
- [Restarts kept authorizations from the validators](overdue-after-restarts.md)
- [Credit that had not arrived was "Ready to use"](overdue-credit-shown-as-ready.md)
- [After a lock-out, a request reuses the nonce of an executed, overdue one](overdue-order-before-lock-out.md)
- [A poll that overlapped a purchase made its retry pay twice](overlapping-poll-paid-twice.md)
- [A payment with the reference of an owed grant was never credited](owed-grant-blocks-reference.md)
- [A car that paused across an outage got no more power](paused-car-after-outage.md)
- [A bank payment was never delivered](payment-was-never-delivered.md)
- [Rejecting a reused reference reopened earlier payouts](payout-reused-reference.md)
- [A plan was funded by credit that a debt had used up](plan-funded-despite-debt.md)
- [An automatic plan named chargers that could not read the ledger](plan-names-outdated-chargers.md)
- [`charger` commands ran a program from the data directory](planted-build.md)
- [Wrong readings that look plausible](plausible-wrong-readings.md)
- [A price change alters the refund of a disputed advance](price-change-after-dispute.md)
- [After a restore, a difference in price repaid a later chargeback](price-difference-repays-debt.md)
- [After a restore, a difference in price repays later surplus credit](price-difference-repays-surplus.md)
- [A replaced first price still valued payments](price-replaced-first.md)
- [A profile that is counted from its receipt did not bound the loss](profile-counted-from-receipt.md)
- [The profile cut the power early if the transaction began at plug-in](profile-origin.md)
- [A charger held entries that it never finalized](public-records.md)
- [Queued OCPP 2.0.1 events ended their own session](queued-events.md)
- [A backlog's authorizations never crossed a quiet charger](quiet-bridge.md)
- [A valley without new entries hid dead validators](quiet-valley-hides-dead-validators.md)
- [A phone had the receipt, but could not deliver its entry](receipted-entries.md)
- [Records stopped arriving after 4,096 epochs](record-run-limit.md)
- [A charger left on 0.2.0 missed records under a later key](records-under-later-key.md)
- [A session was refunded while its car charged](refund-on-dead-link.md)
- [A refund went to a third party's account](refund-payer-of-spent-credit.md)
- [A refund ignored a pending session](refund-pending-session.md)
- [A member owed a disputed advance although the dispute gave them nothing](refunded-dispute-after-forgiveness.md)
- [A refusal advised a top-up for credit that the phone was delivering](refusal-advised-needless-top-up.md)
- [The office published a plan that its validators refuse](refused-plans.md)
- [A validator that refuses a plan counted as its slack](refusing-validator-as-slack.md)
- [A rehearsal's treasury won against the mirror](rehearsal-wins-restore.md)
- [A reinstalled charger could not open its data](reinstallation-owner.md)
- [A reinstalled charger got the office's current quorum sets](reinstalled-quorum-set.md)
- [One rejected profile made all later ones relative](rejected-profile-of-ended-transaction.md)
- [A restart forgot a rejected register](rejected-register-after-restart.md)
- [A station that rejects absolute profiles stalled after a restart](relative-profile-after-restart.md)
- [A recall for a repaid debt took later credit](repaid-debt-is-recalled-again.md)
- [A repair deleted intact sales](repairs-keep-own-entries.md)
- [A repeated desk top-up was credited twice, or at another price](repeated-desk-top-ups.md)
- [A charger that became `NAME#INDEX` had no host](repeated-enrolment-host.md)
- [A repeated payout correction went to the new host](repeated-payout-correction.md)
- [Replaced credit went to a charger that was not installed](replacement-destination.md)
- [A replacement's preview did not show its allowance](replacement-preview-allowance.md)
- [The preview of a replacement succeeded where the command failed](replacement-preview-with-lost-validators.md)
- [A replay with an enrolment panicked at its end](replay-with-enrolment.md)
- [An earlier answer made the wallet forget a retirement](replayed-answer.md)
- [A restored office told the treasurer to wait for validators of 0.3.0](reservation-with-old-validators.md)
- [A restart ended the pause of automatic plans](restart-ends-pause-of-plans.md)
- [A restart made a day of energy plausible](restart-made-a-day-plausible.md)
- [A wrong clock at a restore credited payments twice, or held them for a year](restore-clock.md)
- [After a restore, a top-up repaid a forgiven advance](restore-collects-forgiven-debt.md)
- [After a restore, a wallet ignored a retirement](restore-hid-retirement.md)
- [A restore showed pending receipts as final](restore-marked-receipts-final.md)
- [A restored office refused the payment of a member who had left](restore-of-closed-account.md)
- [A restore on a former machine awaited no grants](restore-on-former-machine.md)
- [A debt was repaid twice after a restore](restore-repeats-repayment.md)
- [A returned grant reverted a clerk's assignment](restore-reverts-assignment.md)
- [A restore dropped newer files and kept damaged ones](restored-files.md)
- [A restored payment gave its connector to another phone's session](restored-payment-connector.md)
- [A restored phone that visited one charger got no receipts back](restored-phone-got-no-receipts.md)
- [A retired charger missed a ledger key](retired-charger-key.md)
- [A restored office signed a retirement that was waiting for sales](retirement-after-restore.md)
- [Old validators were retired before the new ones had learned their last decisions](retirement-before-handover.md)
- [A retirement overtook a sale behind a closure of 96 days](retirement-behind-closure.md)
- [Retirements removed validators that a log still needed](retirement-removes-needed-validator.md)
- [Two orderly retirements waited for each other](retirements-wait-for-each-other.md)
- [A top-up is refused if the only usual charger is retiring](retiring-usual-charger-blocks-top-up.md)
- [A returned grant changed closed statements](returned-grant-in-closed-period.md)
- [A reused transaction ID with the same start reading was taken for a replay](reused-id-with-equal-reading.md)
- [A reused transaction ID charged for free](reused-transaction-id.md)
- [A reverted clock step revived the lease](reverted-clock-step.md)
- [A new host change took the time of a reverted one](reverted-host-change.md)
- [The guard dropped old revocations](revocation-pages.md)
- [Revocations were lost around a restore](revocations-after-a-restore.md)
- [A rolled-back office signed a second first plan](second-first-plan-after-rollback.md)
- [A second release exceeded the wave](second-release-wave.md)
- [A second restore on one machine awaited no grants](second-restore-on-one-machine.md)
- [The refund of a dispute ignored later sessions](session-after-dispute-refund.md)
- [A refund paid a forfeit that a later session had used](session-after-forfeit.md)
- [A session that arrived after the refund was a loss](session-after-refund.md)
- [A session that precedes its payment's import costs the current price](session-before-matched-payment.md)
- [A late close kept the price of the whole payment](session-late-close-price.md)
- [A purchase repeated only one of two lost stops](several-lost-stops.md)
- [Two phones that move the same credit](shared-key-conflicts.md)
- [`check` compared the office's books with another party's ledger](short-drain-credit.md)
- [Two violations escaped their own checks after a short drain](short-drain-escapes.md)
- [`check` took a lagging ledger for reversed finality](short-drain-reversals.md)
- [The rules for old data did not help at 250 kB](short-windows-at-full-size.md)
- [A wallet accepted an altered answer](signed-answers.md)
- [A top-up at a charger with a lost enrolment aborted a simulation](simulated-top-up-at-lost-charger.md)
- [A plan of one validator stayed although more chargers ran](single-validator-plan-stays.md)
- [The slack counted validators that were no reserve](slack-counts-unusable-validators.md)
- [A snapshot with memory reused record numbers](snapshot-with-memory.md)
- [A sole validator's final receipts stayed pending](sole-validator-receipts.md)
- [A repeated price did not show the later one that it spared](spared-price-not-shown.md)
- [A stale mirror paid a host twice](stale-mirror.md)
- [An old payment started another driver's car](stale-remote-start.md)
- [The write-off for an undelivered session made the member's own advance free](stale-write-off-covers-own-advance.md)
- [`finality_stalled` named healthy validators under a closed plan](stall-alarm-names-wrong-plan.md)
- [A lag in one valley hid a stall in another](stall-despite-lag.md)
- [A start on a full disk deadlocked](start-on-full-disk.md)
- [A start of the server made an old treasury the newest](started-server-wins-restore.md)
- [Statements listed a session's energy twice](statement-energy-across-close.md)
- [A clock step across a restart gave energy away, or lifted the cutoff](station-downtime.md)
- [The status showed the old slack right after a retirement notice](status-after-notice.md)
- [`charger status` lacked the number for `retire --last-entry`](status-last-entry.md)
- [A status without a timestamp let a lapsed payment start the next car](status-without-timestamp.md)
- [4,096 stripped entries stalled an honest log](stripped-backlog.md)
- [Three wrong states of a connector](stuck-connector-states.md)
- [A replacement charger had no rescue allowance](successor-allowance.md)
- [A top-up avoided a replaced charger's successor](successor-top-up.md)
- [A successor started under validators that were reported destroyed](successor-under-reported-validators.md)
- [A replacement that two copies of the office signed doubled the credit](surplus-credit.md)
- [`tolerance_reduced` stayed on after a retirement](tolerance-alarm-after-retirement.md)
- [A top-up repaid all of a thief's advances](top-up-repays-thiefs-advances.md)
- [A torn pointer ended a charger](torn-pointer.md)
- [Commits behind a hole in the treasury's log](treasury-log-after-failed-fsync.md)
- [A trial lengthened the watchdog's timeout to 15 minutes](trial-watchdog-timeout.md)
- [A build that could not sell passed its trial](trial-without-sale.md)
- [A delivery dropped the need of a stop at a replaced charger](trip-need-successor.md)
- [Credit went to chargers that were destroyed or not installed](unavailable-chargers.md)
- [A repeated host change took the time of one that was undone](undone-host-change.md)
- [A recall at a retired charger inflated the wallet's reserve](unfinal-recall-inflated-the-reserve.md)
- [A sample without a transaction billed the previous driver](unnamed-samples.md)
- [A car that paused in an outage was stopped as frozen](unqueued-pause.md)
- [The withdrawal of another file ended a trial](unrelated-file-ended-trial.md)
- [A lock-out before the report of a transfer left the next stop without credit](unreported-order-before-lock-out.md)
- [An office that was killed after a contact forgot a refusal](unsaved-consents.md)
- [With an earlier office, a new top-up backed no advance](unsigned-top-up-advance.md)
- [Files that a command reported and did not sync](unsynced-output-files.md)
- [A needed validator lost the key after ten days without a visitor](unvisited-retired-validator.md)
- [The upgrade returns advances of phones that were replaced before it](upgrade-returns-forgiven-advances.md)
- [An upgrade cut a long grace period to 30 days](upgraded-grace-period.md)
- [After a restore, one field of the validator policy reset the other](validator-policy-fields.md)
- [A retirement that a later sale had voided raised no alarm](void-notice-alarm.md)
- [The office's answers never cleared a failed request](void-request-in-answer.md)
- [A log that waits for its first plan counted against healthy validators](waiting-log-against-validators.md)
- [The wallet was too high after a cut purchase, and after 60 idle days](wallet-too-high.md)
- [A restart of the office began the wait for new validators again](weakening-time-after-restart.md)
- [A request after a withdrawal was not executed in time](withdrawn-nonce-reused.md)
- [A withdrawn release passed its trial](withdrawn-release-passes.md)
- [An abandoned request and its retry both moved credit](decisions/credit/withdrawn-requests.md)
- [Colluding accounts can use up a charger's write budget](write-budget-collusion.md)
