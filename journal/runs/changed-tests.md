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

## Second reading, of the changes after 353558b

Every test, fixture and checker with a removed or changed line was read by a model that had not written the change, except the deleted scripts of `tests/known_issues`. It ran only `gateway.rs`. No promise has lost its check.

### Replaced, because the old assertion was the bug or a rule has changed

| Test | Verdict |
| --- | --- |
| `finality_never_reversed` in `check` | Narrower alone, as strict in sum. An entry that the ledger lacks is excused while its observer holds that length as final, but then fails `equal_ledgers`. The exit code is the same, and the swarms demand both checks in the same runs |
| `credit_conserved` in `check` | As strict in sum. It compares with the office's ledger, whose rows and hashes must match the first charger's. Different debits fail `equal_ledgers` |
| `sort_observations` of the testbed | It drops updates and differences that name a charger enrolled during the run, at which it used to panic. Digests still cover those logs; the spread of such updates is unchecked |
| `daily_contacts_during_an_overdue_transfer_send_the_credit_once` | Stricter: 30 kWh on every route |
| `complete_contacts_without_a_sale_never_pass` | Stricter: the exception is gone |
| `handshakes_from_many_hosts_do_not_evict_a_contact` | As strict: it overfills the new pool, and expects its exact size |
| `imported_position_is_corrected_until_a_period_is_closed` | Another rule, checked as exactly: a position can be corrected, unless the roster or a closed period fixes it. |
| `closed_account_is_refunded_once_*`, `debt_that_was_lost_after_a_refund_*` | As strict: the same losses, once the refund is paid. New tests assert the unpaid case |
| Seed 461303 in `random_faults.rs` | Stricter: correct instead of ambiguous |

### Expected failures that now pass

| Test | Verdict |
| --- | --- |
| `returned_grant_takes_no_other_members_payment_*` | The same credit, and equal amounts too, but only after a clerk's `match-grant`. The control, with the other order of imports, is gone |
| `one_charger_cannot_make_a_receipt_look_final` | Stricter: pending instead of not final, with two liars in turn. It does not cover a false receipt under a number that the log really has |
| `rolled_back_office_gives_no_log_a_second_first_plan`, `revocations_beyond_one_page_*`, `pending_sales_survive_damage_*`, `no_remote_start_follows_*`, `session_is_billed_in_full_after_*`, `top_up_whose_mirror_commit_fails_*` | Stricter: more cases or assertions |
| The console's throttle, `Last entry`, commas, accents, dates, uninstalled chargers | Stricter: exact values or errors |
| `test_documented_upgrade_keeps_the_office_package` | Stricter: every command of two pages. `apt` may now refuse one, which is the fix; the last must install |
| The app's twelve known issues | As strict or stricter. Three wait for their text instead of reading it once |
| The other moved tests | The same assertions |

### Another set-up, with the same assertions

| Test | Verdict |
| --- | --- |
| `test_clerk_decides_about_an_undated_row_*` | Narrower: a repeated list keeps its modification time. A list that is written again now waits for a clerk, which new tests assert |
| `manual_delivery_after_an_early_resume_*` | As strict, with an undated payment. The old set-up has a test of its own |
| `early_resume_credits_no_undated_payment_*`, `snapshot_that_includes_memory_*` | Still expected failures, for the cases that remain |
| "credit that the office holds in doubt" | As strict: a courier runs first, because an unheard validator now justifies no retirement |
| `test_migration_hosts.py` | As strict: the member now has the credit that they spent |
| The stations' `harness.rs` | As strict, but every restart now has the checkpoint. A state file of 0.3.0 without one was tried only by hand |
| `waves.rs`, `slots.rs`, `mirror_is_marked_*` | As strict. The order of waves no longer varies by seed, because it is fixed |
| `wallet_is_answered_during_a_refresh_*` | Stricter: the wait has a timeout |
| `retry_office_command`, `losing_branch.rs`, `add_office_restore` in `bursts.rs` | Stricter: one excuse each is gone |
| `test_replaces_a_charger_*`, `validators_change_before_a_retirement_*`, `refuses_a_later_version_*` | Stricter: more assertions |
| All others | Helpers, imports, signatures, a renamed column or a new field. No bytes of the test vectors changed |

### New tests that were widened after their first run

