# One exchange: fast quorums, not certificates

**Decision.** Finality in one exchange uses fast quorums, because a lost disk can take the only certificate with it. [The echo rule](echo-rule.md) builds on them. The
smaller margins and `--one-exchange` of this entry are gone.

**Problem.** Each quorum exchange costs about a day. The known way to save one is to finalize on a *certificate*, signed first-sight votes that satisfy the backbone's set, and to relay it.
It has a hole: a lost disk can take the only certificate with it.

## Certificates

Modelled as `Rule::Certificates` in `crates/core/fba/tests/fba/model/node.rs`, on a 3-of-4 backbone with one liar. The ballot survives the loss of a data directory.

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
`f = 2t - n - 1` liars; its *fast set* has threshold `t + f` (the full margin; smaller ones are below), at every level of nesting. A node accepts and finalizes what a fast quorum has voted for or accepted. The two-exchange
rules go on unchanged. If the liars do not split the backbone, those honest voters can accept nothing else, they do accept the entry, and they block every other node. Their votes
are in their guards. There is no new message, nothing more to store, and when too few answer, finality takes two exchanges as before.

`check_one_exchange` checks the preconditions: the backbone's members share one set; it names no node twice; `n / 2 < t <= (2n + 1) / 3` at every level; and every other node has that set, or requires it
together with non-backbone nodes. Nodes of the last kind keep two exchanges.

| Check (method in [`model-checking.md`](model-checking.md); every step may forget all received statements) | Result |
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

## A smaller margin

With `t + f`, 42 of 47, `sim --one-exchange` measured 68.2 / 90.7 h and 68.6 / 93.1 h on `medium` 2 and 3. The aim was a p99 of 85 h, and even the unlimited figure is above that.

No design without a hole was found. The members beyond `t` have one job: to leave an honest quorum of voters once the liars retract. With `p` members spared, that needs
`n >= 3f + 2p + 1`. If 4 of 16 valleys may lie, `f` is a quarter of `n`, so a fast quorum is at least seven eighths of the backbone however wide it is. The first three rows below agree.

