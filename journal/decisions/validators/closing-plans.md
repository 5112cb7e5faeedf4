# Closing a plan

**Decision.** A closed plan only proposes. Its validators go on voting, and the plan that closed it runs federated voting once more,
on a side of its own: a node *ratifies* what the old validators have decided, also after a stop and against the branch that it follows.
The office *seals* a stopped log before it replaces credit there. Closures are in the guard.

**Problem.** In 0.2.0 a closure asked the newest plan for an ordinary vote, on sight. Three stalls of honest logs followed from that (K1 to K3):

| | Cause | Now |
| --- | --- | --- |
| K1 | An old validator dropped a log once the switch was final *at itself*, although the new validators could learn it only from that claim | It drops the log once a quorum of the closing plan claims to have accepted the switch |
| K2 | Nobody voted under a closed plan before it had validated a switch entry, which can lie behind a transfer that waits for the same rule | The rule is gone. It only saved statements |
| K3 | An on-sight vote ends with a stop and goes to the first branch seen, so it cannot confirm what was already decided | A ratification follows evidence, not sight |

The common cause: the old plan can finalize at any charger that has not heard of the closure, so the new plan is not free to choose. It must
adopt the old decision, and still agree with itself if the old validators are compromised and show two.

## Options

| Option | Outcome |
| --- | --- |
| Accept on the old plan's word; finalize on the new plan's accepts | The smallest change. A compromised old plan then splits honest accepts. That loses convergence, and with two later plans agreement too: a blocking set of the first passes one branch on to the second, while its quorum finalizes the other. Rejected on paper |
| The office names the branch | Simplest of all, and safe. But finality would need the office |
| A view change: each new validator computes the one branch that may be final, from frozen old votes | Works for votes on sight. Under an echo rule two branches can both stay possible for good. Rejected on paper |
| Reuse the vote of the echo rule | A validator of both plans may have voted for the losing branch, and cannot vote again. Rejected on paper |
| **A fourth side** | Absent from statements and guards while unused |

## What the decision needs besides

**Every closing plan since the entry's own ratifies it.** Chargers differ in the closures that they know. With the last one alone, two sound plans
ratify different branches of a compromised third (`Defect::SingleRatifier`); 0.2.0 had the same gap between two "newest" plans. The price: a log that
is two closures behind needs both sets of validators.

**Seals.** Since ratification outlives a stop, old validators who are compromised later could spend credit that the office has replaced. A closure
therefore lists the logs with replacements, of which nothing is ratified without a seal. A seal names every head that no stopped quorum
excludes. Under a closed plan the office replaces only what no sealed head spends, and only after a quorum of each ratifier has said that it holds the seal.
Without that wait the checker finds an overspend (`Defect::UnacknowledgedSeal`). A seal is signed once, from the first stopped quorum, so a
Byzantine member of that quorum can leave more credit in doubt than it can under an open plan.

**The guard** holds each valley's first open plan (K6). A charger whose data lacks that closure concludes nothing in that valley until phones bring it.

**Lost claims** (K7). The guard has a fingerprint per side. A node now also looks for it among the branches that members claim, and publishes the
claim again without following that branch. The same mechanism holds a vote or a ratification on another branch. Fingerprints shrank from 6 to 4 bytes, so
that three of them fit where two did. They are keyed, so each try of an attacker costs a signed branch that a member must back, for a chance of 2^-32.

One case stays open, and no guard of fixed size can close it. A validator echoes `a`, and later `a·b`; only the liars ever get `b`; the validator loses its
data. A fingerprint of `a·b` does not reveal `a`. Nor can it infer `a` from the others: with one echo fewer than a quorum, a conflicting quorum is
possible. Such a validator counts like a destroyed one, for that log.

## Model checking

`crates/core/fba/tests/fba/closures.rs`, with the production `Succession`. Invariants: agreement, convergence, progress of honest logs, single credit, and no
replacement of what a final entry spent.

| Case | States, no violation | Rule removed | Violated |
| --- | --- | --- | --- |
| The closure arrives at any time | 28,413 | Handover (K1) | Progress |
| Two logs cite each other | 144,198 | Echo without a switch (K2) | Progress |
| A fork while the closure spreads | 38,887 | | |
| A stop, a seal and a replacement while it spreads | 728,507 | Ratification after a stop (K3) | Convergence |
| The old plan is compromised; a data directory is lost | 6,512 | Closures in the guard (K6) | Agreement |
| The same with a replacement, before or after the closure | 22,422 | The seal; its acknowledgement | Replacement |
| A fast quorum and a lost data directory | 2,005 and 9,629 | Recovery on another branch (K7) | Convergence |

Random runs combine three plans, two closures, forks, stops, mutual transfers, replacements, an owner's requirement and a lost data directory.
The model has no authorizations and no enrolments, so K4 and K5 are the swarm's.

## A model's review

A model that had not written the change tested it with `echo_rule.rs`, `mixed_closure.rs` and `random_forks.rs` in the harness. The last found no
violation in about 1,500 seeds; both faults came from reading. Its reach is modest: without detached votes, detached ratifications or ratification under a
seal, 4, 1 and 2 of 200 seeds fail.

| Fault | Fix |
| --- | --- |
| After a branch switch, one tally counted a detached claim for the length that it shared with the *old* branch. Three echoes then finalized where four are needed | The switch cuts those lengths back, as it does the members' |
| Under a closure of 0.2.0, two upgraded validators of four ratify, and so sign version 3. The other two can neither read nor complete that, so all their logs stall until the upgrade | Ratify only once a quorum of each ratifier reports format 3. Waiting for the activation was rejected: the report of a stalled log never reaches the office |

The guard's size test now has votes on 1,800 of 5,400 logs. A backbone validator, or one whose secondary statements are requested, votes on all. With every
log 2,000,000 entries long and thousands behind, 128 kB then hold about 4,800 logs (computed), where 0.2.0 held 5,400.

## Retirements behind a closed road

On `closure` 3, the retirement of a destroyed charger overtook 174 of its receipts, whose phones were behind the closed road. The validators stopped the log first, which broke promise 1.
A retirement now waits for such receipts, for at most 60 days.
