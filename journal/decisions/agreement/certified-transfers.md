# Transfers from a certified valley

**Decision.** Each checkpoint commits to one encrypted list of the valley's recent outgoing transfers and requests. The list is a function of the checkpoint's heads alone: per log the last 128 transfers within the last 8,192 entries. So its size does not grow with the ledger's age.

**Problem.** A charger that holds none of a valley's entries must still receive credit from there, and its validators must reach the same verdict whatever state they hold that valley in. Taking in a transfer makes the earlier ones from its source unspendable, so the destination must also know that it has missed none.

## Options

| Option | Verdict |
| --- | --- |
| A sliding window per log | Chosen. A signer extends the last certified list, or scans a bounded range after losing it. Two competing certificates need no common history |
| Pages that link to the previous certificate | Rejected. Certificates are only partly ordered, so the chain forks |
| A hash chain or back pointer per pair of logs | Rejected. Signers would need state over all history, in snapshots too |
| A `TransferIn` that states its amount | Rejected. Validators would still need the proof, and every transfer would grow |
| Every transfer until its destination has taken it in | Rejected. The source's validators may not hold the destination |

## Consequences

- A listed transfer is the one in the final entry, so an Applied, a Followed and a Certified validator read the same driver and amount. One that lacks the list waits, as it does for a missing entry.
- Phones verify the list by its hash and cannot read it. A sender estimates the missing items from the difference of two ranks. If the hash then differs, the receiver asks for the whole list.
- A destination that has been cut off for longer than the window sees a gap. It takes in nothing after the gap until it has the source's earlier entries or its snapshot, so no credit is lost.
- A node requests the snapshot at a gap, and for any cited transfer that it lacks and that the snapshot covers. It reads the snapshot's transfers as a list from entry 0, and [skips no entry](../charger/snapshots-and-pruning.md#holding-a-snapshot-is-no-reason-to-start-from-it). A transfer between the snapshot and the list waits for the next snapshot, up to five weeks.
- A charger that has had no list of a log before requests it only for a listed transfer to itself. Otherwise each new charger would fetch the snapshots of all valleys, although no earlier transfer can name it.
- The list of a valley with hundreds of very active sources can exceed 200 KiB. Its checkpoints then carry none.

## What failed

| First version | Effect | Rule now |
| --- | --- | --- |
| A validator requested the snapshot only for a transfer more than 8,192 entries old | The limit of 128 transfers is usually reached first. The destination's log stalled at a validator that had missed the lists, and a promotion never requested anything | Each failed lookup requests the snapshot if that covers the entry |
| A destination requested it only for a later transfer to itself | A single transfer in the gap never arrived | Each gap after a known prefix requests it |
| The notices did not name their log | After an abandonment the charger tried to take the old log's transfers into the successor, and passed over those to the successor | The file names its log, and a change rebuilds the notices |
| A row called a transfer final only if its entry was held | The wallet showed spent credit as both in transit and owed, for as long as the valley stayed certified | A transfer is final once it is spendable or taken in |

`certified_valleys` in the swarms draws transfers, bursts that overrun the lists, changes of state, power cuts and lost data directories, with phones that carry no entries between the valleys.