Safety needs no margin at all. A fast quorum is a quorum, so it shares an honest voter with every other one, the office's included. Hence `fast_margin`: a fast set has
threshold `t + min(fast_margin, f)` at every level. Unlimited bandwidth on `medium` 1, each with its own search (`slices plan --style one-exchange`, `limit --one-exchange`;
the wider backbones by changing the search's constants). All are safe against 4 whole valleys.

| Backbone | Margin | Fast quorum | Converges with: members, valleys | p50 / p99 |
| --- | --- | --- | --- | --- |
| 30 of 47 | 12 | 42 | 12, 4 | 60.7 / 86.1 |
| 40 of 63 | 16 | 56 | 16, 4 | 60.8 / 85.7 |
| 50 of 79 | 20 | 70 | 20, 4 | 61.2 / 86.1 |
| 21 of 32 | 9 | 30 | 9, 4 | 63.0 / 87.2 |
| 30 of 47 | 11 | 41 | 11, 3 | 58.6 / 83.9 |
| 30 of 47 | 10 | 40 | 10, 3 | 57.0 / 80.2 |
| **30 of 47** | **9** | **39** | **9, 3** | **55.7 / 78.3** |
| 30 of 47 | 8 | 38 | 8, 2 | 54.6 / 76.5 |
| 40 of 63 | 12 | 52 | 12, 3 | 55.8 / 78.1 |
| 40 of 63 | 9 | 49 | 9, 2 | 53.7 / 75.7 |
| 50 of 79 | 9 | 59 | 9, 1 | 52.9 / 74.8 |

39 of 47 keeps every promise for the 9 liars that a plan must tolerate. 52 of 63 is as fast and covers 12, but needs a third more statements; it was not simulated.

### The counterexample beyond the margin

Ten of the 47 lie. An origin signs `a` and `b`; 29 honest members vote for `a` and 8 for `b`. The liars show votes for `a` to one charger, which counts 39 and finalizes. Then they fall silent.
29 is no quorum and one accept blocks nobody, so no other charger ever finalizes `a`, nor `b`. With 9 liars the same run converges. Both are in `crates/core/fba/tests/fba/fast_margin.rs`.

- **Wrong guess: it takes a fork.** The checker found it on a log without one. It is enough that the other members never vote, as after a conviction or a retirement.
- No disk has to be lost. Destroyed members whose last votes reached only some chargers count like liars.
- If `a` is a transfer, its destination counts it, and the destination's own log then stays pending everywhere else from that entry on. This follows from the validity rule; no test checks it.

| Check | Result |
| --- | --- |
| 3 of 4, margin 0, one liar, forks at either position: all invariants but convergence | No violation in 165,472 states (282,816 in the large run) |
| The same, convergence | Diverges in 4 steps, with or without a fork |
| 300,000 random runs, margin 0, nested backbones and local sets | 4,341 diverge, all with more backbone liars than the margin; no other violation |
| 300,000 random runs, margin 1, flat backbones of 4 to 8 | 331 diverge, likewise |
| 300,000 random runs, full margin | No violation |

These include a new invariant for the office: each of its quorums has an honest member that voted for every final entry and still claims it, so no replacement grant covers what that entry spent.
It fails in 3 steps for an office that trusts 2 of 4. With real chargers and the real office, `never_replaces_a_transfer_that_a_fast_quorum_made_final_at_its_destination_alone` runs the counterexample with a transfer and a retirement.

**Decision.** The fast path stays off by default: 4 lying valleys can break promise 6 under the commands' default margin of 9. A charger's configuration has no default margin, and plans and reports state both tolerances.

## In the real system

`sim --one-exchange` on `medium`, with the drain cut to 7 days. Hours at p50 / p99, one run each.

| Seed | Code | Unlimited | Measured |
| --- | --- | --- | --- |
| 1 | Margin 9 alone | 55.7 / 78.3 (the uncut trace) | 63.5 / 89.6 |
| 2 | With smaller encodings, changes to what phones carry, and the two changes below | 56.5 / 75.5 | 60.4 / 83.9 |
| 3 | The same | 57.0 / 77.2 | 61.0 / 84.2 |
| 4 | The same | 58.8 / 79.4 | 63.5 / 87.2 |

Seeds 2 and 3 meet the aim, and seed 4 misses it. Seed 3 fails the check of equal ledgers: one charger, last visited 5.5 days after the last sale, ends 6 entries behind.
The cut drain is the likely cause; the uncut trace was not run.

The margin alone missed the aim. To see where the hours went, a temporary probe recorded when each stage was reached for 179 entries written from 24 to 82 h into seed 1, at 100 observers.
That build already had bit-packed entries and statements coded against each other.

| Stage | p50 / p99 |
| --- | --- |
| A member holds the entry; it votes | 23.4 / 45.1 both |
| The observer holds the entry, and statements that claim a fast quorum | 56.4 / 75.5 |
| They could be verified with one hash per log | 56.5 / 75.6 |
| With one digest per 8 logs | 56.9 / 75.9 |
| With one digest per 32 logs, keeping 24 statements per member and skipping none | 57.6 / 77.1 |
| They were verified | 58.7 / 79.3 |

The guess that digests of 32 logs cost 5 h was wrong, at least in those days: they cost about 1.5 h, and smaller groups would about double a statement. The last 2 h were in `Peers`, which got two changes:

- It dropped votes below the observer's accepted length. Those are the very ones that turn a quorum into a fast quorum.
- Of 6 pending statements per member it kept the oldest 5, however close in time. It now evicts the one whose neighbours are closest.

Their gains on `medium` were not measured apart from each other, or from the smaller encodings. On `small` 1 with a 50 kB window, neither moves p50 or p99: 45.9 / 69.8 with a margin of 2, and 60.5 / 75.7 with two exchanges.

A third of the swarm's seeds run with the fast path on and the full margin, where their quorum sets allow it.

With the whole drain and the later changes to the gossip, seeds 2, 3 and 4 gave a p99 of 83.3, 84.3 and 87.1 h, and every check passed.

## Where the other hours went

Whole runs ended 7 to 8 h above the unlimited p99, twice what the first probe saw. A second temporary probe recorded every charger's lengths and statement counters after every contact of
`medium` 1, with the drain cut to 4.5 days. The table has about 1,500 sessions from all ten days, at all 300 observers. Each row replaces one more ideal step by the real one.

| Stage | p50 / p99 |
| --- | --- |
| Unlimited bandwidth | 55.6 / 77.9 |
| Entries reach the members when they really did | 58.1 / 83.3 |
| Members vote when they really did: records, cited transfers, delayed commits | 58.1 / 83.3 |
| Statements travel as they really did | 58.1 / 83.3 |
| The observer holds the entry and has checked it | 58.1 / 83.6 |
| One digest per log; per 8; per 16, with no statement evicted | 58.3 / 83.7; 58.6 / 84.3; 59.0 / 84.7 |
| One digest per 32 logs, with no statement evicted | 59.6 / 85.5 |
| Measured | 59.5 / 85.4 |

**Wrong guesses.** Eviction of pending statements, delayed commits, votes that wait for transfers and the statements' transport cost nothing measurable. Entries reach the *members* late: only 3 h at p99 for one member,
but a fast quorum waits for the 39th. The digests' 1.9 h have the same cause, since a statement then overtakes its entries.

During sales, 40% of the contacts fill the window, and the phone then takes only its stripe. One contact in twenty follows a crossing between valleys. Of what those phones had downloaded, the next charger lacked 85% of the source valley's
entries under 6 h old, about 30% of other entries aged 18 to 30 h, and 4% of those over 42 h.

### Policies in a byte model

A throwaway model counted bytes on the real traces, with group digests, in seconds per run. With the old policy it gave 59.7 / 85.6 on seed 1, close to the probe. Means over seeds 1, 11, 12 and 13:

| Ahead of the latest arrivals, a full download takes | p50 / p99 |
| --- | --- |
| Only the charger's own log (the old policy) | 59.1 / 84.2 |
| The same with unlimited uploads | 59.0 / 84.2 |
| The same with unlimited downloads | 55.3 / 76.4 |
| Only: the logs of the charger's valley, up to half of the budget | 58.2 / 83.3 |
| Only: what no member in the phone's other valley has claimed, in stripe order | 57.8 / 82.6 |
| That, ordered by how long the charger has been ahead on each log | 57.3 / 81.4 |
| That, also by whether the origin lies behind the charger as seen from that valley | 57.1 / 80.3 |
| **Both steps** (`node/src/urgent_entries.rs`) | **56.9 / 80.0** |
| Both, then what a member of the charger's own valley has not claimed | 56.5 / 79.6; not built |

The order matters because the other valley's statements are 9 h old on average, so the unclaimed entries alone can fill a window. The last step of the order uses straight lines between the roster's positions.
The generator's roads follow those; where real roads do not, expect less than its 1 h. Without positions it drops out.

| Failed in the model | Result |
| --- | --- |
| Entries by creation time, youngest first (seeds 1, 11, 12) | p99 85.2 against 84.4 |
| Entries that few members have claimed, without knowing the destination | 82.7 against 84.4, but 138 against 113 at half the window |
| A backbone of 41, 43 or 45 instead of 47 (seeds 1 and 11 to 16, with a new policy) | 81.4, 80.4 and 79.6 against 78.7 |
| The search with tenth powers; with 2,048 sessions and 12 candidates per valley | 79.1; 78.7 against 78.7 |

### In the simulator

With the cut drain, over about 4,800 sessions. The 256 sessions of a report are noisier: on seed 1 they gave 84.5, 83.8 and 83.6 for the first three rows.

| Change | Seed 1 | Seed 11 |
| --- | --- | --- |
| None | 59.8 / 86.3 | 60.5 / 84.3 |
| Both steps, ordered by lead | 57.5 / 83.5 | Not run |
| And by position (chosen) | 57.4 / 83.1 | 58.0 / 79.5 |
| And a least depth of 8 h instead of 24 h, where that fits (dropped) | 57.4 / 83.2 | Not run |

The policy applies with two exchanges too. Seed 1 with the whole drain; a second figure is the same trace with `sim --seed 2`.

| Window | Before | Always | Only below three windows of arrivals a day (chosen) |
| --- | --- | --- | --- |
| Whole | 74.1 / 95.2 | 73.6 / 95.0 | 73.6 / 95.0 |
| Half | 89.4 / 118 | 89.1 / 116 | Not run |
| A quarter | 168 / 298; 168 / 293 | 203 / 314 | 167 / 317; 167 / 296 |

At a quarter, urgent entries broke up the stripes, hence the condition. Both runs with it still have a higher p99, by 19 and 3 h. A condition on pending entries (eight windows) gave 169 / 304 and was not kept.

Held-out seeds with `--one-exchange` and the whole drain, measured once after the last change. No check failed.

| Seed | Unlimited | Before | After |
| --- | --- | --- | --- |
| 2 | 56.5 / 75.5 | 60.4 / 83.3 | 58.4 / 77.8 |
| 3 | 57.0 / 77.2 | 61.0 / 84.3 | 59.4 / 81.1 |
| 4 | 58.8 / 79.4 | 63.6 / 87.1 | 61.8 / 84.6 |
| 5 | 58.1 / 82.9 | 62.3 / 86.8 | 61.1 / 86.6 |

Seeds 2, 3 and 4 meet the aim of 85 h. Seed 5 misses it: its p99 hardly moved, and its unlimited figure leaves only 2.1 h. In the model the remaining gap is still the download's, and 30 kB more per window is worth 1.4 h.

## In the default

Since 0.6.0 this holds only with `one_exchange = true`: see [the bug](../../bugs/0.6.0/fast-path-and-stricter-owners.md).

The fast path is now on by default, at the full margin only. Its one precondition is local: a charger counts only members whose statements declare its own set.
Unless the liars split that set, the honest ones among them are a quorum that nobody can block, so every charger that is intertwined with it agrees, whatever its set.
`one_exchange_holds_with_owners_who_pick_their_own_sets` checks this on random systems in which a third of the owners pick an arbitrary set.

One case stays weaker than two exchanges, and no local check can see it: the conflict of the first table above, beside an owner with a stricter set, once the liars split the
charger's *own* set. `one_exchange = false` is for that.
