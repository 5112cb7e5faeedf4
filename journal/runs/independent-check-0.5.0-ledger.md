# Release 0.5.0: certificates, pruning and successor logs under faults

A model that had not written the code checked these promises on real processes.

| Promise | Check |
| --- | --- |
| No conflicting or reversed finality | No position has two hashes in any export. No receipt leaves `final`, or is disputed. Nobody is convicted |
| A receipted sale is booked, also after pruning, a restore from the oldest permitted backup, and an abandonment | Each receipt is in the statements once |
| A transfer is spent once in each valley state; an abandoned log and its successor sell their escrow once; `make-good-all` gives nothing twice | The phones spend all credit. Each driver has then spent exactly their top-ups, and owes nothing |
| A pruned charger recovers through phones | It sells again after the loss of its data directory |
| Hosts are paid | Payouts equal the sessions at the rate, and the books balance |

## Method

`tests/robustness/test_ledger.py` runs the office, six validators, and three chargers that prune and hold the validators' valley as certified, followed and applied. Four phones buy and move credit at the same time, over about two months of a fake clock. Links are cut, phones are killed, and servers are killed, paused or given an old, empty or damaged data directory. Then logs are abandoned. The seed selects one of 20 pairs:

- Three validators are destroyed; are reported destroyed and return; fall silent and return; or keep running.
- The office is killed during each command; or is restored from before the decision at once, after one charger has heard of it, after the reissue, or after `make-good-all`.

With the fixes below, seeds 20 to 39 passed: 19,102 sessions and 3,699 faults, most of them on links. A run took 43 to 90 s, ten at a time on a busy machine.

## Finds

No run lost a sale, spent credit twice or reversed finality. A reading of the latest changes to requested statements, required votes, starts from snapshots, the office's certificates and seals found no fault.

| Find | Cause | Fix and test |
| --- | --- | --- |
| A charger that had pruned could never apply a log of that valley again, so it could not vote on it. Its export reported a damaged archive | A log that had itself lost no entry was replayed from its first one. It cited a pruned transfer of its valley, which the snapshot omits once it is taken in | If any log of a valley has a start, all replay from the snapshot. `unpruned_log_that_cites_a_pruned_transfer_of_its_valley_is_promoted` |
| No command could open the office: `publicKey "C0" is not in the roster` | It held only the second of two abandonments of a founder, whose name was then `C0#0` | `slices.json` is read with the founding names. `test_office_opens_with_only_the_later_of_two_abandonments` |
| `charger export --allow-incomplete` reported a damaged archive | An applied log cited a pruned transfer of a followed valley, whose snapshot only a running charger requests | Those entries are omitted and counted. `export_omits_the_entries_that_cite_a_pruned_transfer_of_a_followed_valley` |
| Alarms named a validator by its abandoned log, as `C1#1` | It votes under its first index | They use the current name. `test_awaited_validator_keeps_its_name_after_an_abandonment` |
| After a restore, `resume` waited for the payments of `make-good-all`, which waited for `resume` | The guide omitted the order | It now names `--write-off-unmatched`, after which the repeated make-goods match their grants |

A repeated `abandon-log CHARGER` abandons the successor log. The books stayed exact in the runs that did so.

## Not tried

Tampered chargers and forks, rescue allowances, stations, a mirror, large ledgers, and an owner's set that requires a charger outside the plan.
