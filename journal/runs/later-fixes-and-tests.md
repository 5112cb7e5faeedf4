# The second fixes after 0.5.0: independent tests and open leads

Four independent tests and one review, by models, took the [first fixes](severity-1-fixes.md), these, and the [speed work](full-windows.md). They found 14 bugs, all of them regressions or incomplete fixes. [The bugs' files](../bugs/0.6.0) have the details.

Three fixes were undone, because what they caused was worse than their bug: [transfer lists at a lagging charger](../bugs/0.6.0/ignored-transfer-lists.md), [a member with two kinds of phone](../bugs/0.6.0/desk-enrolled-member-counts-twice.md), and the pruning of records beside an idle valley.

## From the review of changed tests

- The swarm's `convergence.rs` continues the trace for any proof that is first found in its last two days, even if the product has found it late. That is weaker, and has no negative test.
- Downloads by destination added two lines to the promises: a charger learns one other usual valley, and false echoes of four fifths of a valley's validators delay the rest. A phone names that valley to any usable charger that asks, even in a whole window.
- The promise on abandoned logs omits the limit of 256 KiB per proof, and that it needs format 5.
- The change to `statement_dictionary.rs` in 0a860288, which takes one contact per statement, has had no second reader.

## Leads, from reading

- The waiver of a lost head is irreversible, can hit entries that are only in transit, and does not check for another copy of the office.
- The books count vouchers under a terminal head that has been waived, if its entry returns late.
- A validator takes at most 4,096 unchecked entries, so it may never trace a longer sealed head.
- After a real suspension, one slow phone without an account reverts the elapsed time.
- During a trial, a charger reports a waiting transfer as final, so the wallet shows it as available.
- After a closed road, the pacing of a sparse ledger delays a certificate although signatures meet within a day.
- One replaced reference drops a whole flight of statements, and nothing counts that.
- A disputed sale's corrections are withheld by their own period, not by the sale's.
