# Sets that stay on one side of a road

**Decision.** The treasurer declares each road as the valleys that it cuts off, in a signed record. The planner narrows a valley's
candidates road by road, as long as they can fill the shape of the whole roster. [The manual](../../../docs/guides/roads.md) has the rules.

**Problem.** On `closure` 43 a fifth of the valleys is cut off for three weeks. Sets that straddled the pass lost their fast quorum, or every
quorum, on the larger side too.

`cowbridge limit`, hours p50 / p99. "Larger side" has the sessions during the closure, and the observers on that side. Only seed 1 was used
while writing the planner.

| Seed | All pairs, undeclared | Declared | Larger side, undeclared | Declared | Road open and undeclared | Ratio, p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 52.8 / 525 | 50.5 / 525 | 49.5 / 233 | 47.4 / 70.3 | 44.7 / 66.7 | 1.06 / 1.05 |
| 43 | 87.5 / 536 | 55.1 / 539 | 76.6 / 513 | 51.0 / 77.9 | 47.3 / 68.8 | 1.08 / 1.13 |
| 71 | 50.4 / 527 | 49.6 / 521 | 47.4 / 462 | 46.7 / 77.2 | 45.1 / 70.5 | 1.04 / 1.10 |
| 72 | 48.0 / 525 | 47.5 / 525 | 46.4 / 96 | 45.6 / 67.5 | 45.3 / 68.8 | 1.01 / 0.98 |

The floor on the larger side of seed 43 itself rises from 24.1 to 25.3 h. While the road is open, the declared plan costs 0.5 to 1.4 h at p50.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is a road? | The valleys behind it | An edge between two valleys. The office has no road map, so the treasurer would have to enter every road |
| When has a side enough? | It fills the same shape: 69 members | 49 members also tolerate 16 liars, but only 16 silent ones instead of 26, and have no echo rule |
| Several roads | One after another, those with dates first | All or none: a small side would then also cross roads that it can avoid |
| The way back | By the weekly review, if a set is 3% faster | A switch on the opening day. It gains 1 to 3%, and [a switch](automatic-plans.md#the-threshold) needs 16 days to repay 3% |
| When is it closed? | Declared, and most of one side is overdue | The dates alone: online phones carry updates across a closed road, and a pass opens early |
| Storage | One record per road | One for all: an import after a restore would override the lost changes of other roads |

**A wrong first version** signed every known road again while records might be lost. That declared a removed road again.

**Not covered.** A road that nobody has declared looks like failed chargers, and for its first four days like running ones.

## With real windows

`sim` of `closure` 43 with the road declared takes 63.5 / 590 h over all pairs, against 78.7 / 597 h before and a limit of 54.6 / 540 h. So the plan reaches the target of 55 h,
and the gossip does not; why is not traced. The larger side takes 51.3 / 87.6 h, which is 1.08 / 1.27 times the limit with the road open.
