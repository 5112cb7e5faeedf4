# A host's tenure is a range of log positions

**Decision.** A handover ends a tenure at an entry of the charger's log, which the treasurer imports as `first_entry`. Without
one, the office takes the first sale that is dated after the import, and refuses to close the period if it has reason to
doubt that charger's clock. Handovers, positions, reassignments and payout corrections are signed events, and a charger's tenures are
a function of their set. A sale with an impossible date withholds its charger's payout.

This supersedes [the slow clock](../../bugs/books.md#a-charger-with-a-slow-clock-earned-for-its-former-host), [the lost change](../../bugs/restore.md#a-repeated-change-of-host-paid-the-former-host) and its four follow-ups, and
[the repeated correction](../../bugs/books.md#a-repeated-payout-correction-went-to-the-new-host).

## Problem

The office's time of an import was compared with the charger's time of each sale. A charger that was 14 days behind paid 0.90
of 3.90 to the wrong host, and no rule could divide the minute of the import. After a restore, 166 lines guessed which lost
record a repeated import stood for, from a hash of the payee and a timeout of 7 days. Five fixes of that guess left three expected failures.

The earlier entries argue that no exact fix is possible. That holds only for what the office can observe. A person at the
handover can read the log's length.

## Options for an import without a position

| Option | Result |
| --- | --- |
| Refuse it | Every documented import of a new host would fail |
| End the tenure at what the office holds | No clock, but the last one to three days of sales always go to the wrong host |
| Hold the payout until a position is entered | Exact, but each handover would then need a visit, although nearly all clocks are right |
| Wait for an entry that cites the handover's record | Needs a ledger format, and bounds the position only from above, by days |
| Correct dates by the reported clock offset | [One anonymous phone moves money](../../bugs/books.md#a-phones-wrong-clock-moved-sales-to-another-host) |
| **Estimate by date, and ask for a reading if the reported offset would change the estimate** | Chosen. A lying phone costs one form per handover |

The doubt blocks the close, as an undecided late sale does. Withholding the payout instead would have frozen the
estimate in a closed period's statements, and needed transfers between hosts to undo it.

The minute of the import is not treated as a doubt. It stays with the former host, except over a direct connection, as
[before](../../bugs/books.md#a-session-just-before-a-host-change-was-paid-to-the-new-host): the time of an import is itself no closer to the handover than that.

## Restores

A record states its events, encrypted for the office, so a restored office applies it like an import. A handover splits the
tenure that contains its time, even if the payee is the same on both sides: an earlier handover may return later. A repeated import
therefore only adds a tenure of the same payee, and nothing has to be matched. A payout correction is not booked from its
record, which has no amount; the record dates it once the treasurer repeats its reference.

A close leaves no record, so a restored office has a lost period's earnings in its open one. A returned reassignment first moved those
too: Inn was owed 5.43 instead of 3.33, of which the former host had been paid 2.10. It now states the last sale and correction
of closed periods, and neither it nor a later reassignment moves them. A lost reassignment that no phone has carried cannot say so.

Events are ordered by the office's clock. A restored office whose clock is behind a lost event can order the two wrongly.
Records of 0.4.0 have no events, so such a lost change needs its `first_entry`. The migration keeps the times of the changes that
0.4.0 has imported. Any other such record puts the later handovers at its charger in doubt, until a period with one of them is closed.
Taking the record's position instead would bring back the guess of which import repeats which record.

## Impossible dates

A date selects the payout and VAT rates, and validators cannot check it. The office can: a sale follows every grant that its log
has cited, and precedes its own booking. The tolerance is a day. Either bound uses both the office's clock and its validators',
because a wrong office clock alone would otherwise withhold every host's payout. Within the bounds a false date still passes.

One false alarm remains. A grant that the office signs while its clock is a day or more ahead counts as a lower bound if it is booked
late enough, so correct sales next to its deposit are withheld until `release-payout`. A load run with an error of 24 hours showed it at three chargers.