| Test | Verdict |
| --- | --- |
| `random_outages.rs`: 32 s of excess instead of 27 s | Justified. The 27 s are promised only while the station is connected, and `random_faults.rs` still demands them. The bill stays exact. The manual now states the third interval |
| The witness of `small_errors_bill_no_more_than_*` | Justified: the manual had both tolerances before. It checks that a bill is plausible, not that it is right. It only prints the number of overbilled sessions, so that could rise unnoticed |

### Older loosenings, against the promises

| Test | Verdict |
| --- | --- |
| `lifecycle_run.py` turns automatic plans off | Acceptable. The successor rightly waited for its wave, and no check changed. The other load runs keep the plans on. No run on real processes has an automatic plan during a release and a key change |
| `promise_checks.py` allows `RateLimited` at one charger | Justified by the limit of 64 open sessions per driver, but wider than needed: it counts no sessions, so a false refusal there passes. Everyone must still be served after the drain |
| It allows `OutOfService` there | **Wider than needed now.** It was for 1,024 open sessions. At 64 each that takes 16 drivers, and no run has as many. Only an earlier release in the rolling upgrade can reach the limit |
| The swarm's continuation | Sound. It applies only if `equal_ledgers` alone fails, and only for entries of tampered logs or late deposits that became final in the last four days. Every check must then pass. Equality is promised only after enough trips |
| The swarm's delivery stops | Sound. Only a driver who has met no surviving honest charger for four days gets one, and nothing is promised for an undelivered entry. Five regression seeds keep the stop for all drivers |
| `wallets.mismatched` | Sound. A phone must deduct a receipt that the office may still bill. The tolerance is only the unused part of such payments, and a test shows that an invented debt counts. Only two tests assert this counter; the swarms do not |
| The phone fuzzer's bound | Sound. It grows only by the requested amount, on the two channels that an undelivered payment could have used. Each payment must still be at most the request |

### Promises that the manual now states more weakly

| Promise | Change |
| --- | --- |
| Chargers reach finality without a manual plan | Without a mirror, a reboot or a clock step of over 2 s before a log's first plan needs `validators start` |
| The office replaces validators automatically | Not if their owners' settings would block the plan |
| Weakened validators raise an alarm | Not if the unretired chargers allow no more tolerance |
| The ledger key changes after a retirement | A silent retired validator is spared until those that are heard suffice |
| A station's timestamps are ignored | They measure a downtime and date profiles. Bills need its clock to run. With a wrong clock it must count a profile from the transaction's start |
| Only plausible rises are billed | If no clock shows a downtime, one step may be as large as `offline_timeout_s` allows |
| A phone keeps the entries of its receipt | Not on a full disk, so the sale is lost if the charger is destroyed |
| A transfer order executes at most once | More can move after a change of key, and a declined request can execute after a lost data directory |
| A payment that a tampered charger never writes counts for 60 days | And then until its next report |
| Wallet and office agree on the balance | With an office of 0.3.0, a top-up is shown only after a charger has reported it |
| A repeated import changes nothing | An undated list without IDs that is written or uploaded again waits for a clerk |
| With the mirror nothing is lost | No payment, decision or signed record |
| `restore` takes the newest treasury | It refuses if each has commands of its own, unless one was restored after the other's last change |
| A restored or copied office conflicts with no lost record | Except after a snapshot with memory and without a mirror, until its clock is stepped |
| A replacement is enrolled at once | After a restore or reboot, only once two thirds of the validators are upgraded |
| Connections cannot evict a paying phone | A visitor with 64 addresses can, or with 256 during its handshake |
| A trial starts only on an idle charger | After a day, sessions may be open |
| Validators upgrade in waves | In a set of four, a silent one holds up the others until it is replaced |
| 0.2.0 works with later releases | After activation its phones carry no votes |
| An overdue log gets its authorizations everywhere after 72 h | After three to four days |
| Gapless numbers need nothing; overlap suffices for agreement; a bill is bounded by the power; a retirement can be cancelled; no promise needs online contacts | Each now has the exception that another page already had: a restored disk image; `--others-never-ran` and `--only-office`; `meter = "full"`; a theft; first finality and the books |

### New tests that can fail now and then

No new test needs a fixed port, or a variable, file or tool that `.ci/run` lacks.

