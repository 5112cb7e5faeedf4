# Model checking the voting rules

**Decision.** `stateright` drives the production voting rules. The state holds only what is durable, and the adversary picks each node's whole view at every step.

**Problem.** The voting rules had been tried only in an abstract random model. The code computes them differently (lengths, lanes, a greatest
fixed point), and a fork with liars is too rare in a simulation to trust a clean run.

## The model

`crates/core/fba/tests/fba/model/` drives the production `Federation` and `Ballot` with `stateright`. The step around them is written for the model, after the
charger's: a claim on another branch counts up to the fork, a voted claim is omitted when the accepted one covers it, and a node fetches every head that a member
has accepted and switches when the ballot allows.

| Option | Verdict |
| --- | --- |
| Each node's received statements in the state | Rejected on paper: about 10^8 states for three honest nodes. |
| Only durable state; the adversary picks a whole new view at each step | Chosen. A view has any claims that each honest peer ever made, and any statement and one of three quorum sets for the liars. It allows more than a real network does, and includes retraction and the loss of all received statements. |

The states are then few and the views many, so the cost is in enumerating views. With one cache per (node, possible statements), 3 of 4 without convictions took 10 s
for 25,799 states. With a second cache per (node, view) it took 6 s for 141,496 states, convictions included.

Invariants: intertwined nodes finalize no conflicting entries; finality is never reversed; no honest node votes for, or accepts, conflicting entries; a quiescent
intact set has one final log, which includes all that it voted for unanimously. Ballots only advance, so every fair run becomes quiescent, and convergence needs no temporal logic.
Intertwined pairs and intact sets come from enumerating node sets, not from `Federation`. Each check must also reach witness states, such as finality against a node's own vote.

## Results

No invariant failed. `cargo test -p cowbridge-fba` took 44 s on 2 cores of a shared 32-core AMD EPYC; with `MODEL_CHECK_LARGE=1`, 159 s on 4. `-- --show-output` prints
the counts and the counterexamples. The origin signs the logs `a`, `b`, `aa` and `ab`, and also `ba` in the large run.

| System | Honest + liars | Intact | States | States, large |
| --- | --- | --- | --- | --- |
| 3 of 4 | 3 + 1 | all | 141,496 | 240,684 |
| Unequal, nested slices | 3 + 1 | all | 82,528 | 138,896 |
| One node blocked by the liar | 3 + 1 | 2 | 86,664 | 171,436 |
| All blocked by the liar, yet intertwined (1) | 3 + 1 | none | 187,327 | 631,569 |
| Intertwined only through another node's slice (1) | 3 + 1 | none | 115,297 | 326,885 |
| 4 of 5, logs `a` and `b` only | 3 + 2 | none | 16,500 | the same |

(1) A node stops voting only on a switch. With a conviction possible at every step these two passed once, with 811,382 and 500,330 states, but took 57 s together.

Seeded random runs use 4 to 8 nodes with unequal nested slices, up to 2 liars and logs of up to 3 entries: 4,000 by default and 300,000 in the large run, of which 34,409
finalize against a node's own vote. The lane arithmetic is compared with enumeration of node sets on 2,000 quorum sets and 1,000 federations.
The checks of the fast path are in [`one-exchange.md`](one-exchange.md).

## The checks can fail

| Broken rule | Violates | Shortest run | States searched | First random seed |
| --- | --- | --- | --- | --- |
| Final on a quorum of votes, blocking rule kept | agreement | 3 steps | 7,753 | 952 |
| Finality ignores the slices of other members | agreement | 3 steps | 9,251 | 206 |
| The vote is not cut on a switch | single vote | 5 steps | 28,047 | 1 |

The first, with liar B and slices u: {u, B}, v: {v, u, B}: u votes for `a`; B blocks u into accepting `b`, and u finalizes it; v finalizes `a` on u's old vote and B's claim.
Two honest nodes suffice. Random runs needed nearly a thousand seeds for it, which is why the exhaustive search is kept.

## Found, and not covered

One bug, found by reading and not by the checker: `Federation` sized a table by the greatest node index that any member's quorum set named, so one liar naming node
2^32 - 1 made every listener allocate 32 GiB. The table now covers only nodes that declared a set themselves.

The model has one log and fixed honest quorum sets. It leaves out encodings, digests, validity, citations between logs, and the charger's own code around `Federation` and `Ballot`.
