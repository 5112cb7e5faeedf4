# Successor logs

**Decision.** A blocked log is never repaired. The treasurer abandons it, and its charger continues in a log with a new
index, under a plan that is fixed in the same record. The charger keeps its key, and votes under its first index. The
successor's first entry cites the old log's terminal entry. Once that is final, the office seals the old log at that
head, books it that far, and reissues what is left. It finalizes nothing beyond the seal.

## The problem

Only a log's own validators can decide its switch entry. If they are lost, nobody can tell that from a closed road, so
nobody else may decide a position that they could still decide.

## Options

| Option | Result |
| --- | --- |
| New validators take over the same chain | Rejected. A position has two sets. The model finds conflicting final entries with a forking origin and a returning quorum (`ContinuationInPlace`) |
| The office declares the old prefix final | Rejected. Finality would rest on one key, of which a restore makes two copies |
| `replace-charger`, with a new key | Rejected. It needs a visit, and takes the charger out of every other log's set just when validators are scarce |
| A new index with the same key | Chosen. Retirement, late sales, replacement grants and the wallets' redirection apply as they are |
| Reissue as a compensation | Rejected. Two copies of the office would each pay. A replacement grant states its total, so it is idempotent |
| A record that confirms the old log's pending transfers | Not built. It would be a second source of finality. Their credit stays in doubt |

## Rules, and what the model finds without each

| Rule | Defect | Violates |
| --- | --- | --- |
| The old log keeps its validators | `ContinuationInPlace` | Agreement |
| An index gets one first plan. A restored office reserves it for one log and plan | `RepeatedStart` | Agreement |
| The decision closes the lost plans | `ClosedPlanCertificate` | Certified finality |
| The guard of the old log is frozen before the move | `UnguardedMove` | Escrow limit |
| Nothing is reissued at the decision, which may take days to reach the charger | `ReissueAtDecision` | Escrow limit |
| The cited head must be a terminal entry | `ReissueWithoutTerminalEntry` | Escrow limit |
| The citing entry must be final | `ReissueBeforeFinality` | Single reissue |
| Reissues do not add up | `AdditiveReissue` | Single reissue |

The five exhaustive checks have one validator per set. Random runs have two sets of five with a
Byzantine member. The model assumes that an index is started once; the reservations that ensure it have harness tests.

## Keeping the other branch out of the books

At first a returning quorum could make its branch final at the office too. In the harness, a member with a cap of 400 kWh ended
with 409. The new validators ratified that branch between the reissue and the arrival of the seal.

| Rule | Defect in the model | Without it |
| --- | --- | --- |
| Until the seal, a validator ratifies the old log only up to the head that the successor cites | `RatificationBeyondCitedHead` | The case above |
| A validator echoes the successor's first entry only if it holds that head | `EchoWithoutCitedHead` | It can back both branches unknowingly. Its statement's digest shows that only while both logs share a section of 64 |
| The decision closes the old log's plan if the successor starts under another one | `UnclosedPlan` | Silent validators that return need no ratifier |
| A validator echoes that entry only if it holds the closure too, or the old log has reached the successor's plan | `EchoBeforeClosure` | Records travel separately. It accepts the other branch on the old quorum's votes, and an accept counts as a ratification |
| The office waits for a cited head that it lacks, while the successor is in good standing | `ReissueByLastClaims` | It replaced the credit by the old validators' last claims, which omit what an honest charger has sold since |

So a conflicting entry should need a quorum of the successor's own plan, which shares an honest validator with the quorum of its first entry.
Each defect violates the invariant that the office reissues no credit that a booked sale has spent. The model found the need for the
fourth rule; in the harness, the office had booked 9 kWh of reissued credit without it.

**That argument has two gaps.** The model finds both, and in each the harness booked the same 9 kWh.

| Gap | Cause |
| --- | --- |
| Byzantine members and honest ones that accepted the other branch before the closure form a blocking set | The cited head limits ratifications, but not the accepts that follow a blocking set |
| The shared validator loses its data directory before the seal arrives | Its guard has the fingerprints of its claims, but neither the cited head nor the entries that would convict the origin |

Only a random run found the first, at seed 2766: the exhaustive checks then had no Byzantine member. [Release 0.6.0 closes it](../../bugs/0.6.0/accept-beyond-the-seal.md), and limits chargers by the seal too.

### The office's own rule

Five rules at the validators had left two gaps, so the books no longer depend on them.

