# One exchange, whoever lies

**Decision.** Validators echo, then vote on a majority's echoes, and 51 echoes of 69 finalize. Sets that are too small to gain from that vote on sight.
The planner is otherwise unchanged, because nothing that we tried improved it.

**Problem.** A fast quorum of votes on sight is `t + f`: 54 of 59. Six silent validators cost a whole exchange.

## What the rule needed beyond its description

- **An accept replaces an echo in a statement,** so an observer can see 30 accepts and 25 echoes, and neither quorum. Counting every accept as an echo
  diverges (`Defect::AcceptRaisesEcho`), because the acceptor may have echoed the other branch. Such a validator has always stopped the log. So an accept under a digest, of a log that is not
  stopped, is an echo, which costs no bytes. Towards the majority for a vote every accept counts: nothing that conflicts with it can be accepted any more. That also
  makes it unnecessary to keep publishing echoes.
- **A stricter set can be as harmful as a weaker one.** One liar that an owner requires in addition is a blocking set of that owner. Under an echo rule a blocking set must block the planned set.
- **A vote on another branch** does not change the followed branch. The echoed one must stay on disk, or the office could never bound a replacement.
- **A closed plan needs a fourth side** ([closing-plans.md](../validators/closing-plans.md)).
- **Found by a model's review:** after a branch switch, an echo on the old branch counted for the new one, so a node finalized on one echo too few. Owners who trust only each other stalled.

`crates/core/fba/tests/fba/echo_rule.rs` checks 4 of 5 exhaustively, with a fork (9,791 states) and with stops and a replacement (22,789), and 6 of 9 with two liars at random.
Each threshold, lowered by one, violates an invariant. The final quorum does so only in 3 of 4: in 4 of 5, three accepts still hold an honest blocking set.

On the production code, the swarm of `split_validators.rs` finds all six. Each row is one threshold lowered by one in `fba`, and counts the seeds that fail.

| Lowered threshold | Split validators, of its default 96 | What breaks there | Random forks, of 200 | Lifecycle swarm |
| --- | --- | --- | --- | --- |
| Vote | 16 | Replaced credit is spent (13); no convergence (3) | 0 | Passes |
| Fast | 62 | No convergence (44); conflicting accepts (18) | 20 | Passes |
| Accept | 42 | Conflicting accepts | 0 | Passes |
| Blocking | 64 | Conflicting accepts | 13 | Passes |
| Final | 12 | No convergence | 2 | Passes |
| Stop | 35 | Replaced credit is spent | 0 | Passes |
| None | 0, and 0 of 3,000 further seeds | | 0 | Passes |

The default seeds take 16 s on one core. The adversary was not tuned: these are the numbers of its first run. It differs from the random forks in five ways, which we did not measure one by one.

- **No courier runs before the end.** A phone exposes a fork at once, and every validator then stops. Statements alone only fail to match.
- **The liars lie to the office too,** and the office replaces credit on a partial view. Before, it heard them only through honest chargers, which made the stop threshold unreachable.
- **Accepts are compared,** not only final entries. Intact chargers never accept conflicting entries, and a lower accept threshold breaks that long before it breaks finality.
- **The liars keep one policy per log,** and mostly back what the receiver follows. Independent random claims rarely add up to a quorum.
- **Twelve logs fork per seed,** each in its own valley, and share the statements and the final gossip.

A tenth of its owners require a further charger, and chargers restart and lose their data. Switches from a set that votes on sight stay with the random forks.

## Choosing the sets

The limit in hours, p50 / p99, one run each. The plan comes from the history. In brackets are the distinct validators of `medium` 1.