| Test | Verdict |
| --- | --- |
| `restored_file_does_not_get_the_inode_of_the_deleted_binding`, and `*_counter_file` | **A race.** If another thread or process frees a lower inode just before the file is created, the file gets it twice. Each test frees 256 while the other runs. The same system calls in Python failed 7 of 1,200 times, on ext4 at a load of 80. Repaired: most of 20 trials must differ |
| "a restored unpaid payment does not date a later receipt" | **It lost its start at noon** when it moved. It compares the days of two clocks, so it can fail around midnight. Repaired |
| `test_password_change_throttles_wrong_passwords` | Six page loads and five hashes must fit into 60 s. Low risk |
| "the app follows and stops a session after 520 polls" | 520 negotiations must fit into the test's 300 s. Low risk |
| `connectivity_checks_do_not_evict_a_handshake` | It must end within the handshake's 10 s. It took at most 0.13 s in 15 runs at a load of 80 |
| `trial_that_starts_while_the_stations_are_offline_*`, "follows a session again after leaving its Wi-Fi" | Fixed waits of 1 s and 2 s. A delay can hide a bug, and should not fail them |
| `copy_of_an_office_of_0_3_0_*`, `restored_office_keeps_a_mirror_of_0_3_0_*` | They need a temporary directory with creation times |

## A race in a test

`test_retired_charger_receives_later_entries_and_reads_none` read a report right after the office's last contact, and failed 1 of 120 runs under load. Reports follow the next round of duties: in that run, `run-duties` gave the expected value without a further contact. The test now runs them first, as `spread_updates` does. No second reader has checked this, or the two repairs in the table above.

Nor has one checked `test_column_of_classes_is_no_direction`, whose classes are now ACDB and CDCD because a column of A, C and D is refused on purpose.

## Third reading, of the changes after d4a583e0

Every test, fixture and checker with a removed or changed line up to c6992a1f, and every new test, was read by a model that had not written the change. It built and ran nothing. No test was bent to pass. One is weaker, because a rule has changed.

### Replaced, because a rule has changed

| Test | Verdict |
| --- | --- |
| `test_cumulative_list_raises_no_doubt` | **Weaker.** Its list now has `transaction_id`, so it no longer shows that a list without IDs can grow without a clerk. Justified: an expected failure had the same input and the opposite expectation. A new test asserts both decisions of the clerk |
| `test_clerk_decides_about_an_undated_row_*` | The same rule, checked as exactly: 2 doubtful rows instead of 0, and the same final amounts after a merge |
| `manual_delivery_after_an_early_resume_*` | As strict: the same assertion, and the release is now asserted. Its payment was never delivered; the old set-up is now held, and has its own test |

### Expected failures that now pass

| Test | Verdict |
| --- | --- |
| `visitor_with_many_addresses_does_not_evict_a_contact` | Stricter: 254 addresses instead of 64, in every phase. The count no longer follows the pool's size, so it shows nothing beyond the packaged /24 |
| `replayed_answer_without_a_grant_*` | The same assertion, but the test sets the revision itself. `wallet_answers.rs` shows that the service does |
| `early_resume_credits_no_undated_payment_*` | Stricter: it also asserts the hold, and that nothing is delivered. The control with a late `resume` is gone |
| The scripts of a clock step, an unqueued pause and an undone host change | The same cases with exact values, but in one process. No test has them on real processes now |
| The script of a restore on a former machine | Narrower. Its successor has no second machine and no grant: it asserts only that a payment is held after 10 days of downtime, and not after 10 minutes |
| `session_that_arrives_after_the_refund_*`, `decision_forgives_no_session_*`, `late_deposit_without_a_sale_*`, `rehearsal_with_an_import_*`, `retired_charger_gets_each_key_*`, `test_next_list_that_overwrites_*` | The same bodies |

### Another set-up, or another check

| Test | Verdict |
| --- | --- |
| `is_sample_request` of the stations | Stricter: only the request of the station's OCPP version counts |
| `check_service_recovers` | Stricter: `OutOfService` is no longer allowed |
| Testbed's `clerk.rs` | Stricter: it redirects a top-up only if the scenario has a restore |
| The swarm's `publish_awaited_first_plan` | No assertion changed, but the drain also publishes a plan for an enrolled charger, since seed 98303 stalled. Acceptable: the swarm runs no planner, and `new_logs.rs` shows that the real one starts such a log |
| All others | Helpers, imports and visibility |

### New tests

None has a sleep, a fixed port, or a variable or file that `.ci/run` lacks. The Rust tests use simulated clocks and seeded generators. The office service's keys and epochs are random, as before, so its files in `/dev/shm` do not collide.

