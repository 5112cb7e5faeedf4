# One exchange: fast quorums, not certificates

**Problem.** Each quorum exchange costs about a day. The known way to save one is to finalize on a *certificate*, signed first-sight votes that satisfy the backbone's set, and to relay it.
It has a hole: a lost disk can take the only certificate with it.

## Certificates

Modelled as `Rule::Certificates` in `crates/fba/tests/fba/model/node.rs`, on a 3-of-4 backbone with one liar. The ballot survives the loss of a data directory.

| Where the certificate is kept | Result |
| --- | --- |
| Data directory | Diverges in 5 steps |
| Guard, once the log is known to be forked | Diverges in the same 5 steps |
| Guard, always | No violation in 46,304 states (83,156 in the large run) |

The counterexample: nodes 0 and 1 vote for `a`. The liar shows a vote for `a` to node 0 alone, which finalizes. Node 0 loses its data directory. Node 2 votes for `b`.
The liar never repeats its vote, so nodes 1 and 2 can never finalize `a`. Node 0 did not know of the fork when it lost the certificate, so keeping only those of forked logs cannot help.

Keeping all of them does not fit. Each log may become final on different statements: up to 1,800 logs x 27 signatures x 64 B = 3.1 MB, before what opens their digests, against a guard of 128 kB.
A copy on the phone that was told was rejected on paper, since phones are trusted for nothing. Making transfers wait for a second exchange protects credit, but the ledgers would still differ.

## Fast quorums

The hole exists because finality rests on a liar's signature. So wait for enough votes that the honest ones alone are a quorum. A set with threshold `t` of `n` tolerates
`f = 2t - n - 1` liars; its *fast set* has threshold `t + f`, at every level of nesting. A node accepts and finalizes what a fast quorum has voted for or accepted. The two-exchange
rules go on unchanged. If the liars do not split the backbone, those honest voters can accept nothing else, they do accept the entry, and they block every other node. Their votes
are in their guards. There is no new message, nothing more to store, and when too few answer, finality takes two exchanges as before.

`check_one_exchange` checks the preconditions: the backbone's members share one set; it names no node twice; `n / 2 < t <= (2n + 1) / 3` at every level; and every other node has that set, or requires it
together with non-backbone nodes. Nodes of the last kind keep two exchanges.

| Check (method in `model-checking.md`; every step may forget all received statements) | Result |
| --- | --- |
| 3 of 4, fast threshold 4, one liar, forks at either position | No violation in 145,384 states (245,532 in the large run) |
| The same with a node outside the backbone, logs of one entry | No violation in 62,976 states |
| 4 of 6, fast threshold 5, one liar, logs of one entry, voting stops only on a switch | No violation in 49,479 states |
| 300,000 random runs: 4 to 8 nodes, nested backbones, local sets, up to 2 liars, tolerated or not | No violation |
| Fast threshold one lower (3 of 4) | Diverges in 4 steps: the run above, without any disk loss |
| A node that requires all honest backbone members, with a split backbone | Conflict in 6 steps; hence the last precondition |

Not modelled: a change of the backbone's set while an entry is final only by a fast quorum.

## The price

A fast quorum is larger, and its last members are slow. Hours at p50 / p99 with unlimited bandwidth and silent liars, from `cowbridge limit --slices`, one run each. For the last two columns its blocking rule was
patched out, and the fast column is the first exchange with the fast set as the quorum set. That column leaves out the two-exchange fallback, so the real figure is at most the lesser of it and the first.
Members are the chargers with the most cross-valley visits in the history.

| Workload, seed | Backbone | `t`, fast | Tolerates | Two exchanges | Certificate | Fast quorum |
| --- | --- | --- | --- | --- | --- | --- |
| `medium` 1 | 13 valleys x 4, nested | 9 x 3, all 52 | 9 liars, 4 valleys | 74 / 97 | 49 / 73 | 67 / 93 |
| `medium` 1 | 13 valleys x 6, nested | 9 x 4, 13 x 5 | 9 liars, 4 valleys | 75 / 97 | 49 / 73 | 66 / 93 |
| `medium` 1 | Flat 32, 2 a valley | 21, 30 | 9 liars, 4 valleys | 74 / 95 | 49 / 71 | 63 / 89 |
| `medium` 1 | Flat 63, up to 4 a valley | 40, 56 | 16 liars, 4 valleys | 74 / 95 | 49 / 71 | 61 / 87 |
| `medium` 1 | Flat 47, up to 3 a valley | 30, 42 | 12 liars, 4 valleys | 73 / 95 | 49 / 71 | 60 / 87 |
| `medium` 2 | The same | 30, 42 | 12 liars, 4 valleys | 75 / 93 | 50 / 69 | 61 / 85 |
| `medium` 3 | The same | 30, 42 | 12 liars, 4 valleys | 74 / 93 | 49 / 69 | 63 / 86 |
| `medium-faults` 2 | The same | 30, 42 | 12 liars, 4 valleys | 78 / 98 | 51 / 72 | 67 / 90 |
| `uneven` 2 | The same | 30, 42 | 12 liars, 4 valleys | 68 / 89 | 46 / 67 | 53 / 74 |
| `medium` 2 | Flat 48, 3 a valley | 29, 38 | 9 liars, only 3 valleys | 73 / 92 | 49 / 68 | 55 / 73 |
| `medium` 3 | The same | 29, 38 | 9 liars, only 3 valleys | 72 / 92 | 48 / 68 | 55 / 75 |
| `medium-faults` 2 | 13 valleys x 4, nested | 9 x 3, all 52 | 9 liars, 4 valleys | 79 / 98 | 52 / 72 | never |
| `full` 2 | 13 valleys x 4, nested | 9 x 3, all 52 | 9 liars, 4 valleys | 85 / 105 | 56 / 75 | 70 / 91 |
| `full` 2 | Flat 46, 2 a valley | 28, 37 | 9 liars, 4 valleys | 80 / 97 | 54 / 72 | 61 / 77 |
| `full-faults` 2 | The same | 28, 37 | 9 liars, 4 valleys | 86 / 106 | 56 / 75 | 65 / 86 |

The nested 13 x 4 backbone is a poor fit: its fast quorum is unanimity, and one silent member disables it. A flat backbone over about five times as many valleys as it must tolerate gets most of the gain.
`medium` has 16 valleys, too few for that: with 4 tolerated, its p99 stays at 85 to 87 h even with unlimited bandwidth.

**Decision.** Fast quorums are in the product (`Federation::enable_one_exchange`). Certificates are 5 to 18 h faster at p99 on the flat backbones above, but they can leave honest ledgers different for good,
so they exist only in the model.

## In the real system

`slices plan --style one-exchange` searches for the fastest fast quorum, and gives 30 of 47 with a fast threshold of 42 on `medium`. `sim --one-exchange` then measured 68.2 / 90.7 h and 68.6 / 93.1 h on seeds 2 and 3, against 77.3 / 97.0 and 75.7 / 95.7 without. The aim was a p99 of 85 h, and it is missed.

About 5 h separate that from the unlimited figures above. The likely cause, not confirmed: a vote names the voter's newest entries, and counts only once the observer holds all 32 logs of the group that far. Accepts are a day older, so two exchanges hardly pay this.

A third of the swarm's seeds run with the fast path on, where their quorum sets allow it.
