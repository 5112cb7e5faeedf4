# Planning validators per valley

**Decision.** Each valley has a flat set of its own, chosen greedily and improved by moves of half or whole valleys. Its size was 38 of 59 until [the echo
rule](../agreement/echo-rule.md).

**Problem.** Every set must tolerate 16 liars, one valley and four more, and the busiest 5%. That leaves a flat set with at most 12 members per valley.
The free choices are its size and its members. A greedy model with 36 of 55 gave 49 / 69 h on `full` 2, 53 / 76 on `full-faults` 2 and 56 / 86 on `medium-faults` 2.

All figures below are the limit with fast quorums in hours, p50 / p99, over about 770 sessions. Plans come from the history and limits from the contacts.

## Size

With `49 + 2p` members, a fast quorum is `49 + p`, and does without `p` of them. With 6% silent, 55 members have 3.3 silent ones on average, so
three spares lose the fast path in about two sets of five. Seed 1:

| Set | Fast quorum | `medium` | `medium-faults` | `full` | `full-faults` | Signers in `full` |
| --- | --- | --- | --- | --- | --- | --- |
| 35 of 53 | 51 | 47.1 / 70.0 | 56.4 / 88.1 | 47.9 / 68.1 | 52.7 / 74.9 | 526 |
| 36 of 55 | 52 | 47.0 / 69.5 | 54.6 / 85.2 | 47.6 / 67.8 | 51.2 / 73.9 | 527 |
| 37 of 57 | 53 | 46.9 / 69.2 | 52.7 / 81.0 | 47.5 / 67.6 | 50.0 / 72.1 | 527 |
| **38 of 59** | **54** | **46.9 / 69.0** | **51.0 / 76.5** | **47.4 / 67.5** | **49.4 / 71.0** | **531** |
| 40 of 63 | 56 | 46.9 / 68.7 | 50.6 / 74.8 | 47.2 / 67.3 | 49.0 / 70.1 | 537 |
| 45 of 73 | 61 | 46.8 / 68.3 | 50.1 / 74.0 | 47.2 / 67.1 | 48.8 / 69.8 | 543 |

59 members still fit into five valleys, and cost 7% more claims than 55. The next 7% buy a fifth as much.

**Wrong guess: a fast quorum within four valleys is faster.** Tolerating more liars allows more members per valley: 50 of 76 with 19 per valley needs only four. It gave
48.0 / 68.1 on `full` and 53.4 / 74.6 on `full-faults`, with 788 signers. 15 and 17 per valley were no better.

## Members

The greedy start ranks each candidate by the mean delay from the valley's sessions, through that candidate, to 64 observers. The search then estimates whole
sets from tables: the earlier of a fast quorum and two exchanges, with half of the weight on 6% of the members being silent. Means over seeds 2 and 3:

| Search | `medium` | `medium-faults` | `uneven` | `closure` p50 | `full` | `full-faults` | Signers in `full` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Greedy | 48.1 / 68.5 | 51.7 / 81.2 | 45.7 / 67.8 | 65.1 | 48.2 / 68.6 | 51.1 / 74.0 | 537 |
| **And moves of half or whole valleys** | **48.0 / 68.7** | **51.5 / 80.6** | **45.5 / 67.7** | **64.0** | **48.2 / 68.7** | **51.1 / 74.0** | **538** |
| And single swaps, with a penalty per signer | 48.0 / 68.8 | 51.6 / 81.8 | 45.5 / 67.7 | 64.1 | 48.2 / 68.7 | 51.1 / 74.0 | 530 |

**Wrong guess: a search gains hours.** It gains tenths on 16 valleys and nothing on 40. The size is the gain. Single swaps were removed: they saved
1.5% of the signers, and took half of the time. A penalty 15 times as high saved 3% on seed 1, since greedy choice already takes the same
12 chargers of a valley for every set. The weight on faults, at 0, 0.5 or 1, moved no figure on seed 1 by more than 0.8 h.

Two other geographies, generated after the last change:

| Plan | `medium-faults --chargers 700 --popularity-sigma 1.6 --seed 11` | `uneven --chargers 500 --popularity-sigma 1.9 --seed 12` |
| --- | --- | --- |
| Greedy, 36 of 55 | 49.3 / 97.4 | 43.6 / 105.6 |
| Greedy, 38 of 59 | 48.0 / 95.6 | 43.2 / 104.8 |
| With moves | 47.8 / 95.4 | 43.1 / 104.8 |

## What is left

The floor on `full` 2 is 27.6 / 48.3 and the limit 48.3 / 69.2. An entry must reach five valleys, and the slowest of their votes must reach the observer.
Four cannot do at this tolerance, and the choice among the five is exhausted. With the same sets, finality on an ordinary quorum of votes would give
43.4 / 63.6, but can leave ledgers different ([`one-exchange.md`](../agreement/one-exchange.md)). The rest is the price of tolerating a whole valley.