| Test | Verdict |
| --- | --- |
| `advance_silent_pause` in the stations' `profiles.rs` | **It does not compile at c6992a1f.** It calls `is_sample_request` without the version. Repaired |
| `test_next_payment_repays_the_chargeback_of_a_paid_refund` | It has no control, and any failed command raises the expected `AssertionError`. A broken set-up would pass. Repaired: only the known wrong amount counts |
| `test_old_phones_carry_votes_after_a_forced_activation` | Real processes, with five tours for each step. Low risk. Any count but 2 is the expected failure, also 0 or 3. Repaired |
| "a receipt is stored if only the entries that come with it do not fit" | It does not assert that a write was refused, so it would pass if the file had another name |
| `restored_office_with_an_old_ledger_*` | Any error passes its middle assertion. The last one names the cause |

### Promises that the manual now states more weakly

`docs/promises.md` is unchanged.

| Promise | Change |
| --- | --- |
| A phone stores a receipt's entries before the receipt | With full storage the app now stores the receipt without them. `docs/reference/app.md` says so, and promise 1 has since got that condition |
| A payment list can be corrected or extended | Without `transaction_id` or `date`, its earlier rows wait for a clerk |
| A CSV file that was accepted stays so | Not with an empty status beside confirmed rows, a refund in a list, scientific notation, or another account's IBAN in the title rows |
| `resume` releases undated payments of the last day | They wait up to 7 days after a reboot or on a new machine. So do all old payments if the office has not run on that machine for an hour |
| `restore` keeps a restored treasury that has commands | Only if a backup or mirror from after its restore is named |
| A payout correction can be repeated after a restore | Only in its original order with the host changes |
| A new charger starts at once | It waits under retiring validators, and a cooperative from before 0.3.0 refuses its enrolment. Dead chargers must be reported before any is replaced |
| A validator can be retired once the switches are final | Only once the new validators have accepted them |
| 8,192 chargers can be enrolled | Half of the indexes beyond the founding roster are for reservations |
| Surplus credit has three causes | Also an advance that is forgiven after its dispute |

## A tap that missed

"a restored phone locks out the lost one" failed once under load: its confirmation never opened. In 24 of 24 probes the button moved twice within 250 ms after the point at which the test taps it: by 236 px when the offline copy was ready, and by 50 px with the office's first reply. The failure itself was not repeated. The test now waits for both, and no assertion has changed.

## Fourth reading, of the changes after c6992a1f

Every test, fixture and checker with a removed or changed line up to 52cc72f0, and every new test, was read by a model that had not written the change. It built and ran nothing. No test was bent to hide a failure. Three station tests are weaker because two fixes were undone, and two restore tests have an easier set-up.

### Weaker

| Test | Verdict |
| --- | --- |
| `power_returns_after_a_step_of_the_stations_clock_*` | **Weaker.** Its two cases without a reply to the sample request are gone. One is an expected failure, and that with an earlier pause has no test. Two cases with a restart are new |
| `outage_without_a_queued_sample_*` | **Weaker for the driver.** Its successor `frozen_register_gains_no_time_*` has 12 cases instead of 6, but requires the stop of a paused car that the old test forbade. The README lists that bug |
| `repeated_sample_and_slow_probes_*` | **Removed.** The repeated sample is an expected failure, with another status and no check of the remaining time. The delayed `GetConfiguration` has no successor |
| `held_payment_gets_the_price_*`, `second_restore_on_one_machine_*` | The same assertions, but both failed until a phone's contact was added before the restore. Justified: a command alone no longer ends a downtime, and `command_in_an_abandoned_directory_*` asserts both cases |
| The expected failure `car_that_pauses_*_after_queued_samples` | Its old control now fails. The new one also lacks the samples in the pause, so the test no longer isolates the queue |

### As strict, or stricter

| Test | Verdict |
| --- | --- |
| `sales_become_final_from_the_first_charger_on` | As strict: the exact list of plans now has one at the third charger. Its absence was the bug |
| `late_deposit_repays_the_members_share_*` | Stricter: the same body must now pass |
| `test_next_payment_repays_the_chargeback_*`, `test_old_phones_carry_votes_*` | Stricter: only the known wrong value is the expected failure |
| `profile_stays_absolute_*`, `test_refuses_a_row_that_lacks_*`, `lost_price_ends_*`, `enrolment_that_cannot_wait_*`, `unheard_validator_is_retired_*` | Stricter: more cases or assertions |
| `recovery.spec.ts` | As strict: two more waits, each for a condition |
| All others | Arguments and imports |

