# Serving 40,000 open apps

**Decision.** Idle connections give way to new ones. A poll with a revision is answered from the database alone. A worker thread
runs the other polls and the steps of contacts, without the lock of the books. A transaction takes the office from the worker, runs
waiting polls between its steps, and lends the office back during an import. Contacts get a share of the time, not of the turns. Duties,
deliveries and compactions run in steps, collections share commits, and a contact holds a thread only while the office works on it. SQLite is
built without STAT4 and memory statistics. [The manual](../../../docs/reference/office-server.md#overload) has the result.

**An overloaded office [postpones](#admission-control) the requests that the app repeats anyway.** On two cores, no poll or collection then fails.

## Problem (P6)

Idle connections held all 384 slots, so 42% of the polls of 4,000 apps failed. A delivery held the office's lock from its
first payment to its last, and every poll needed that lock, scanned every account and opened the database.

## Options for a poll while the office is busy

| Option | Result |
| --- | --- |
| Answer "busy, keep what you have" | A failure under another name, if it lasts for a whole command. Now used for [overload](#admission-control) |
| Cache each driver's last answer | A year of sessions is about 200 kB per driver |
| Read the node concurrently | Its archive is not shareable between threads |
| **A token with a digest of the driver's rows** | Chosen. The server stores nothing. A changed account, and an app that has just opened, still need the office |
| **The holder of the lock runs the waiting reads** | Chosen for those. It runs them at each release, between the steps of a refresh or an upload, and in a second thread during an import, but never in a transaction that has signed |

## Measurements

```sh
cargo build --release -p cowbridge -p cowbridge-office-service -p cowbridge-member-api --bins --examples
target/release/examples/full_year ledger 1
target/release/examples/open_apps ledger
```

| Run, on one month of ledger | Result |
| --- | --- |
| 3,000 apps and 12 contacts; debug build, overloaded machine | No failure. Poll p99 1.0 s while apps open, 0.15 s afterwards, 2.2 s during import and delivery |
| 40,000 apps and 200 contacts; 32 idle cores, three runs | The delivery had not ended when each run was stopped after 280 s. 15 to 18 cores were busy |
| The same on 8 cores | Not ended after 20 minutes; about 14,000 contacts timed out |

The wrong guess was that the office's lock is the only bottleneck. In a stack dump of the last run, 305 threads waited for a
database connection and 65 for the lock. Eleven of the twelve threads in the query for uncollected payments were compiling it
again, which STAT4 causes for each new parameter, and waited for the one mutex of SQLite's memory statistics. Both are now
compiled out. The gain of each change by itself was not measured.

## Collections

After an import, nearly every app collects within a minute. Profiles of the next runs, none of which ended, showed four more causes.
They were fixed together, so only their shares of the office's CPU time are known:

| Cause | Share |
| --- | --- |
| Each nested transaction synced the records, so a batch of collections shared only the database's commit | 5%, and three syncs per collection |
| A refresh looked up every account by charger, and held the lock throughout | 5 to 17% |
| After a start, each download read its records from the archive, one system call each | 7 to 11% |
| A batch of the delivery counted drivers who had already collected, so it needed 1,250 turns of the lock | None |

The delivery's phase on 8 cores; each row adds one change:

| Change | Failed collections | Failed polls and contacts | Poll p99 |
| --- | --- | --- | --- |
| Those above, while a ledger was generated on the same machine | 28,042 | 9,670 | 15 s |
| A committed collection returns at once. It had needed the leader's lock, which each new arrival took first | 9,304 | 0 | 0.56 s |
| 512 collections per turn of the lock, not 256 | 0, but the slowest took 13.7 s | 0 | 1.14 s |
| **In two commits, with reads between them, and 384 threads for reads, not 128** | 0 in three runs | 0, 0 and 661 contacts | 0.31, 0.62 and 1.26 s |

From the second row on, the phones also share their signature checks: the clients had taken five of the eight cores. The
benchmark's certificate is now P-256; P-384 had taken a fifth of the clients' time. The last row's runs differ by a factor of 1.6 even in the import,
which is probably the virtual machine's speed, so that row's own gain is not established.

**The lock is still the limit.** Contacts, collections and duties share one core. With about a third of a core per thread, on a machine
with a load average of 100, the delivery did not end, and that was not repeated after the last three changes. A write-ahead log that never resets was a wrong
guess: it stayed at 32 MB. Not built: contacts during an import, and skipping the signatures of entries that concurrent phones upload twice (7%).

Three more runs of the last row, on 10 cores of a machine whose other 22 were busy, had a poll p99 of at most 0.26, 0.54 and 0.52 s. The third failed 96 contacts,
all during an import of 8.7 s. So two runs of six fail contacts, and the wait for a whole import is the next thing to remove.

## The scheduler

Contacts failed for two reasons. They waited for a whole import. And the lock gave out turns: 32 steps of contacts, of about
1 ms each, alternated with 512 collections and a duty, while 200 contacts need 1,000 steps within 30 s.

| Option | Outcome |
| --- | --- |
| Commit an import in parts | Rejected. A file must be imported entirely or not at all |
| A second mutex, for the office | Rejected. Each step would wait for its own thread to be scheduled, and turns would still decide the shares |
| Let contacts run during a refresh | Rejected. Balances and sessions must come from one ledger, and so must a preview and its confirmation |
| **A worker with queues, and a budget of a third of the time for which the books have held the office** | Chosen (`bookkeeper/scheduler.rs`) |

The worker also closes a hole. Reads used to run whenever the lock was released, so a poll returned a grant whose commit to the
mirror had failed. Now no task runs unless the office's count of records is that of the last successful commit. Its caller then
repeats the commit, and fails with it.

All runs below were on 8 cores of a machine with 32, and the figures are from the delivery's phase. The load differs, so they rank
the changes only roughly. "Cores" is the CPU time of office and clients over the whole run.

| Code | Load average; cores | Failed polls, collections, contacts | Poll p99 |
| --- | --- | --- | --- |
| One lock | 75; about 3.5 | 0, 0, 308 | 2.6 s |
| One lock | 75 to 101; 3.0 | 3,735, 23,521, 1,759; also all 138 contacts of the import | 6.4 s |
| The scheduler, and sites by index (0.28 to 0.05 ms per answer) | 117; 2.8 | 6,842, 34,262, 1,293; none during the import | 15 s |
| Also one update per collection instead of two, a cached scan of the logs, savepoints in memory | 66 to 94; 3.5 | 258, 9,647, 135 | 2.3 s |
| The same, under the profiler | 88 to 101; 3.1 | 1,743, 26,363, 81 | 3.0 s |
| The same at nice -10, twice | 147 and 150; 2.7 and 2.4 | 15,272, 40,147, 1,841 and 12,851, 31,924, 1,021 | 15 s |
| The same with its autogroup at -10 | 99; 4.4 | None, but collections took up to 9.8 s | 1.10 s |
| **Also answers after the commit, at most 192 per commit, and the driver from the token**; autogroup at -10 | 113; 4.5 | None; collections up to 4.4 s | **0.40 s** |
| The same without priority, beside a build | 84; 2.9 | 9,004, 24,229, 611; also 22 contacts of an import of 17 s | 15 s |

- A wrong guess was that `nice` would give the benchmark its cores. Linux shares the CPU among sessions first, and the worker waited 3.4
  times as long as it ran. Only the runs with a raised autogroup measure the office rather than the machine.
- With too few cores the new code is not shown to be better. The first row failed no collection, because its contacts starved instead.
- Collections are now about 4% of the CPU time of office and clients. Reading accounts from SQLite is 22%, and runs in parallel.
- Kept: the office verifies its own signature, a sixth of a collection. A corrupted one would leave a permanent gap in the records.
- Not built: shedding collections whose clients have left, which would end an overload sooner.

At a load average of about 20, commit de7939d passed three runs of three on 8 cores, with deliveries of 46 to 52 s and a poll p99 of at most 0.31 s.

## Admission control

With cores of its own (`taskset`), the office still failed on two, so starved clients were not the cause. An import turns each cheap
poll into two whole answers and a signature, 667 times a second, whatever the office can serve. Mean waits in the delivery, per 30 s:

| Wait | Time |
| --- | --- |
| A collection, for one of the 512 threads | 5.4 s, then 12.6 to 14.1 s |
| A collection, for the lock, its commit and its answer | 1.4 to 2.1 s |
| A poll, for a thread | 0 |
| A poll, for the check of its revision; for a whole answer | 30 to 180 ms; 41 to 57 ms |

So priorities worked, and the queue before them was unbounded. Polls failed with closed connections, probably because waiting
collections filled the connection table, which then evicted a poll's between its two requests.

One run each, in release builds, four or five at once on 32 cores. The clients had four cores in the first three rows, and five or six after.

| Option, on two cores | Failed collections | Failed polls | Poll p99 | Delivery |
| --- | --- | --- | --- | --- |
| Release 0.4.0 | 25,138 of 36,779 | 4,052 | 6.1 s | 114 s |
| 2 database readers, not 32, so that the lock's holder gets more CPU time | 26,690 of 38,811 | 4,001 | 5.7 s | 109 s |
| Also answer a collection as a poll during a backlog | 4,952 of 38,909 | 6,123 | 8.4 s | 99 s |
| Only that, with today's limits, and half of the time for contacts | 10,204 of 56,594 | 12,709 | 12.5 s | Over 120 s |
| **Answer polls and collections above the limits with 204, without a thread or a query** | 0 of 51,067 | 0 | 0.91 s | Over 120 s |
| The same on three cores | 0 of 61,404 | 0 | 0.41 s | Over 120 s |

- The wrong guess was that postponing collections is enough. That keeps every 204 true, but whole answers and second connections then
  saturate the cores. So a 204 can now hide a change until the next poll. The revision's ten minutes bound that, as they do for pending entries.
- A 503 would be more exact, but installed apps would treat it as a failure.
- Failed contacts fell from 50% to 12% and 13%. That is the share which fails in every phase, and in 0.4.0 too: after a few rounds, the benchmark's
  replica does not finalize the entry that it appends to log 0, so one phone in eight never starts. The cause is unknown.
- A second run of each failed no poll or collection either. The deliveries ended after 129 and 96 s, and the books reconciled.
- With office and clients on the same three cores, the office got 1.3 of them, and the run had no result when it was stopped after 285 s.
- In one comparison on one core, `reconcile` took 8.3 s instead of 0.4.0's 0.16 s, and a close 8.9 s instead of 0.9 s. [The manual](../../../docs/office-performance.md#a-year-of-sessions) has the other figures.
