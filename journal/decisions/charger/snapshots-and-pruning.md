# Valley snapshots and pruning

After five years a charger of the full region held 7.6 GB, and a new one needed all of it before it could check an entry. A *valley snapshot* replaces a valley's history by its certified state. Pruning then deletes history that the office holds in two backups. [Architecture](../../../docs/reference/storage.md#valley-snapshots) says how both work, and [the protocol](../../../docs/reference/protocol.md#valley-snapshots) has the bytes. The node's own file `snapshot` is unrelated.

## Decisions

| Decision | Why | Rejected |
| --- | --- | --- |
| The canonical state has each channel's root, computed by hashing the last verified link back | Nodes differ in which links they have seen, and every link hashes to the root. No store changes | Storing the root too: 16 bytes per account, and old stores would need a replay |
| A state lies at the start of the log's last block | A node holds only whole blocks and a tip with a signed head | A state at the head needs partial blocks in the archive and on the wire |
| A snapshot is built by a replay from the previous one | The checked state is ahead of it, and changes between steps | Freezing a copy of each state: memory, and only the proposer knows the lengths in time |
| Every checkpoint repeats the newest snapshot | Gossip keeps one certificate per valley, and any of them must tell a new charger where to start | Carrying an old certificate with the pieces: its plan may be closed |
| A new snapshot is proposed only in every fourth round | A validator that holds other records cannot sign it, and the other rounds must still give certificates | |
| The header has earlier hashes at doubling distances | A node whose guard names an earlier accept starts at most twice as far back, and can check its fingerprint | Dropping the ballot: the validator might contradict its own accept |
| A start keeps the hash of every claim of the ballot, and is allowed once those are all final | The ballot of a valley that becomes certified gets no more votes. Its last echo otherwise barred every later start, and the transfers in a gap of the lists never arrived | Letting a certificate advance the ballot: that changes the voting rules |
| The live records are part of the snapshot | The certificate vouches for the selection, so a node can stop asking for the others | A list from the office: it does not know what a valley has deposited by then |
| Pieces travel only on request, and a waiting charger refuses the entries that they replace | Otherwise old entries take the windows. It takes them again after 16 contacts without a piece | Spreading snapshots like releases: every charger would pay for 40 of them every five weeks |
| The archive is a set of files, and a pass copies what must stay out of the oldest | Deleting a file frees space on every file system, and a crash only wastes the copies | Punching holes: frames of all logs are interleaved, and are smaller than a page |
| The watermark is a verified backup that a week of later ones include | One backup may be lost or unreadable | The second-newest backup: two trial backups in one minute outdated all that the treasurer had kept |
| A restore prefers a ledger that includes the watermark to a longer one | An office that has run from too old a backup soon has more entries than the permitted one | The longest ledger: the restore that `backup_too_old` asks for then changed nothing |

## When to start from a snapshot

The first rule skipped a valley's entries once 50,000 were missing, or once most were missing and some lay below the watermark. Both were too eager. 50,000 entries are a fifth of one window, and the watermark covers everything older than two weeks, although no charger prunes for a year. We took that for the reason why, on `weekly` 12, a charger whose windows held twice the ledger never finalized the first entry of a log.

| Option | Verdict |
| --- | --- |
| Fetch the earlier entries afterwards | Not built. A log's archive index and hashes grow only at their end |
| A higher count per valley | A rural valley of 90 sales a day never reaches it, whatever the size of the whole ledger |
| Skip only at a new or emptied charger | One with no visit for five weeks looks the same |
| **Count over all valleys, against 32 windows and the disk budget** | Chosen. Neighbours with smaller budgets may have pruned sooner, so a charger also skips backed-up entries once none has arrived in 16 contacts and four days |

**The new rule did not cure `weekly`.** At commit 88d05f96, seed 12 violates 32 conditions instead of 49, and seed 13 violates 25. The first of each is a sampled entry in the middle of a log, at a charger whose final digests are right.

### Holding a snapshot is no reason to start from it