### New tests

None has a sleep or a port of its own. The Rust tests use simulated clocks. The office's keys are random, so its files in `/dev/shm` do not collide. The Python tests use today's date, but no assertion depends on it. No assertion was found that cannot fail.

| Test | Verdict |
| --- | --- |
| `car_that_pauses_*_after_queued_samples`, `*_after_samples_in_the_pause` | Each negates a case of `frozen_register_gains_no_time_*` with the same arguments, so no fix can pass both. They record a trade-off |
| `refund_of_a_dispute_returns_no_surplus_*` | It expects a refund of 0 twice, and does not assert that a debt was written off |

No Python, browser or process test was found that the further plan at a rollout's third charger would break. The common fixtures issue every founder's key before the first contact, and `rollout.rs` starts with four chargers and waits for a state, not for a count of plans.

## The late close in the check of the books

The change was read by a model that had not written it, and run against ten injected histories, which are now `tests/robustness/test_late_sale_check.py`.

**It was weaker than it had to be.** It counted open payments per driver, so any open payment of the listed driver excused any final sequence number. Six histories that the old check refused passed: a closed sale before or after an open one, a late close listed twice, an open or a closed payment of another driver, and another amount. A late payment that is listed twice passed both checks.

The check now requires the listed payment's own driver and amount, and no duplicate, and that each final close still follows an open payment of its driver and amount once the listed payments are removed. All ten are refused. The export does not name a close's payment, so two overlapping sessions of one driver and amount can still be confused.

## Fifth reading, of the changes after release 0.4.0

All verdicts are by models that had not written the changes.

### Late repayments in the checks of the books

Under load, the allowance run failed in 3 of 6 runs of release 0.4.0. A deposit that a retirement overtakes repays its driver's advance, as documented, but the checks knew only the final ledger. They now add that repayment. The review used four recorded histories, one with a late repayment of 13,430 Wh, and no new run.

- **Without a late repayment, the checks are together as strict.** The phones' check starts from `granted_wh`, which `check_top_ups_credit_once` compares with the purchases in every run.
- With or without one, an error of 1 Wh in the granted or spent energy, or of one minor unit in the debt, is refused. So is a repayment that is missing, listed twice, final, or has another amount, driver or charger.
- **With one, they are weaker.** The repayments come from the office's own index, so one that the office invents there and in the books passes, up to the driver's final advance at a retired charger. Surplus credit is bounded by the repayment, not computed, and no recorded history has any.
- Two new bounds could have failed a correct run, by the source of the accounting, and are corrected. The debt of a driver with surplus credit can include an overdraft. Adjustments can exceed one minor unit if energy beyond the credit was rounded per session, so a driver with an overdraft or a forgiven debt has half a unit per session. They had no bound before.

### Other tests

| Tests | Verdict |
| --- | --- |
| `sale_in_the_minute_of_a_host_change_*` | **Weaker.** `position_divides_the_minute_of_a_host_change` passes `first_entry`, which the old test did not. Without it, a sale in the minute of the import that is final an hour later still goes to the former host, as `docs/reference/hosts.md` says, and no expected failure records that |
| Stations' `safe_defaults`, `store` | Still exact, but the default pause is 12 hours and was 2, so a false pause lasts six times as long |
| `test_stale_copy_of_the_office_*` | Stricter: it asserts the hold and the release, then the same amounts |
| `trips`, `office_answers`, `credit`, `recovery_codes`, `audit_log` | As strict or stricter. Four expected failures are plain tests. One in `credit` stays, and is now called a limit |
| `new_logs`, `retirements` | As strict. The old cases delete the mirror's ledger, and new ones keep it. The loss of every copy stays an expected failure. The alarm lists omit `no_mirror`, which `test_monitoring.py` asserts |
| `repeated_decisions_give_each_member_the_same_credit` | Was weaker, and is repaired: it requires an automatic match of every payment that was never moved |
| `random_outages` | Its exemption was wider than the rule, and is narrowed. It passes 200,000 seeds |
| Other tests of books, restores and stations | Each changed amount follows from a stated rule. A test that waited for a timeout asserts the hold, then the same result after a release |
| Harness tests of the formats; `app/tests` | As strict, or their behaviour is gone with wire version 2 |
| Other bank tests | Judged from the descriptions of the changes, not line by line |

