# Cluster runs of release 0.1.0 and its predecessors

In all of these, a charger's process took one contact at a time and did not run the production service.

## The full cooperative

Two whole runs of `full-faults`, with the commands under "Many machines" in `docs/reference/cluster.md`: 1,800 charger processes, 40,000 phones and 2.9 million contacts. Chargers and wallets are on the machines' disks. The machines on this page are virtual, 2 ms apart, and their processors differ by up to a factor of 2.

### 28 machines

Seed 3, which was never tuned on, at commit `ac6ef3c`: one run on 28 machines of 8 cores and 32 GB, with `--workers 20`, in 20 minutes. On top of the scenario's faults, two machines lose power and restart, and one is cut off for 25 s.

| Result | |
| --- | --- |
| `check` | Passes; the rescue allowance is not exercised. All 1,697 surviving honest chargers have the same 1,232,496 entries and all 49 convictions. The quietest has 24 contacts |
| Time to finality, p50 / p99 | 78.8 / 100 h: 0.99 / 1.00 times the limit |
| Backlog, p50 / p99 | 1.07 / 1.00 |
| Served share | 91.9% |
| Slowest proof | 136 h |
| Receipt latency, p50 / p99 | 32 / 114 ms |
| Peak memory of an honest charger's process | 141 MB at the median and 181 MB at most, read every 20 s. The median resident size stays at 137 MB from day 16 on. The largest tampered process has 495 MB |

### 128 machines, one of them destroyed

Seed 2 at the earlier commit `9569f1f`, with `--host-loss-timeout 75`: one run on 127 machines of 4 cores and 16 GB and one of 8 cores, in 17 minutes. The commit before it failed on this same seed ([`journal/runs/scale.md`](scale.md)), so the seed is not held out. Its charger processes were larger than today's ([`journal/decisions/agreement/wide-quorum-sets.md`](../decisions/agreement/wide-quorum-sets.md)).

On top of the scenario's faults, each at a peak of traffic:

| Trace hour | Fault |
| --- | --- |
| 56 | Two machines lose power and restart. Two sales are in flight. |
| 81 | One disk is held to 500 operations a second for 30 s |
| 103 | One machine is paused for 20 s |
| 135 | Four machines are cut off for 40 s, or 13 trace hours |
| 176 | One machine is destroyed |

| Result | |
| --- | --- |
| `check` | Passes; the rescue allowance is not exercised. All 1,682 surviving honest chargers have the same 1,218,506 entries and all 54 convictions |
| Time to finality, p50 / p99 | 79.4 / 103 h: 1.00 / 1.03 times the limit |
| Backlog, p50 / p99 | 1.02 / 0.96 |
| Served share | 91.5% |
| Slowest proof | 189 h |
| Receipt latency, p50 / p99 | 22 / 88 ms, the failing machines included. In the worst trace hour the p99 is 206 ms, and 7 of 1.1 million receipts are recorded above 1 s |
| Lost with the destroyed machine | 15 chargers and 341 phones. 13 receipts of those chargers, for 65.5 kWh, are in no ledger. 6 final payments of those drivers, for 26 kWh, have no receipt in the record. Their 16,692 later contacts count as failed |
| Memory per machine | At most 5.4 GB |

## 979 machines

Of 1,000 machines of one core and 4 GB (the first has 8 cores), 21 had lasting gaps in their network links. The other 979 replayed the first 48 hours of `full-faults` seed 2, once, at commit `a382c8d`, with `--workers 4 --peer-timeout 25 --host-loss-timeout 50 --contact-timeout 10`.

240,240 contacts took 156 s. No host was lost, and receipt latency was 21 / 106 ms at p50 / p99. Nothing can become final in 48 hours, so `check` says little: receipts have gapless numbers, no honest charger is convicted, and no contact exceeds its window. It fails the promises that need a drain, and says nothing about agreement or spending.

## Three times the size

`generate_scenario.py full --chargers 5400 --seed 2`, cut after five days: 5,400 charger processes, 120,000 phones and 1.8 million contacts, on 56 machines of 8 cores with `--workers 20`, in 11 minutes. One run, of commit `a382c8d`, without faults.

| Result | |
| --- | --- |
| First limit | The window. Contacts above 1.9 MB: 43% on day 2, 95% on day 4, 99.6% on day 5 |
| Time to finality of the first day's 50 sampled sessions | 77 h at p50 and 91 h at p90; 99.5% of the pairs are final at the end |
| All sampled pairs | 81% of those that unlimited bandwidth would have finalized by the end |
| Receipt latency, p50 / p99 | 16 / 66 ms |
| Memory per charger process | At most 238 MB, and rising by about 30 MB a day. Five days do not show where it stops |
| Secure directory | 240 kB, because each register has two slots |
| `check` | No conflict, overspend, gap or conviction. The checks that compare with one final ledger fail, as in any trace without a drain |

Five days cannot show whether the backlog grows at this size.

## Speed

The first trace day of `full-faults` seed 2, 119,659 contacts, with everything on disk:

| Machines | Cores each | Contacts per second | Source |
| --- | --- | --- | --- |
| 8 | 4 | 1,227 | One run, of a build between `9275d46` and `7d36d33` |
| 32 | 4 | 2,995 | The same |
| 128 | 4 | 2,600 and 3,400 | The first host's log in the run above, and in the failed one before it |
| 979 | 1 | 1,700 | The first host's log |

Eight machines are limited by their cores. From 32 on, the limit is the order of the replay: the busiest charger's 18,483 contacts and the office's 22,612 top-ups each run one at a time.

On one machine, `cluster SCENARIO --workers 48` replays `small` seed 1 at 1,456 contacts per second (one run, on 10 cores of a shared 32-core AMD EPYC).

`metrics.json` says where the time goes. `wall_us.contact` is the whole; `wall_us.journal` and `wall_us.socket` are parts of it, and the rest is the phone's; `wall_us.charger` is a part of `wall_us.socket`. Milliseconds per contact:

| Run | Phone | Charger | Journal | Network and waiting for a core | Total | CPU, all processes |
| --- | --- | --- | --- | --- | --- | --- |
| `small`, one machine | 5.2 | 5.3 | 1.6 | 2.6 | 14.7 | 3.8 |
| `full-faults`, 128 machines | 16 | 36 | 1.4 | 20 | 73 | 37 |

For `full-faults`, `prepare` takes 300 CPU-seconds and writes 11 MB. A host starts in about 10 s.

Not run: `full` without faults on a cluster, a whole trace on 979 machines or with 5,400 chargers, and a destroyed first host.
