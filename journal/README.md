# Journal

One file per design decision, by area: the problem, every option with its numbers, and what failed. [Bugs](#bugs) and [runs](#runs) follow. Figures are those of their time; the [manual](../README.md#documentation) has the current ones.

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
- [Fewer checkpoints and snapshots in a sparse ledger](decisions/agreement/sparse-ledgers.md)
- [Requested statements](decisions/agreement/requested-statements.md)
- [Transfers from a certified valley](decisions/agreement/certified-transfers.md)
- [Successor logs](decisions/agreement/successor-logs.md)
- [Proving a double vote](decisions/agreement/double-votes.md)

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
- [Downloads by destination](decisions/gossip/download-destination.md)
- [What a quiet charger gets first](decisions/gossip/quiet-chargers.md)
- [Certificates for chargers that lag](decisions/gossip/lagging-chargers.md)
- [A third look at the uploads to quiet chargers](decisions/gossip/quiet-upload-order.md)
- [Catching up on a year in bounded memory](decisions/gossip/catch-up.md)
- [The office relays for online phones](decisions/gossip/online-phones.md)
- [Bytes per session](decisions/gossip/log-encoding.md)
- [Fewer bytes per session, record, head and statement](decisions/gossip/fewer-bytes.md)
- [Entropy coding of entries, top-ups and statements](decisions/gossip/entropy-coding.md)
- [Statements coded against those that both ends hold](decisions/gossip/statement-dictionary.md)
- [Office records in runs](decisions/gossip/record-runs.md)
- [A format that can grow](decisions/gossip/format-growth.md)
- [Ledger format 5 and wire version 5](decisions/gossip/format-5.md)
- [Changing the ledger key](decisions/gossip/ledger-key.md)
- [Values and payees in office records](decisions/gossip/record-values.md)
- [Digests of valleys](decisions/gossip/valley-digests.md)
- [Dense summaries, and the other fixed bytes of a contact](decisions/gossip/dense-summaries.md)
- [Distant valleys](decisions/gossip/distant-valleys.md)
- [Two key changes that do not know each other](decisions/gossip/concurrent-key-changes.md)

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
- [A declined request was executed after the loss of the data directory](decisions/credit/declined-request-after-data-loss.md)
- [Two phones that move the same credit](decisions/credit/shared-key-conflicts.md)
- [An abandoned request and its retry both moved credit](decisions/credit/withdrawn-requests.md)

## The charger

- [One state machine for the charger](decisions/charger/charger-state-machine.md)
- [The charger process](decisions/charger/charger-process.md)
- [Installing a charger exactly once](decisions/charger/installation.md)
- [The node as five parts](decisions/charger/node-structure.md)
- [Identifiers, names and the parts of the replica](decisions/charger/layout.md)
- [The design review of 0.4.0, item by item](decisions/charger/design-review.md)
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
- [A model of the books](decisions/office/book-model.md)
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
- [Booking a backlog in slices](decisions/office/backlog-slices.md)
- [Auditing payouts](decisions/office/payout-audit.md)
- [Two restores gave two chargers one index](decisions/office/index-reservations.md)
- [Waiting times that never ended](decisions/office/ledger-time.md)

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
- [Checking promise 6 per log](decisions/testing/per-log-check.md)
- [A receipt behind a gap](decisions/testing/cut-receipts.md)
- [When the ledger stops growing](decisions/testing/quiescence.md)
- [Comparing wallets with the office](decisions/testing/wallet-comparison.md)
- [The cost of the simulator](decisions/testing/simulator-cost.md)
- [Sharing between simulated nodes](decisions/testing/simulator-sharing.md)
- [Replaying on many hosts](decisions/testing/cluster.md)
- [Coordinating a thousand hosts](decisions/testing/many-hosts.md)
- [The cluster and its check at 18,000 chargers](decisions/testing/cluster-at-ten-times-the-size.md)

## Bugs

The bugs of release 0.5.0 have [a file each](bugs/0.6.0). Earlier ones have one file per area, grouped by cause. Each bug has a section: who found it, its cause, the fix and its cost.

- [Agreement and finality](bugs/agreement.md)
- [Validators and plans](bugs/validators.md)
- [Gossip](bugs/gossip.md)
- [Credit](bugs/credit.md)
- [The wallet](bugs/wallet.md)
- [The app](bugs/app.md)
- [The charger](bugs/charger.md)
- [Storage](bugs/storage.md)
- [Stations](bugs/stations.md)
- [Releases and upgrades](bugs/releases.md)
- [Bank files](bugs/bank.md)
- [The books](bugs/books.md)
- [Restores of the office](bugs/restore.md)
- [The console](bugs/console.md)
- [The testbed](bugs/testbed.md)

## Runs

Measurements and reviews.

- [The baseline](runs/baseline.md)
- [Existing tests that the fixes have changed](runs/changed-tests.md)
- [Cluster runs of release 0.1.0 and its predecessors](runs/cluster-runs-0.1.0.md)
- [Figures of earlier builds](runs/earlier-figures.md)
- [Checking the promises from outside](runs/independent-check.md)
- [The large runs of release 0.3.0](runs/release-runs.md)
- [Can the tests fail?](runs/safeguard-removal.md)
- [What broke at full size](runs/scale.md)
- [Runs at three and ten times the size](runs/ten-times-the-size.md)
- [The large runs of release 0.5.0](runs/large-runs-0.5.0.md)
- [New seeds on release 0.5.0](runs/final-seeds-0.5.0.md)
- [Where the time goes at full size](runs/where-the-time-goes.md)
- [Full windows at full size](runs/full-windows.md)
- [The second fixes after 0.5.0: independent tests and open leads](runs/later-fixes-and-tests.md)
- [Where the simulator's CPU time goes](runs/cpu-time.md)
- [Release 0.5.0 as a new user](runs/independent-check-0.5.0-guides.md)
- [Release 0.5.0: certificates, pruning and successor logs](runs/independent-check-0.5.0-ledger.md)
- [The fixes of severity 1 after 0.5.0: costs, tests and open leads](runs/severity-1-fixes.md)
- [Prices, vouchers and payouts of release 0.5.0](runs/independent-check-0.5.0-money.md)
