# Where the time goes at full size

**Result.** A session is final at 1.00 times the limit, and waits for cars, not for machines or bytes. Faster code cannot shorten it at this size. The replay itself takes 3.9 times what its CPU time needs, and its machines mostly wait for each other.

**Question.** On real processes at full size, what do a session and a machine wait for? One machine cannot answer it: 1,800 charger processes and 40,000 phones need over 250 GB.

## Method

One run of `full-faults --seed 61 --days 5 --drain-days 19`, a new seed: 1,800 chargers of which 90 lie, 40,000 drivers and 2.9 million contacts. The build is release 0.4.0 with the [fix of compaction](../decisions/charger/pending-entries-and-snapshots.md). `check` passes.

It ran on 64 virtual machines with AMD EPYC processors: eight cores for the office, and four cores and 16 GB for each other. Their traffic went through tunnels that use their own cores, with round trips of 2 ms or more. A fixed loop took 1.4 to 2.6 s, depending on the machine.

```sh
cowbridge slices plan SCENARIO --output slices.json
cowbridge cluster prepare SCENARIO --seed 61 --slices slices.json --host-count 64 --output-directory prepared
scripts/profile_host.py PROFILE cowbridge cluster host --json --workers 16 --contact-timeout 20 --peer-timeout 15 --host-loss-timeout 30 ...
cowbridge cluster merge SCENARIO ... --output-directory RUN
scripts/tabulate_finality.py SCENARIO RUN
scripts/tabulate_hosts.py --sales-days 5 PROFILE...
```

## The main job, in trace hours

234 sampled sessions at 1,697 surviving honest chargers. The limit replays the same trace and quorum sets with unlimited bandwidth and silent liars.

| Phase ends when a charger | p50 | p99 | Last | The phase waits for |
| --- | --- | --- | --- | --- |
| Has given the receipt | 41 ms | 433 ms | 1.6 s | Syncs and a busy machine; not split |
| Could hold the entry (the floor) | 28.6 h | 49.8 h | 118 h | Cars |
| Could have heard 33 validators (the bound) | 43.1 h | 63.2 h | 125 h | Cars, to the validators and from them |
| Could have heard 51 (the limit) | 47.7 h | 68.1 h | 128 h | The slower validators' visitors |
| **Has finalized it, measured** | **47.7 h** | **68.3 h** | **144 h** | Windows: 0.0 h, 0.2 h and 16 h |

So 60% of the median is delivery, 30% the exchange that any protocol of this tolerance needs, and 10% the size of the fast quorum. The chargers computed for 42,600 s in 24 days, which is one second per charger and day. Contacts filled 16.5% of their windows.

| Final at | Median session | Slowest 1% of the sessions |
| --- | --- | --- |
| Half of the chargers | 47.8 h | 60.1 h |
| 90% | 54.2 h | 66.8 h |
| 99% | 66.0 h | 77.1 h |
| The last | 98.2 h | 142.8 h |

The long tail is 44 h. For 227 of the 234 sessions, the last charger is in the least visited tenth; for the other 7 it has had an outage or lost its disk. The slowest has one visit a day, and a p99 of 143 h where its limit is 100 h. So it is short of bytes as well as of visits.

## The replay, in seconds

It took **1,003 s**. Its processes used 66,700 CPU seconds, so **257 s** is the least that these 260 cores could need for this code. The machines sent 349 GB and wrote 404 GB, or 5 and 6 MB a second each. The shares are of all cores, from the time when 90% had ended the previous phase until 90% had ended this one.

| Phase | Half | 90% | Last | Computing | Sending, and other processes | Disk | Stolen | Waiting for a turn | Waiting for the slowest host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 9 | 12 | 19 | 30% | 7% | 14% | 3% | 47% | 0% |
| Sales | 469 | 470 | 473 | 20% | 6% | 5% | 5% | 65% | 0% |
| Drain | 987 | 989 | 990 | 30% | 6% | 2% | 3% | 37% | 22% |
| Reading the ledgers | 1,000 | 1,001 | 1,003 | 38% | 2% | 1% | 1% | 1% | 57% |

The merge and the check took 35 s more. A host *waits for the slowest* while it leads by 11 trace hours or more. Any other idle time counts as waiting for a turn: for a phone or a charger that is still in an earlier contact.

The tail is 3 s at most, because the trace's order ties the hosts together. Instead, some host is last throughout:

| Host | Last for | Busy | CPU time over the median | Time of the fixed loop over the median | Why |
| --- | --- | --- | --- | --- | --- |
| 59 | 233 s | 48% | 1.88 | 1.24 | Half again as much work, on a slow machine |
| 60 | 157 s | 24% | 0.94 | 1.09 | Neither busy nor slow. It holds the neighbouring chargers, so it probably waits for host 59 |
| 29 | 90 s | 28% | 1.11 | 0.95 | Probably the busiest flooder, whose 3,354 contacts take a turn each |
| 27 | 58 s | 34% | 1.33 | 0.71 | Probably the busiest tampered charger, with 7,955 such contacts |

The last two causes come from the placement rule, and were not traced. The mean contact takes 100 ms of wall time for 23 ms of CPU time.

## What follows

| Finding | Consequence |
| --- | --- |
| Finality is at the limit, and within 11% of the bound | No gossip or CPU work can gain at the median. What is left is sparse traffic, closed roads, and sizes at which the windows are full |
| The last chargers are short of bytes | Certificates, which are small, belong first at quiet chargers |
| Of a download, 45% is segments and 39% statements. Summaries are 31% of an upload | Statements and summaries grow with the roster, so they must go by valley before the roster grows |
| The replay computes for a quarter of the time | More cores gain little. A shorter chain of turns would: overlapping contacts at tampered chargers, and less work on a busy charger's host. Neither was tried |
