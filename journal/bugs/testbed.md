# Bugs: the testbed

## Checks after a short drain

### `check` compared the office's books with another party's ledger

**Found by** an independent test of the known bugs, by a model.

**Symptom.** `credit_conserved` failed on a correct run that ended with the office behind the first charger.

**Cause.** `balances.csv` came from the office, and `ledger.csv` from the first charger.

**Fix.** If the two differ, the record has `office_ledger.csv`, and the balances must agree with that. Different debits then fail `equal_ledgers`, and different hashes `no_conflicting_finality`.

**Test.** `credit_is_conserved_if_the_office_ends_behind_the_first_charger` in `run_record.rs`, and `compares_the_balances_with_the_ledger_of_an_office_that_lags` in the audit's `checks.rs`.

**Cost.** A second replay of the ledger at the end of such a run.

### Two violations escaped their own checks after a short drain

**Found by** an independent test of the fixes, by a model.

**Symptom.** An observer's change to another hash passed `finality_never_reversed`, and a double debit at the office passed `credit_conserved`. Other checks still failed.

**Cause.** The fixes for [reversals](#check-took-a-lagging-ledger-for-reversed-finality) and [credit](#check-compared-the-offices-books-with-another-partys-ledger) compared only a length, and only hashes.

**Fix.** An observer must keep its hash, and an entry of both ledgers must have the same rows in each.

**Test.** `lagging_ledger_hides_neither_a_changed_hash_nor_a_double_debit` in the audit's `checks.rs`.

**Cost.** None.

### `check` took a lagging ledger for reversed finality

**Found by** an independent test of the known bugs, by a model.

**Symptom.** `finality_never_reversed` failed on most correct runs with a short drain.

**Cause.** `ledger.csv` is the first charger's. An entry that was final elsewhere, and not yet there, counted as reversed.

**Fix.** The record has `late_lengths.csv`. Such an entry is reversed only if its observer no longer holds it as final. It fails `equal_ledgers` either way, so every record that failed before still fails.

**Test.** `short_drain_reverses_no_finality` in `run_record.rs`, and `entry_beyond_the_ledger_is_reversed_only_if_its_observer_has_lost_it` in the audit's `checks.rs`.

**Cost.** One more optional file in the record.

### A cluster's record had gaps in tampered logs

**Found by** the stopped run at [ten times the size](../runs/ten-times-the-size.md).

**How it showed.** `gapless_sequences` and `spending_within_cap` failed on a correct ledger.

**Cause.** A host reported only the entries that became final after the middle of the drain. It assumed that the first charger had all earlier ones, which is false after a stop, and whenever that charger is behind.

**Fix.** Each host reports every entry of a tampered log that one of its chargers has applied, once. The merge drops those that `ledger.csv` has.

**Cost.** One copy of those entries per host. It has not been measured at full size.

**Test.** `leaves_no_gap_in_a_tampered_log_in_which_the_first_charger_is_behind`.

## Enrolments in simulations and replays

### Three failures of the lifecycle swarm

**Found by** a run of the swarm on the new seeds 91000 to 91599, in both modes, by a model. None breaks safety. The first is [fixed](gossip.md#a-retired-charger-missed-a-ledger-key), and the other two come from how the swarm enrols and publishes. The causes are from reading the shrunk scripts.

| Seed | Failure | Likely cause |
| --- | --- | --- |
| 91200 | A retired charger lacks a key that does not exclude it, and stops following the ledger | It was retired before that key reached it. Nobody carries keys to a retired charger, and the change that would exclude it waits for another retired validator |
| 91302, rollout | The same, at a charger that was enrolled after one of five restores | Its index was enrolled twice, which retires it. The swarm enrols without reservations |
| 91547, rollout | A log stalls | The script publishes a plan with a retired and a tampered validator, of four. `validators publish` refuses that plan, and the swarm skips it only once a key change has excluded the retired one |

A later run had the seeds 98000 to 98899, and three that had failed on other code. Each was traced on its shrunk script.

| Seed | Failure | Cause |
| --- | --- | --- |
| 93662, 97124, rollout | A log stalls | A key change excludes a retired validator of a plan that no log needs yet, or that a restore has lost. A second validator of the four is silent |
| 97139, 98785, rollout | A log stalls | A restore loses a retirement and its key change, and a plan then names that validator, with a tampered one |
| 98883, rollout | A log stalls | As 91547 |
| 98303, rollout | An enrolled charger waits for a first plan | The swarm's substitute for the planner looked only at the chargers of the roster. It now looks at all |
| 98797 | A forked log is final at chargers and not at the office | All three honest validators lose their data, and fetch the other branch |

The first two rows have no fix: a key change cannot be undone, and the office cannot know a lost record.
They and the last row have expected failures in `lifecycle/known_issues.rs`.

Rollout seed 120177 stalls too. A plan names one issued validator, two unissued ones and a silent one; `validators publish` accepts it, because
the valley has no installed charger yet. The issued one is retired, and `NeededSets` counts a set that only unissued chargers can complete as
blocked for good, so a key change excludes it. Counting them would let a retired charger read the ledger until they are installed, which may
be never. `key_change_excludes_no_validator_that_a_plan_of_unissued_chargers_needs` is expected to fail.

### A replay with an enrolment panicked at its end

**Found by** an independent test with liars, by a model.

**Symptom.** `sim` and `cluster` with `--enroll-day` wrote neither a complete record nor a report.

**Cause.** A wallet moved credit to the new charger, and the row of `updates.csv` needed a name that the scenario lacks. `differences.csv` had the same mistake.

**Fix.** Both files omit chargers that are not in the scenario. No check reads those rows.

**Test.** `record_is_complete_if_wallets_move_credit_to_a_charger_that_the_scenario_lacks` in `run_record.rs`.

**Cost.** None.

### A top-up at a charger with a lost enrolment aborted a simulation

**Found by** an independent test of recent fixes, by a model.

**How it showed.** `sim --enroll-day 2 --restore-day 3` ended with "charger=8 is unknown, retired or convicted".

**Cause.** A phone knew the new charger, and the restored office did not. The real service chooses other chargers then, but the simulator's clerk signed the request as it came.

**Fix.** The clerk moves such a part to the destinations that the service uses for stopped chargers. Other runs are unchanged.

**Test.** `top_up_at_a_charger_whose_enrolment_is_lost_does_not_abort_the_run`.

**Cost.** None.
