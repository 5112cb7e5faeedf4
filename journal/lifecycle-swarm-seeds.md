# Three failures of the lifecycle swarm

**Found by** a run of the swarm on the new seeds 91000 to 91599, in both modes, by a model. None breaks safety. The first is [fixed](retired-charger-key.md), and the other two come from how the swarm enrols and publishes. The causes are from reading the shrunk scripts.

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
