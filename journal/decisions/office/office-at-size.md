# The office with 400,000 members

**Decision.** Only one scan of the logs per answer follows the roster. A refresh computes only the balances that can have changed. Every loop over members or logs lets waiting wallets be answered between its steps. A backlog is [booked in slices](backlog-slices.md). An answer holds the allowances of at most 2,048 chargers. [The manual](../../../docs/office-performance.md#400000-members-and-18000-chargers) has the figures.

## Problem

At 8,000 chargers and 178,000 members, on a machine with a load average of 20 to 100, 40,000 open apps had a poll p99 of 13.4 s while the office started and booked its backlog, and 1,024 collections timed out during a delivery. In the profile of enrolling and paying those members, about a fifth of the time scanned the roster for each answer to a wallet.

## Roofline

A day has 1.2 million sessions of 400,000 drivers. At 1 µs per B-tree operation, two inserts per session and about 20 operations per position need 10 s. Three replays at 2 µs an entry need 7 s. Booking takes 66 s of CPU time, four times that and a third of the 180 s that it may take. So the work went into latency and into the refresh without news, which every console action runs.

## Changes

They were measured together, so the gain of each by itself is not known.

| Change | Why |
| --- | --- |
| Unavailable and replaced chargers come from their own small sets | Each answer scanned the roster three times |
| `BalanceCursor` | Each refresh computed and read every balance. A driver is computed again after a posting or a record, and always while they have a debt, a late sale or stranded credit. The first refresh and the close of a period compare all. Debug builds compare all after every refresh, so each test checks the rule |
| `Books::is_current` | With allowances, each top-up visited every log to find no new entry |
| `Office::run_waiting_reads` | The replay, the checkpoint and the duties' scans held the office throughout. A callback in the office replaces one parameter per function |
| A grant reads its driver's payments only up to the match | A collection of n payments read n² rows |
| A charger's row is written only if it has changed | 18,000 rows were replaced in each refresh |

## Allowances in an answer

Allowance records are urgent, so gossip brings each charger its own, and a wallet's copy only comes earlier. An answer therefore covers the valleys with the driver's credit, and then the nearest others, up to 2,048 chargers. That leaves every answer of `full` as it was. The driver's own valleys alone were rejected, because most advances are for first visits. The share served at 18,000 chargers was not measured.

## Not done

- Each log is still replayed three times. The replays have different cursors, because a rollback of the database undoes only the third.
- Booking still computes each position with about 20 statements.
- An answer scans all logs for notices of the driver's transfers. It scanned them three times; the gain of one scan was not measured by itself. An index by driver would have to follow each change of a log's branch.
- A temporary probe recorded the time between two opportunities for a read: 12 gaps were above 80 ms, the longest 132 ms, and 11 of them in the list of validators.

## Wrong guess

The benchmark split a validator's claims into statements of 4,096 logs. The valleys at the cuts then never became final, so a statement has to cover each of its valleys entirely. The run in the manual had that fault, and booked 1,199,201 sessions.