That rule decided only when to *request* a snapshot. Two other reasons for a request bypassed it, and restarted the logs once the snapshot was there.

| Reason for the request | Why the logs restarted | Now |
| --- | --- | --- |
| An applied valley's snapshot is two weeks old, and the charger lacks some of its records | Installing the records made them sparse, and any sparse record allowed every restart. That condition was meant to finish a start that had begun | Only the rule above, or a log of the same valley that has a start already |
| A certified valley's lists lack a transfer | The transfers could be read only below a log's start | The snapshot's exports count as a transfer list from entry 0, and answer lookups. A certified log never restarts |

We logged every request and every restart in three smaller runs of `weekly` with 80 chargers: seeds 1 and 2 with `--drivers-per-charger 6 --window-bytes 80000 --low-traffic-share 0.1 --days 77`, and seed 3 with 12 drivers, 150,000 bytes, 70 days and 21 of drain. In each, six to eight honest chargers requested a snapshot for its records while the rule said that no start was needed. None requested one for a transfer, and none had stalled. **So the first row, which nobody had suspected, is the likely cause.** But no snapshot was installed at those chargers, and all three runs pass `check` with the old code. The failure itself has therefore not been reproduced outside the two tests in `valley_snapshots.rs`, and the stall rule is not excluded at 200 chargers.

**With both changes, and the one below, `weekly` 12 and 13 pass `check`** (commit d385e15c). Which of them cured it was not isolated.

### Two snapshots of one round

The same logs showed 68 of 80 chargers failing to build one valley's newest snapshot, in every round, and then requesting it from each other. All validators draft in the round in which the interval ends, so two snapshots of that round can both be certified, and the root decides which is the newest. It was the shorter one. A charger whose base was the longer one took from it the exports of each log with an equal start. Those omit the transfers that *other* logs have passed by then, so the bytes differed. A build now continues a base only if that is no later in any log. `competing_snapshots.rs` tests it.

## Why pruning loses no sale

An entry is pruned only if it is final, lies below the watermark and a certified snapshot, and is in no valley that the charger belongs to or votes on. The office signs a watermark only for a backup that it has read back, once a later one includes it, as do all between them. So a restore from any of them needs only entries above the watermark, which nobody prunes. `crates/cli/tests/processes/pruning.rs` restores the office with no other source than the charger that has pruned.

A record is pruned only if the snapshot of every applied valley with entries and a charger in service has covered it and found it dead, and the charger does not need it itself ([why](../../bugs/0.6.0/records-of-a-new-valley.md)). The first rule took every record below a snapshot's end that was not live in it. That deleted a grant or a revocation that had arrived late, in a gap of the snapshot.

Nothing in the data directory refers to a file when it is deleted: the pass rewrites the indexes, the node writes its own snapshot, and only then truncates the file. The harness fails each write of a pass in turn.

## Limits

- A charger that starts from a snapshot never fetches the earlier entries, even of its own valley. Over the years the office's backups become the only sure copies of old history.
- A validator checks that a grant is live by the deposits alone. If a tampered charger cites an older one, validators that have pruned it fetch it again from the office, and that log waits meanwhile.
- A charger that has pruned the grant of a followed account's last deposit reports no escrow there. A wallet knows the grant and computes the true balance, but an advance does not count that credit. Resolving the totals in a pass would read one record per followed account, and a charger that starts from a snapshot would still lack later deposits' grants.
- A charger that loses its data directory needs each log from an anchor before its guarded accept. If no charger holds that part, it waits for a phone from the office, and for its own log it sells nothing until then. Starting after the accept would leave it without the hash by which it votes.
- A later snapshot does not raise a checkpoint's rank, so it is certified only along with new entries.
- A validator that has started from a snapshot signs no checkpoint until a phone has brought it the valley's last transfer list.
- A lying proposer can get a snapshot of old lengths certified, which delays a useful one by an interval. It can at most double the rate of builds.
- The single archive of an earlier release is emptied in one pass, which needs twice its size free.
- A bundle carries no snapshot, because a charger does not store certificates.
