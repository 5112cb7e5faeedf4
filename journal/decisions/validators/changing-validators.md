# Changing validators without visiting a charger

**Decision.** A plan takes effect in each log at a switch entry, which the old validators decide. The closure that this file describes stalled
honest logs, and [closing-plans.md](closing-plans.md) replaces it.

**Problem.** Validators are convicted and destroyed, and the only way to change a set was to edit every charger's file twice.
The starting design: the office publishes a plan, a log cites it in a switch entry, and the old validators finalize that entry.
It came from one review on paper. Four parts changed.

## What changed

**Closing a plan must add a quorum, not only restrict votes.** The design had a closed plan's validators vote only for prefixes that end
in a switch to an open plan, so that a tampered origin could not wait for them to be compromised. It still can: it signs two branches that
both end in a switch. The checker finds the conflict (`Defect::ClosureOnlyLimitsVotes`). Now a closed plan decides nothing alone: a quorum of
the newest plan must vote too. Entries that a blocking set of the closed plan has accepted travel without authorizations, so the new
validators vote for those without them.

**Accepts under an open plan count backwards, whether or not the log has switched.** The design let a quorum's accept of a *later entry* finalize
the prefix. A destroyed charger's log has no later entry, nor a switch, so a late charger could never have finalized it.

**An enrolment names the log's first plan.** Otherwise a new charger's first switch entry needs the founding validators. Letting its first
entry choose the plan was rejected on paper: a fork at that entry would pick two committees.

**Statements did not change.** The first idea was a list of (plan, set) pairs per valley in each statement. Instead a plan names the hash of the
office's configured set, and replaces it wherever it occurs inside an owner's set. A signer declares its configured set for ever, and each receiver makes the
same substitution. That one rule also gives added requirements, pinning, and the following of unedited 0.1.0 files.

## Model checking

`crates/core/fba/tests/fba/regions.rs` runs the production `Succession` and `Ballot` with the fast path on. The sets are 3 of 4 with one liar, and the plan
replaces one honest member, so an old and a new quorum can share only the liar. Each step may forget the plan records. The invariants are agreement,
convergence, no replacement of what a final entry spent, and no credit from a losing branch.

| Case | States, no violation |
| --- | --- |
| A fork at the switch entry | 11,148 |
| A fork after it | 13,815 |
| One owner pins, and one adds a requirement | 3,925 |
| A log leaves a closed plan | 9,273 |
| The closure arrives at any time, no fork | 51,506 |
| A late node, the first validators gone; the log has switched, or has not | 21; 24 |
| A forked transfer between two regions | 81,892 |
| One of two regions is blocked | 896 |

| Rule removed | Violated |
| --- | --- |
| Old votes count only up to the switch entry | Agreement |
| New votes wait for the switch entry to be final | Agreement |
| A closed plan needs the newest plan's votes | Agreement |
| A replacement needs the plans on backed branches | Replacement |
| A citation waits for finality | Credit from a losing branch |

Not promised: convergence of a forked log that the old validators decide while their closure spreads. Agreement and the replacement rule hold
there. The office narrows the window by closing only after the new validators have accepted all that is final at it.

A tally can reach beyond a switch entry that the node has not validated yet, because distant entries have no authorizations and are validated only
once they are acceptable. So validation stops after each new switch entry, and the rules run again.

## In the simulator

The regional swarm draws a set per valley with as many faulty members as it tolerates, owners with further requirements, and up to three changes of plan.
Two of its first 40 seeds failed in the same way: an owner also required a former validator, which had dropped the switched logs from its statement, and had no
reason to sign again when the owner's request arrived. A request now makes the statement stale. Seeds 40 to 1,239 then passed. Partitions and owners with
unrelated sets were added afterwards.

Using the commands found two more faults. `publish` without a week of sessions replaced searched sets by blindly chosen ones, and now refuses. `close` on an empty
ledger counted the handover as complete without a single statement.