| Set, fast quorum | `medium` 1 | `medium` 2 | `medium-faults` 1 | `medium-faults` 2 | `busy-liars` 1 | `closure` 3 | `full` 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 41 of 65, 49 | 43.7 / 65.8 (194) | 44.7 / 63.8 | 46.5 / 70.3 | 46.8 / 67.7 | 55.4 / 87.7 | 51.0 / 534 | |
| **43 of 69, 51** | 43.8 / 65.7 (193) | 44.9 / 63.8 | 46.8 / 70.4 | 46.8 / 67.3 | 55.5 / 86.8 | 51.0 / 532 | 45.6 / 65.2 |
| 46 of 75, 54 | 44.1 / 65.8 (195) | 45.3 / 64.1 | 47.0 / 70.8 | 47.1 / 67.2 | 55.7 / 86.7 | 51.2 / 532 | |
| 69, with three rounds of single swaps | 43.8 / 65.6 (195) | 45.0 / 63.8 | 46.8 / 70.3 | 47.0 / 67.3 | 55.6 / 87.1 | 51.0 / 532 | |
| 69, with 16 more candidates per valley | 43.9 / 65.7 (193) | 45.0 / 63.9 | 46.8 / 70.4 | 46.9 / 67.3 | 55.8 / 87.0 | 51.0 / 532 | |
| 73 with `f` = 18, 55 | 43.9 / 65.8 (219) | 44.9 / 64.0 | 46.7 / 70.7 | 46.9 / 67.6 | 55.0 / 86.8 | 51.2 / 534 | 45.4 / 65.0 |
| 81 with `f` = 20, 61 | 44.2 / 66.1 (241) | 45.1 / 64.4 | 46.9 / 70.7 | 47.1 / 67.9 | 54.8 / 86.9 | 51.9 / 534 | 45.4 / 65.1 |
| 97 with `f` = 24, 73 | 44.8 / 66.7 (273) | 45.8 / 64.7 | 47.4 / 71.6 | 47.7 / 68.2 | 55.4 / 87.2 | 52.8 / 537 | 45.6 / 65.4 |
| The bound, 33 of the same 69 | 35.1 / 58.2 | | 38.6 / 65.2 | | | | 41.0 / 60.5 |

69 is the smallest odd size with which replacement grants do without 18 validators.

- **Wrong guess: more tolerance is faster.** With 12 validators per valley, 49 echoes need five valleys. A valley may have `f - 4`, so from `f` = 17 on
  four valleys suffice. But then nearly every member of those four is needed, the slowest too. The two effects cancel. Tolerating 20 liars thus costs no time, only a quarter more signers.
- **Validators per part of a valley.** The extreme is a set per origin charger. For 45 chargers of `medium` 1, on the very sessions that it was fitted to, the planner's
  estimate fell from 46.31 to 46.27 h. Not built.
- **Sets that follow the roads** are what the search finds already, from measured delays.
- **Certificates** would reach the bound, and we found none that survives. Keeping one takes 33 statements and their openings per valley, megabytes against a
  guard of 128 kB, and a destroyed charger takes its guard along. Knowing that enough others hold the certificate is the second exchange again.

## Results

Means of seeds 11 to 13, on which nothing was tuned, at commit fec649e.

| Workload | 0.2.0, same seeds | Echo rule | Target |
| --- | --- | --- | --- |
| `medium` | | 44.2 / 65.9 | 44.5 / 66.5 |
| `medium-faults` | 48.0 / 71.2 | 45.3 / 68.7 | 46 / 69.5 |
| `busy-liars`, all silent | 70.3 / 98.2 | 54.7 / 83.2 | 59.8 / 91.3 |
| `closure` | 61.5 / 571 | 59.6 / 568 | 73.8 / 571 |

At full size, `full` 11 and 12 with four days of sales take 45.8 / 65.6 against a target of 46 / 66.5, and the whole of seed 11 takes 45.4 / 65.4.
`full-faults` 2, with five days of sales at commit 1740cc8, takes 47.8 / 68.5, and seed 11, with four days at commit 7716c72, 46.2 / 66.8. Their mean is 47.0 / 67.7 against 47.5 / 69.
Seed 2 alone misses the median; its limit is 48.2 h, so only other validators could close that gap, and the options above did not.
With a drain of 7 days instead of 14, seed 11 failed `equal_ledgers` at commit 8b45975: the quiet C0485 lacked one late transfer.

`closure` 3 took 55.0 / 579 h with fixed sets, and 70.4 / 583 h while the office [published plans](../validators/automatic-plans.md) during the closure. It no longer does, and
[the run](../gossip/quiet-chargers.md#closure-3) takes 53.7 / 577 h.