The external load checker was adapted, and nobody else has read those changes. Of 15 runs, 13 had no violation. The other two showed a wallet bug that is fixed, a known issue with clocks, a late repayment and an error of the script.

### Reproductions whose set-up a deliberate change broke

| Script | Change | Project test |
| --- | --- | --- |
| `fee_column_fails_bank_balance.py`, `swiss_bank_exports_refused.py` | An unclassified column needs a confirmation | `test_suggested_mapping_reads_an_export_once_it_is_confirmed` |
| `address_status_column_refuses_export.py` | The same | `test_status_of_an_address_does_not_refuse_an_export` |
| `truncated_csv_credits_partial_amount.py` | The same | `test_refuses_a_download_that_ends_within_an_amount` |
| `empty_connection_hides_no_updates_alarm.py` | The standing alarm `no_mirror` | `test_empty_connection_does_not_clear_the_alarm_no_updates`. The first replacement read no alarm |
| `corrected_clock_postpones_retirements.py` | The same | `corrected_charger_clocks_postpone_no_waiting_time`, to which the sale at the successor was added after this reading |
| `upgraded_cooperative_installs_under_founders.py` | No peers of 0.2.0 | `retirement_waits_for_an_unissued_log_under_the_founding_set` |
| `automatic_plan_names_outdated_chargers.py` | The same | `charger_that_cannot_read_the_active_format_is_no_candidate` |
| `activation_silences_old_phones.py` | The same | `test_activation_waits_for_old_chargers_and_not_for_old_phones` |
| `written_off_grant_stops_delivery.py` | `resume` releases no payment of the restore day | `late_payment_cancels_the_write_off_of_its_grant` |

## With checkpoints, successor logs and the reserve

Each was checked by a model that had not changed it.

| Test | Change | Verdict |
| --- | --- | --- |
| `statements_of_a_valley_wait_until_the_charger_can_verify_them` | Its bound depended on the remainder after the last block, which a longer summary moved | First loosened. Replaced: on 130 windows, no such statement precedes or displaces an entry. It fails under a mutation. Stricter on order, but it reads the upload, and not what the charger then holds |
| `restarted_office_raises_an_exhausted_cap_within_the_total` | Caps rise in smaller steps | First loosened. It now asserts the exact caps, and the original factor after a second fitting |
| `successor_starts_at_once_under_idle_validators` | It asserted the start under validators whose loss was not reported yet | Sound. Two tests assert the wait, and the immediate start under an earlier release |
| The expected failures of blocked logs | They assert the stall, the decision and the recovery | Recovery now needs the treasurer, by design. Two end with credit in doubt instead of its replacement. **Weaker:** the two of a lost vote became one, which asserts neither finality nor replaced credit, and the controls are gone |
| `Cooperative::converge` | Final equals held, and no entry waits | As strict for an applied log |
| `equal_ledgers`, `receipts_durable` | They exempt abandoned logs | Wider than needed: the digests omit such a log whole. Sampled sales cover its earlier part |
| `trips.spec.ts`; `estimated_served_share_rises_with_the_caps` | Set-up only | No assertion changed. The first no longer runs with the default reserve |
| `records_precede_entries_once_too_many_wait` | The rule now holds only for a charger that names no valleys; a new test has the new rule | **Weaker.** It counts records sent instead of stored, no longer asserts that some sellers stay pending, and does not assert that the charger names no valleys |
| `test_ledger_key.py` | Excluded chargers export with `--allow-incomplete`, since a certificate tells them what they cannot read | As strict on secrecy. Their plain export is no longer asserted |
| `test_run_covers_every_fault_and_operation` | It failed in one of two runs: twelve random faults had all missed the journal, now one of more files | Each server's journal is now also damaged once per round. Stricter |
| `equal_ledgers` | A charger whose windows add up to less than twice the ledger needs only the certified heads | Weaker by design. The threshold reads the run's own `ledger_bytes` counters, so an inflated ledger widens it |

## Sixth reading, of all changes after release 0.4.0

Two models that had changed none of these tests read them at commit 093aa4ed, and ran nothing. They found successors by name, so a stricter one may exist.

### Checks that had become weaker

