# Checks of agreement that fixes had weakened, and two wrong tests

**Who found them.** Independent readings of the changed tests, by models, and two new seeds of the swarms.

| Check | It let pass | It now requires |
| --- | --- | --- |
| The lifecycle swarm's `has_excluded_branch` | Any spread of a branch that the successor does not cite | A seal, or a restore since the decision and no waiver. What the branch shares with the seal is final everywhere. After each contact, a charger that held the seal and its entries has finalized nothing beyond them |
| `check_agreement` | The final entries after a citation that the charger has pruned, uncompared | Their hashes agree at once, and some party has replayed them by the end of the run |
| `check_requires_a_tampered_entry_from_the_first_half_of_the_drain` | It showed only an inconclusive run | A second test visits the chargers that lack the entry, and both checks must fail |
| `credit_is_conserved_if_the_office_ends_behind_the_first_charger` | Any further inconclusive check | Exactly the two of convergence |

| Seed | Fault of the test | Repair |
| --- | --- | --- |
| Main swarm, 610055 | It required a proof everywhere that was first found 23 hours before the end | A proof from the last two days continues the trace, as a late entry does, and every check must then pass. An older one fails at once |
| Lifecycle with abandonments, 83150 | It took a right refusal of an enrolment for a failure | The refusal passes only if the valley's set has no quorum of active chargers |

Both seeds are now in the default run. None of this changes the product.

## New seeds

With these checks and [the limit on accepts](accept-beyond-the-seal.md), 1,750 new seeds of the lifecycle with abandonments ran, 300 of each other theme, 150 of the main swarm, and 300 each of `split_validators`, `random_forks` and `honest_claims`. Only the last 400 of the first had every later fix of the seals. Two of the 1,750 failed, and were shrunk:

| Seed | Shrunk script | Cause, by reading |
| --- | --- | --- |
| 3500196 | A restored office names a validator whose retirement it has lost, and a second one forks. It has no abandonment | The known stall of seed 97139 |
| 3500004 | An office is restored twice from one backup, and enrols a charger each time without a reservation. A contact then fails on a head's signature | Probably one index for two keys, as after `--only-office`. Not traced further |
