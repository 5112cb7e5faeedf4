# Certificates

**Decision.** A node takes a checkpoint as final on `max(2t - n, n - t + 1)` signers if it has fast quorums under an echo rule, and on a whole quorum otherwise. The rules are in `crates/core/fba/src/certificate.rs`, and the model of plans and closures drives them. The protocol around them is in `crates/core/node/src/checkpoints`, and [transfers](certified-transfers.md) have their own entry.

**Problem.** A charger can finalize only what it holds, so its cost is the cooperative's size times its age. Reviews on paper of a design with signed checkpoints named four traps for safety. They had to be checked before any format depends on them.

## The rules

| Rule | Without it | Invariant that the variant violates |
| --- | --- | --- |
| The threshold is a splitting and a blocking set | With only the blocking size, the two liars that 4 of 5 tolerates certify any head. With only the splitting size, so does one liar in 3 of 5 | A certified head is final at an honest node |
| An owner with another set needs a whole quorum | A required liar blocks that owner alone; or a split plan overrules the honest node that the owner requires | The same; agreement |
| A node signs only what it has finalized | A head is certified before it is final anywhere. That alone showed no conflict | A certified head is final |
| A validator with a weaker set signs nothing | It and one liar are a certificate in 3 of 4 | A certified head is final |
| A signature under a plan ends at the switch to a later one | An owner who refuses the later plan gets its entries | Consent |
| Closed plans certify nothing | Their compromised validators certify any head | A certified head is final |
| The guard holds the latest plan that a log of the valley has entered, and earlier plans have no say | The same while the old plan is open for other logs | A certified head is final |
| Each log keeps its own maximum, in the guard | An older checkpoint, or a lost data directory, reverses finality | Monotonicity |
| Idle logs are certified again under each plan | A node that learns the closure first never certifies them | Certification |
| A node restarts a log from a snapshot only up to its guarded accept, or with an empty ballot | It cannot check its fingerprint, and never votes on the log again | Progress |

## Options

| Option | Verdict |
| --- | --- |
| Signers declare their sets in the certificate | Rejected. A weaker validator does not sign, so the short certificate needs no declaration. The whole quorum still uses those from statements |
| The short certificate under every published plan | Narrowed to plans with an echo rule. Only there do all nodes know one planned set, and know which members require it. A set without one is small: 5 of 7 needs five signers instead of three |
| No certificates under the founding plan | Not needed. A founding echo rule fixes the planned set like a published one, and the model's first plan is the founding one. A log that starts under a later plan has that as its `final_plan` |
| Sign all terms of each log | The next plan is enough: an honest signer has applied `limit_accepts` |
| Raise the ballot from a certificate | Rejected. An accept promises the entries, which such a node may lack. A log has two final lengths instead: the ballot's, which voting and signing read, and the greater one, which everything else reads |

## The protocol

| Question | Decision | Reason |
| --- | --- | --- |
| What is signed | The lengths, and one digest of the hashes | A receiver that holds the entries needs no hash. The others get 32 bytes per log as an attachment |
| Who proposes | One validator per 12-hour round, by rendezvous hashing | Signatures add up only on one checkpoint. A change of plan moves few turns, and a wrong clock or a liar costs one round |
| A proposer without visitors | Proposes up to 16 rounds late | Otherwise a quiet valley would skip most rounds |
| Which certificate travels | The one with the greatest plan, sum of lengths and count of commitments | Checkpoints are only partly ordered, and a summary can afford one number per valley. Each log still keeps its own maximum |
| Where proposals travel | Among the validators' valleys; everywhere after 10 rounds without a certificate | They are useless elsewhere, unless the validators are linked only through other valleys |
| Verify what is final already | Yes, once per new certificate | An unverified one of a high rank would displace the valid ones at every relay |
| The office | Finalizes its ballots, over entries that it has checked | It first only relayed, and in `tenfold` had applied half as much as the first charger. Certified heads were rejected: one that waits for its entries could outlive the closure that abandons its log, and the mirror would need a further guard. The monitor counts no lag for entries whose certificate has overtaken the statements |
| Aggregate signatures | Not built | Half-aggregation saves at most half, and stops a party from sending only the signatures that its peer lacks. BLS needs new keys |

**Cost.** `medium-faults` with `--chargers 100 --area-scale 0.6 --days 5 --seed 7`, before and after. The second build also has the other changes of this format.

| | Without checkpoints | With them |
| --- | --- | --- |
| Time to finality, p50 / p99 | 46.5 / 68.8 h | 46.4 / 68.7 h |
| Bytes per contact, up / down | 4,685 / 34,497 | 4,963 / 37,267 |

## The model

`model/regions/certificates.rs` adds one certifying node to the [model of regions](model-checking.md). It either holds entries and votes, or holds only certificates. Signatures need no state, since an honest node may have signed any prefix of its final head. Byzantine signers also sign a head that the origin never did. Agreement, single credit and the replacement of credit now count certified heads too, and a certified transfer can be cited.

No invariant failed, and each of the eleven defects violates one. The exhaustive cases have 11 to 10,179 states. Random runs combine two logs, three plans, two closures, a fork, a stop, a stricter owner and a lost data directory: 720 by default. The larger logs of `MODEL_CHECK_LARGE=1` pass too. `cargo test -p cowbridge-fba certificates` takes 22 s on a busy machine.

**Wrong guess.** The splitting size seemed to be needed for agreement. Under an echo rule, two liars in 4 of 5 already exceed the fast path's tolerance. What the size adds there is that they cannot forge an honest log.

The model also has the valley-wide plan of the guard, and a validator that leaves the branch of its echo for a certified one.

**Not modelled.** Proposers and rounds, encodings, transfer lists, the contents of a snapshot, and pruning. `tests/harness/certificates.rs` and the swarms cover the first three.

## Limits

- The guard holds a fingerprint of each certified head, so a conflicting certificate reverses nothing that a charger has applied. A charger without the entries cannot see that a longer certificate leaves its earlier one. That takes more liars than the threshold tolerates.
- An owner with a stricter set gets a whole quorum only from phones that have met its charger before.
- A set without an echo rule needs its members' declared sets, which travel in statements.
- A phone takes the certificate of a founding set without an echo rule on a charger's word. A lying charger can replace it on that phone, but not one that the phone has verified.
- A valley of more than 2,048 logs gets no checkpoints.