| Rule | Defect in the model |
| --- | --- |
| The office signs the seal, under an open plan too, before it books or reissues by the terminal head. Its node accepts, finalizes and takes certificates only within that seal | `BookingBeyondSeal` |
| It takes only a terminal head on the branch that it follows, which holds its final prefix | `ReissueAfterOtherBranch` |

| Option | Result |
| --- | --- |
| Limit the validators' accepts, and guard the cited head | Not built. Each closes one gap, and chargers that have not heard of the decision finalize the other branch anyway |
| Limit the books, and let the office's node finalize | Rejected. The session index, vouchers and the transfers that other logs take in all read the node's final prefix |
| Limit by the cited head, with no record | Rejected. A restored office can meet the other branch before the successor's first entry. And if the conviction comes first, nothing is reissued, so the other branch and its transfers should become final |
| Limit every node by the seal | Rejected. A charger that lacks the sealed head would finalize nothing more of that log. The office states no claims, so nobody waits for it |
| Limit the office's node by the seal | Chosen. It needs no new format |

A transfer beyond the seal stops its destination's log at the office. The alarm `log_blocked` names that log, and after its
abandonment the sale waits for the treasurer. Sales of the other branch are not listed: they share sequence numbers with booked
ones, and their charger is convicted.

The seal first had only the terminal head. A restored office then finalized nothing of the log, because the validators had left
that branch and no charger held its end. So the seal also has the office's final prefix, and the office requests the sealed heads that it lacks.

A copy of the office that lacks the seal cannot know of the reissue, so only the validators' rules protect it. The model checks that
copy too (`has_copy_without_seal`), except in random runs with a forking origin, a Byzantine member and a lost data directory. It is a known issue.

In the model, only the entries beyond a seal need not converge. The abandoned log has no
switch entry, transfer or certified fork there, and no replacement by last claims after a conviction.

The lifecycle swarm also cuts off two or three of the newest validators, lets the decision plan others, and returns the old quorum with a forked branch.

We rejected a reissue only after the ratifiers hold the seal, as for a retired log. It costs every driver another round trip, and
waits for good where an earlier ratifying plan is lost too.

## What the decision cannot give

- A forking origin can cite a terminal entry on one branch while a quorum that has not heard of the decision finalizes a sale on
  another. The model reaches that state. Waiting for that quorum's last claims would prevent it, but that is the stall itself.
  The rules above keep such a sale from the office.
- We expected the final prefixes of abandoned logs to converge. In two runs of 80 chargers, 1 of 43 and 9 of 42 did
  not. We took that for a limit, but it was [a bug](../../bugs/0.6.0/abandoned-logs-diverge.md).
- Validators first listed each abandoned log in every statement, like any stopped log with pending entries. Nothing
  depends on those claims, so they no longer do.

## Credit in doubt

A destroyed charger signs no terminal entry. We rejected a reissue at the head that the office holds: a transfer beyond it can be
final at its destination, so honest parties alone would exceed a cap. The same holds for a pending transfer under a terminal head.
The treasurer decides, and `make-good-all` makes that one command instead of one per member and charger.

## Which logs `--blocked` takes

With only the logs of the alarm `log_blocked`, a valley whose set had lost destroyed and silent validators together was
listed 8 days after the report, in a run of 80 chargers. So silent validators count as lost in a set that also has a destroyed one.

## Runs

`sim` of `lost-valleys`, which passes `check` in all runs. Hours are from the first decision until a successor's first entry is final at its charger. Only seed 7 has the rules against forked branches.

| Seed | Blocked surviving valleys | Honest successors | Hours | Abandoned logs with unequal ends | Granted credit in doubt |
| --- | --- | --- | --- | --- | --- |
| 1, before certificates, and before silent validators counted for `--blocked` | 8 of 13 | 122, of which 89 within a week | 76 to 399 | 19 of 218 | 29% |
| 2 | 1 | 17 | 62 to 90 | 38 of 97 | 24% |
| 7 | 2 of 13 | 41 | 50 to 93 | 10 of 104 | 18% |

On seed 2 the first sampled later sale was final in its valley after 40 to 94 h in ten valleys, and after 194 and 212 h in two, one of them the blocked one. A valley has a sample only every day or two, so that is an upper bound, and the week is not shown for sales.

On seed 7 that sale was final at the first charger of its valley after 40 to 140 h in twelve valleys, and after 167 h in one of the two blocked ones. That one was sold 94 h after the decision. So the week holds there, by one hour.
