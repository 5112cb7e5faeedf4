# One state machine for the charger

**Decision.** The charger is one state machine with short steps, which the service, the simulator and the tests all drive. Each stage of a contact has its own admission
pool.

**Problem.** `charger run` stepped and interleaved contacts through two mutexes, while the simulator, the cluster and the
harness called one blocking function per message. Fault C1 needed a sale between another contact's commit and its
download, which no test could produce. Fault C8: the listener closed the oldest of 32 connections, so 40 idle ones that
reconnected evicted every payment on a slow link.

## Design

These were chosen by argument; the rejected options were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the scheduler lives | Inside `Charger`, with the contact type private, so that no driver can bypass it | A wrapper type: every test that holds a `Charger` could still have skipped it |
| Order of steps | One FIFO queue, in which all background work is one element. This is the order that the two fair mutexes gave | Strict priority for sales: a stream of handshakes would starve gossip |
| Who runs steps in the service | One thread; connection threads only move bytes | Each connection's thread: the order would again be that of the locks |
| Too many new connections | They wait in the kernel's accept queue, and an admitted one has 1 to 2 s | Evicting at once from a larger pool: peers that reconnect turn any pool over within one round trip. Limits per address: all drivers who use the app arrive from the local WebRTC gateway |
| After a hang-up | A commit only if gossip had begun, and one for all that are waiting | A commit per connection, as before: an idle connection bought one with a TCP handshake |

## C8

A driver pays 10 times over a link of 60 kB/s and 100 ms round trips. Release 0.1.0 gave 0 receipts against 40 idle
connections that reconnect after 50 ms. Now there are 10 receipts and 10 complete syncs in that case, in the five other
cases of the reproduction (100 idle or slow connections), and against 600 that reconnect after 10 ms.

## Making the swarm find C1

C1 needs a payment that is refused after its preparatory operations went into entries of their own, in the one step
between another phone's commit and download, and a power cut before the next write. All rows are on the code before the
fix, and each adds to the one above.

| Swarm | Seeds | Steps that left an unwritten entry | Downloads in that state | Honest chargers convicted |
| --- | --- | --- | --- | --- |
| Simultaneous contacts, phones that forge payments, 0 or 1 preparatory operations per entry instead of 12 | 600 | 71 in the first 60 | 0 in the first 60 | 0 |
| Power cuts that really hit the group; extra visitors drawn from the charger's own customers | 180 | 286 | 5 | 1 (seed 93) |
| Staggered arrivals, more forging phones, more cuts after a last reply | 180 | 1,440 | 31 | 2 (seeds 42 and 177) |

The first row was a fault of the test: the schedule stopped a crashing charger after the first contact of a group, so none
of 2,145 groups had a power cut, and the swarm passed. Counting the intermediate states showed it. A test now requires
`crashes.interleaved` to be above 0. Without staggered arrivals, all sales were over before the first commit.

The swarm shrinks sizes (`Tuning`) because at the default, C1 takes 13 transfers to one account, which random traces of
this size are very unlikely to contain.

With the fix in place and then disabled (`make_durable` never writing), the default 60 seeds failed: seed 56 convicted an
honest charger. About 1 seed in 100 finds it, so after a change that shifts the random choices the default range may miss
it, and some hundreds of seeds are needed.

## What short steps cost the simulator

`medium` seed 1, 8 cores, three alternating runs, before the regional quorum sets:

| | CPU seconds | Peak memory, MB |
| --- | --- | --- |
| 0.1.0 | 1,115, 978, 1,160 | 1,929, 1,955, 1,933 |
| Short steps at every charger, and the other changes until then | 1,202, 1,011, 1,370 | 2,090, 2,092, 2,080 |

Above 200 chargers, those without a fault therefore commit and compact in one step, as the simulator did before. They also
discard their journal, which a sale during a stepped compaction would have needed. They still run the state machine; the
swarm, the harness and the cluster use short steps everywhere. That switch was not timed by itself.
