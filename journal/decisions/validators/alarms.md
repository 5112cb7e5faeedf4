# Alarms come from the age of entries at the office

**Decision.** The office notes by its own clock when entries arrive, and since when each validator has owed a vote. A valley
is stalled once an entry has waited five days, and a validator is silent once it has owed a vote for seven. One list of
alarms feeds the command line, the console, the log and the metrics. Chargers report backlog and disk space in a new
operation of format 3.

## Problem (P1)

Four of ten validators got no visit for 30 days. Nothing became final, and the status said "sufficient". A validator was
silent if its statement was a week older than its set's median *and* it had not accepted all that was final. In a stall
nothing becomes final, so the absent four had accepted all of it. The console ranked validators by unaccepted entries,
which is the same number for all ten when no quorum has voted, and showed the first six: the healthy ones.

## Which clock

| Option | Result |
| --- | --- |
| The entry's own timestamp | Needs no state. But a charger whose clock is ahead hides a stall, and one that is behind, or lies, invents one |
| Statement counters, as before | They follow the signer's clock and never fall, so a validator whose clock was once years ahead is never silent. An idle validator signs nothing, and looks like a dead one |
| The gossip's snapshots of arrivals | In memory only, and they shorten long gaps on purpose. An office that restarts weekly would never raise an alarm |
| **Arrival times at the office, in a register** | Chosen. Runs of an hour, growing to a 16th of the oldest one's age, so a year's stall needs about 120 per log |

Five days: in the reference workloads the 99th percentile from sale to finality is three to four days, of which the way to
the office takes one.

## Which validators

*Waits for* looks at the first phase of voting that lacks a quorum. Listing those that have not accepted would name the
healthy ones again, because nobody accepts before a quorum has voted.

*Silent* also has to work while finality goes on, so it cannot use pending entries. Each validator has one target, the number
of entries that the valley could back when the target was set, and one time. Reaching the target sets the next. That also
catches a validator that signs fresh statements and backs nothing. Plans exclude silent validators, so two false positives
mattered:

- An origin could show the office an entry without authorizations, which nobody can vote for. So an entry counts only once
  the office has checked it, or a blocking set backs it.
- After ten days without contacts, everyone is overdue. So silence is judged as of the last contact, and for a blocking set as
  of the third-last one.

If the office's own valley is cut off, all validators outside it are silent, truly but uselessly. That case has [its own alarm](../../bugs/validators.md#a-cut-off-office-reported-all-other-validators-as-silent).

## Reports

A field cannot be appended to an operation, so the report with resources is kind 17, written only under format 3. A summary
field would have needed no format, but only phones see summaries, unsigned. The stored state gained a variant behind the two
tags of the earlier option, so snapshots of 0.2.0 decode without a second copy of the state's type.

The raw count of missing entries changes at every contact, because statements outrun entries. Reporting it would have cost an
entry per charger and hour, and the ledger would never come to rest. The backlog is therefore the minimum over a day. Ample
disk space rides along with the next sale.

## Metrics and the watchdog

The metrics have their own listener, because the console is often behind a public proxy and they need no login. They show
the report of the last round, so a scrape does not wait for a backup, and a stale timestamp is itself an alert.

A watchdog that a timer thread resets would show nothing. The charger's is reset only after a round trip through the event
loop, and the office's only after it got the lock or saw progress. A backup reports no progress, hence 30 minutes.
