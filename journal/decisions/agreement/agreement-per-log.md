# Federated voting per log, not SCP slots

**Decision.** Federated voting runs on each charger's log, with no total order. The two exchanges of this entry later became [one](echo-rule.md), and the backbone a [set
per valley](../validators/regional-plan.md).

**Problem.** Every quorum exchange waits for cars. Flooding 256 sessions over the `full` trace with unlimited bandwidth gave, at p50 / p99:
delivery 27 / 48 h, one exchange 54 / 72 h, two 80 / 97 h, six 187 / 205 h. So an exchange costs about 26 h, and the count of exchanges is the design.

| Option | Exchanges | Verdict |
| --- | --- | --- |
| SCP, one totally ordered ledger | 6, plus a leader hop and the wait for the previous slot | Rejected. Payments from separate escrows commute, so the order buys nothing. Its timers assume seconds. |
| Federated voting on each charger's log | 2 | Chosen. The cost: a forked log can stall for good, so stranded credit needs replacement grants. |
| Final on a quorum of votes, blocking rule kept | 1 | Rejected on paper: a charger that voted for one branch and accepted the other lets two intertwined chargers finalize both. |
| Accept on first sight, with certificates | 1 | Open: safe and convergent in a random model, until the only holder of a certificate loses its disk. See "One exchange" in the design. |
| Each log witnessed only by its own valley | 2 local, then 1 flood | Rejected on paper: tampering is physical, so liars cluster in a valley. |

**Shape of the quorum sets** (two exchanges, p50 / p99, 64 sessions, an earlier draw of the same generator):

| Backbone | Hours |
| --- | --- |
| 7 valleys x 4 | 75 / 94 |
| 13 x 4 | 80 / 97 |
| 13 x 4, one flat threshold | 78 / 96 |
| 40 x 1 | 86 / 99 |
| 40 x 4 | 90 / 106 |
| 13 x 4 flat, and also 3 of 4 or 7 of 10 own-valley chargers | 78 / 96 |

**Wrong guesses.** The backbone's shape was expected to matter much; it moves p99 by about 10%, because nights and quiet chargers dominate. Requiring own-valley
chargers was expected to add a local hop; it added nothing, and so became the default, until a review showed that two local liars could then stop a charger or make it accept a losing branch.
