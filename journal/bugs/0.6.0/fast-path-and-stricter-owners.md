# Intertwined chargers finalize conflicting entries on the fast path

**Found by** the model checker, and on real processes by an independent test of cheating, by a model.

**How it showed.** Three founders had the set "2 of A, B, liar", and one owner chose "2 of A, B". A charger with the first set
finalized a sale on the votes of A and the liar. B and the liar accepted another sale at that sequence number, A followed that
blocking set, and the stricter charger finalized it. The two chargers were intertwined.

**Cause.** A fast quorum assumes that its honest members accept nothing else. That holds only up to the liars that the set
tolerates, and two chargers can be intertwined beyond that. There are two ways.

1. One of them has a stricter set. The other cannot know that, because a charger that nobody trusts publishes nothing.
2. A hand-written plan is blocked by fewer liars than split it. Two liars in 4 of 5 make a fast quorum with two honest echoes,
   and then make everybody accept the other branch. Both chargers have the same set. The planner builds no such set.

**Fix.** By default a charger has fast quorums only under an echo rule, and only if that rule tolerates every set of liars that
does not split the planned set (`FastPath::UnderEchoRule`). No release wrote `one_exchange` into a file, so existing installations
get that default. Short certificates stay on in the second case, because their threshold is a splitting set.

**Tests.** `crates/core/fba/tests/fba/stricter_owners.rs`, and `fast_path_needs_an_echo_rule_unless_the_owner_enables_it`.

**Cost.** A set without an echo rule takes a second exchange, about [26 hours](../../decisions/agreement/agreement-per-log.md), and a
plan such as 4 of 5 takes three. That includes founding sets of under 69 validators. The default 43 of 69 is unchanged.

## What failed: a stricter owner under an echo rule

Once liars split the planned set, a stricter owner can still conflict with another charger's fast quorum. We tried to let that
owner refuse every branch that a fast quorum may have contradicted (`Defect::RefusedBranch`). The set is 2 of A, B and C, and the owner
also requires A and B. A echoes one branch, B and C echo the other, and all three accept the second.

| C | Without the refusal | With it |
| --- | --- | --- |
| Lies, and has shown an echo of the first branch to another charger | Promise 2 fails | Promise 2 holds |
| Is honest | All hold | Promise 6 fails for good, although no validator lies |

The owner receives the same statements in both rows, so no rule can refuse in the first and finalize in the second. The refusal in
the model knows every echo of A and B, and so refuses as little as possible. A real one would refuse more: the statement of a validator that
has stopped a log does not say what it once echoed. Only `one_exchange = false` at every charger keeps both promises, at three exchanges instead of one.
