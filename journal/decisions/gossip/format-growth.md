# A format that can grow

**Decision.** Messages grow only at their end, chargers report their version in their logs, and the office activates a new ledger format once all of them can read it.

## The problem

In 0.1.0 an unknown message ended the contact, an added field made a message malformed, and one unknown operation blocked a log with nothing in the charger's status. A charger also dropped its reply to a phone with another wire version, so the phone saw only a closed connection.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Skipping on the wire | Tagged fields everywhere, at a byte or two per field; or append-only messages | Append-only: a message already has a length, so this costs nothing. Types inside other types get a one-byte `Extensions` field, limited to 127 bytes so that it is no place for padding |
| Naming the version of a 0.1.0 charger | Guess from the closed connection; or offer version 1 and refuse it afterwards | The phone offers 1 to 2. The old charger then answers with its version |
| Activating format 2 | Gate the new operations behind a record | No gate. A phone speaks wire version 1 or 2, so no entry of format 2 can reach an old charger. A gate would only have left the office unprotected against a stale copy until the last charger was upgraded |
| How the office learns versions | In statements; or in the log | The log: only voters sign statements |
| The first report | An entry of its own at the first contact; or part of the next entry | Part of the next entry, unless it shows a newer format, a wrong clock or a station fault. An idle charger's log stays empty |
| The reference for a charger's clock | The times in other logs; or the visitors' clocks | Visitors. Other logs cannot tell a clock that is ahead from a closed road. The phone sends whole minutes, so that its skew does not identify it |

## What went wrong

An entry with only a report has no posting, so the exported ledger had no row for it. The swarm failed `equal_ledgers` on 9 of 100 seeds, all with a skewed clock. Such an entry now has the row `report`.

## The test

`crates/testing/testbed/tests/next_release.rs` runs a pretended next release, which sends an unknown message and an extra field to every peer, and appends an unknown operation to each entry once format 3 is active. With 20 chargers and 120 drivers, every second charger and phone upgrades over 20 days, and the other chargers on day 24. The office tries to activate at each round.

| | Result |
| --- | --- |
| Chargers that hold up the activation before day 24 | 10 |
| Activation; first new operation seen | Day 25.0; day 25.6 |
| Finality over its limit, p50 and p99 | 1.00, 1.00 |

The windows of this scenario are not a bottleneck, so the ratio shows that nothing stalls, not what the added bytes cost. The next release is a switch in this code base, not a second build.