| Test | What it no longer showed | Outcome |
| --- | --- | --- |
| The lifecycle swarm | After any restore, a duty may return `LedgerIncomplete` until the run ends. It should be an error at the last visit to the office | It hid a bug: [backups lacked the ballots](../bugs/restore.md#a-backup-lacked-the-ballots-so-a-restored-office-forgot-what-was-final). No error is tolerated now. With a backup of release 0.4.0, the ledger must be complete at the last visit |
| The swarms' `check_irreversibility` | A missing hash below a snapshot's start passes, and `check_agreement` makes up for that only among intertwined chargers | It follows the hash chains that honest chargers have finalized, and an unknown ancestor fails |
| The model's `has_converged` | One final head beyond a cited head exempts the whole abandoned log | Only the entries beyond the cited head are exempt |
| The model's `allows_double_booking` | It omits the new invariant in all runs with a forking origin and a Byzantine node, which is wider than the known issue | The switch is gone, and the invariant holds in all runs. Those with a forking origin and a Byzantine node model only an office that has the seal |
| `check`, with tariffs | The lower bound of a debit uses the lowest price so far, so an undercharge can pass | The bound is the price of the hour by the charger's clock, in the tariff that it held or a later one. After a crash or a lost disk, any earlier tariff still counts. A new test finds a sale at the base price, the former price and the night price |
| `test_activation.py` | That the wait for old chargers survives a restart of the office | It checks the refusal with the office stopped, and again after its restart |
| `test_bank_exports.py` | A word that seems to confirm a credit, in payment lists; an undeclared export of only credits | Two new tests. The word waits until it is classified. The export blocks the close until the whole export is imported |
| `host_changes.rs` | A second restore after a late change | Restored, for two hosts, with and without a backup of the change |
| `pause_in_a_downtime_is_no_frozen_register…` | An unchanged register in the queued readings | A new test has the unchanged register. Unlike release 0.4.0, the charger stops that session and bills 100 Wh: a frozen register sends the same messages, and doubt is settled in the driver's favour |
| `test_viewer_can_change_nothing` | Whether a viewer may download a host's file | It asserts the exact set of allowed paths. A new test downloads the file as a viewer, which the manual permits |

### Weaker, because the remedy differs from what the old test expected

| Former tests | Now |
| --- | --- |
| A lost echo, a lost vote, a blocked set, refusing validators, an exhausted write budget, a lost cited record | They assert the stall, and recovery after the treasurer abandons the log. Credit can end in doubt. The last two have lost their controls |
| `successor_starts_at_once_under_idle_validators` | The successor waits until the validators sign again |
| `block_that_no_phone_has_carried_survives_a_restore` | It needs a mirror, or the block again |
| A sale in the minute of a host change; a slow clock; a change that no phone has carried | The treasurer supplies `first_entry` |
| A false pause; a pause without timestamps | The session ends after 12 hours. The old tests expected a stop after one, and power that returns |
| A profile at a station with a wrong clock | The bound is one more payment |
| A car that pauses in an outage; a downtime that no clock shows | Inverted: the session stops, and the energy in doubt is not billed |
| A stale share in `many_hosts.rs` | Shares are gone. A changed scenario is rejected at the merge |

### As strict

`repeated_restores.rs`, `lost_grants.rs`, the stations' `profiles.rs` and `faults.rs`, `rolling_upgrade.py`, the tests of the new index limit and of `MeterValueQuery`, the audit's agreement, completeness and convergence, and the browser tests. The successor of `concurrent_key_changes_leave_thief_reading.py` is too, but runs in one process and only under format 4.

Not read: inline test modules, the audit's record and report, most of the testbed's source, and assertions that were both added and loosened after commit e6e34a5e.

## The upgrade by phone

The rehearsal failed once under load, with one purchase refused as `RateLimited` at the charger that closes no session. A slower installation means more purchases, and 64 open sessions per driver are the documented limit there. Its phones now stop buying at that charger before the limit, as they do where they lack credit. Every purchase must still be served in full.

## Seventh reading, of the changes from 42580adb to 97e4f7b7

A model that had changed none of these tests read them, and ran nothing.

### Weaker

| Test | What it no longer shows |
| --- | --- |
| `validator_that_requires_a_charger_makes_it_apply_the_valley_only_after_a_stall` | That the charger waits four days: it may begin after two. The upper bound is stricter, 8 days instead of 12 |
| `check_price_paid_is_at_most_price_shown` (new) | For a cloned wallet, any unanswered offer at that charger covers a receipt, however old it is. Since the reading, an offer that began after a phone got the receipt does not. Other drivers' answered sales are checked against their own offers |
| The model's two abandonment counterexamples, now positive tests | The remedy differs: the validators still decide the other branch, and only an office with the seal refuses it. The tests assert both, and an expected failure covers the office without the seal |

### Rust tests tightened after the reading

| Test | The finding | What it checks now |
| --- | --- | --- |
| `validator_that_requires_a_charger_…` | It restarted the charger only after the stall | It restarts it every second day. A node opens with the default budget, which had hidden the stall, so the charger's own valley now exhausts that budget. With the file `awaited-votes` removed before each restart, 0 of 8 payments become final and the test fails |
| `contact_runs_during_the_slices_of_a_backlog_…` | It looked for the answer only after the last slice, in an office with no entries | With four final sales unbooked, a contact is answered for each entry but the last, while the backlog remains. A whole refresh of the same backlog answers none |
| `trial_that_starts_while_the_stations_are_offline_needs_a_sale` | It waited for an exact contact count, so an extra contact caused a timeout | After each of three visits it waits for a higher count, with 0 sales. It passed 20 of 20 runs |
| `flood_makes_no_charger_apply_a_further_valley_after_days` (expected failure) | Any panic satisfied it | It expects the message that charger 5 applies an optional valley. The run continues after that, so any other violation fails the test. Forwarding the panic's message did not work: a scoped thread replaces it |

### Process tests that depended on timing

| Test | The finding | What it does now | Runs that passed |
| --- | --- | --- | --- |
| `test_money.py` | The counts of prices, contested vouchers and reserve grants depend on the scheduler | It extends the load until all are met. Two of four further runs with `ROBUSTNESS_ROUNDS=0` needed that, and all four passed | 36 of 37 |
| `test_ledger.py` | Each export had one attempt, a status could be missing, and nothing awaited receipts at E, F and G | It runs further rounds until each condition holds | 16 of 17 |
| `rolling_upgrade.py --by-phone` | The limit of an installation counted only phone steps | It fails only after both 200 attempts and 600 s | 4 of 4 |
| `test_carried_upgrade.py` | The four pairs of old and new releases depend on timing | Unchanged: it needs one sale per pair, and the fewest in those four runs were 247 | |

Both failures came at the same moment, in `enroll-charger`: the virtual machine was resumed after a pause, and its clock was stepped. An office treats that as a reboot, so a process test with an office can fail if the clock is stepped during it.

### As strict, or stricter

| Test | Verdict |
| --- | --- |
| The upgrade rehearsal | As strict: it counts attempts, so it stays within the 64 sessions, and those are closed before the final purchases. It has gained the balance checks |
| `check_payouts` | As strict: a run that forks records that fault. Without a fork, nothing may be withheld |
| `has_copy_without_seal` | Stricter: the runs that omitted the invariant now check it for an office with the seal, and the others check both offices |
| `transfer_that_the_lists_…` | Stricter: the same credit with no entry held, then the whole history, and no second spending. The start from a snapshot that it asserted was the bug |
| `request_for_secondary_statements_…` | Stricter: neither case may apply the valley |
| Former expected failures of `reconcile`, hosts' rates, abandoned logs, vouchers, certificates and requested statements | The same or more cases. The controls of the books' tests are gone, which a passing test does not need |
| `tests/known_issues` | Its list of cases was empty |
| `check_irreversibility`, `has_converged`, the lifecycle swarm, the price floors of `check`, the swarm of distant liars, the named errors | Stricter |

Not read: the Kotlin and app tests, `scripts/test` apart from its steps, most inline test modules, the helper functions of the files that were split, the testbed's source apart from its late ledger, and most new Rust tests. Moved Rust tests were compared by name and body with a script. Assertions that were both added and changed within the range were read only in `requested_statements.rs`, the upgrade rehearsal and the price check.

## Two failures that did not repeat

| Test | Cause | Fix |
| --- | --- | --- |
| `silent_validators_are_replaced_beyond_the_founding_slack`: the first sale was not final | About 5,000 repetitions passed. The virtual machine had been paused during that run, and its clock stepped. That ends the office's lease, as a reboot does. Removing the lease after the first or third installed charger gives the same result, with the alarm that names `office validators start` | A simulated machine has a fixed boot time. A step of the real clock can still fail a test on real processes |
| `test_stop_is_not_acknowledged_unless_it_is_stored`: `Address already in use` | Another program took the port between two starts | The fixture holds the port |
