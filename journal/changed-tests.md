# Existing tests that the fixes have changed

Every test and check with a removed or changed line since 0.3.0 was checked by a model that had not written the change. It read the Rust tests and did not run them.

## Weakened, and repaired

| Test | Verdict |
| --- | --- |
| `damage_pointer` in `tests/robustness/storage_faults.py` | It emptied the spare slot, so no fallback to it could show. The slot stays again. The open must fail with the register's name or give the newest value: a wallet's backup must be identical, and a server must write the spare slot first, if any. A server that fell back and wrote three times before it was killed would escape this one check |
| Late sales in `tests/robustness/load_run.py` | Rejecting them is needed, but any listed sale was rejected unseen. Each must now be at a retired charger and absent from the final ledger, and the books must also balance before the rejection |

## Replaced, because the old assertion was the bug

| Test | Verdict |
| --- | --- |
| `damage_never_rolls_a_register_back` | As strict: every damaged pointer must give exactly the newest value, and every damaged slot an error |
| `phone_evicts_records_beyond_its_limit_between_contacts` | Stricter on delivery: all 200 records must arrive. The evicted set is no longer exact, but bounded by the cache's limit and one block |
| `validators_change_before_a_retirement_that_they_cannot_spare` | As strict: it asserts the wait, and then the retirement |
| `receipt_leaves_with_entries_whose_download_was_cut` | Stricter: entries 0..3 instead of 1..3 |
| `cut_contact_excuses_no_receipt`, and `receipts_durable` in `check` | Stricter: an excuse is gone |

## Another set-up, with the same assertions

| Test | Verdict |
| --- | --- |
| `retry_office_command` in `tests/robustness/lifecycle_run.py` | It also repeats `replace-charger` while the validators have yet to acknowledge the index, as the error asks. The command must still succeed within the same timeout. |
| `wallet_is_answered_during_a_refresh_*` | It expected another thread's answer without waiting for it, and failed 40 of 400 runs under load. It waits now, for the same value |
| The lifecycle swarm | Stricter: every script changes keys. Five of 3,000 new runs then stalled. Two had published a plan that `validators publish` refuses; such a plan is skipped (4 in those runs). In three, a log waited for its first plan, which is new; the drain now publishes one. The swarm does not show that the planner does: `new_log_does_not_start_under_destroyed_validators` does |
| `validator_whose_clock_was_years_ahead_*`, `silent_validators_are_replaced_beyond_*`, `test_stall_is_shown_*` | As strict: the same eight days, with traffic in the middle |
| `office_warns_of_a_silent_validator_*` | Stricter: the same nine days, and no warning after five |
| `charger_that_claims_to_hold_nothing_*` | As strict: the peer offers only the log under test |
| `test_prices_a_payment_by_its_local_date` | As strict: the earlier price has a date |
| `random_histories.rs` | As strict: one reference per period, and the same random draws |
| `tests/stations/central_process.py` | As strict: a payment is dated now instead of 1970, since a stale one gets no remote start |
| `cooperative.rs` of the office service | As strict. Its enrolments pass `is_only_office`, so they do not test reservations |
| Lifecycle swarm | Stricter: every run changes keys |
| Testbed's `driver.rs` | Stricter: small runs have smaller caches |
| Testbed's `clerk.rs` | As strict: it follows the office's new wait for a cut-off valley |
| Harness's `cooperative.rs`, testbed's `radio.rs`, benchmark | As strict: they mark an outcome as seen, as the bindings do |
| `refuses_a_later_version_or_another_layout_of_any_file` | Stricter: one more file |
| `wire_vectors.rs` | Stricter: two more vectors, and no changed bytes |

## Unchanged in effect

| Change | Files |
| --- | --- |
| A body moved to a helper | `trips.rs`, `test_bank_migration.py`, `test_migration_hosts.py` |
| A new signature or constant | Test modules of `allowance_budget.rs`, `db/mirror.rs` and `record_cache.rs`; testbed's `cluster/host.rs` |
| Imports, visibility or a comment | `store.rs`, `model/mod.rs`, `enrolment.rs`, `host_changes.rs`, `lost_decisions.rs`, `recovery.rs`, `repeated_restores.rs`, `simulated_bank.rs`, `waiting_times.rs`, `account_reports.rs`, `automatic_plans.rs`, `charger_indexes.rs`, `membership.rs`, `settlement.rs`, `test_console_bank.py`, `test_member_connections.py` |

## Reproductions whose set-up no longer works

| Bug | Verdict |
| --- | --- |
| A copy of the office changes the original's books | Gone. The copy refuses changes until its own `mirror --stop`. After that it voids a payment and closes a period, and neither the original nor a restore from its mirror has them |
| A failed top-up gives credit | **Narrowed, not gone.** A disk that fills between commands refuses without effect. If the mirror's last writes fail with ENOSPC, or its fsync with EIO, the command fails and the grant stands without a payment. The error says so, and repeating the command completes the books |

## Promises that the manual now states more weakly

Apart from the agreed confirmation of a theft by a clerk:

| Promise | Change |
| --- | --- |
| The loss is at most the sum of the exposures | Plus the grants for forgiven advances |
| A former host keeps its earnings | Except around the minute of the change, or at a charger with a wrong clock. Both are open bugs |
| With the mirror nothing is lost | A mirror that was stopped while unreachable looks current; only payment files wait |
| The ledger key changes after a retirement or conviction, once the last change is 7 days old | It waits without a limit while a log needs a retired validator. Under format 3 that also delays the exclusion of a convicted charger |
| A replacement charger gets its host, top-ups and stops at once | After a restore, or a reboot without a mirror, its enrolment takes days |
| Stranded credit is replaced once a quorum has stopped | It takes the stop threshold, 51 of 69 instead of 43. Fewer would be unsafe |
| A retirement waits up to 60 more days | Without a limit while its valley is cut off |
| Damage to a register is an error | Registers of the data directory start anew, so a damaged `stations` leaves energy unbilled. None falls back |
| Make-goods are never refunded | Except those that return the member's own credit |
| A station's timestamps are never interpreted | They date one kind of charging profile; none is billed |
| What an attacker can still do | New: an invented shortfall takes spare bytes for 40 days, and can displace a true one |

## Tests that were loosened before release 0.3.0

| Test | Now |
| --- | --- |
| The swarm gave every driver a second top-up after a restore, to bring lost grants back | Removed. The default seeds and 119 of 120 new ones pass. In seed 90061 the first conviction comes 2.5 h before the trace ends, too late for any protocol to spread it |
| `losing_branch.rs` tolerated a failed contact | Every contact must succeed |
| `survives_restarts_and_a_pause` failed once under load | It passed 51 of 51 runs at a load of 100 to 160 on 32 cores. The cause is still unknown |
