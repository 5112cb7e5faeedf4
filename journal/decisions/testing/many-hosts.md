# Coordinating a thousand hosts

**Decision.** A host sends heartbeats to the first host and to the hosts of its next events, 64 at most. The first host sets the horizon
and names the lost hosts. `prepare` writes one share of the scenario per host.

**Problem.** On 1,000 machines, heartbeats between all pairs were a million datagrams a second, and 21 machines lost links ([`scale.md`](../../runs/scale.md)). Each
host loaded all 2.9 million events, and a lost host idled the others for 180 s. On that network, the first packet to a peer after half a
minute of silence can take seconds.

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| Who detects an outage | Each pair with an event in the next trace day. The same heartbeats keep those paths in use | The first host alone: it cannot see a broken link between two others. Probes only while a turn waits: the delay of an idle path would be on the longest chain |
| Who computes the horizon | The first host. It never falls, so any datagram can repeat it | A tree: 1,000 answers a second need none. Only in the first host's datagrams: a host without that link would stall its partners |
| When to go on without a host | After 20 s, if half of the hosts are reachable. The start and the end still wait for 180 s | At the peer timeout: a small replay would end during a restart. Without the majority: an isolated first host would fail all of its contacts |
| The office's turn | 64 top-ups | 8, as for a charger. Computed: the longest chain of five days of sales has 1,637 events with 8, and 1,128 with 64 |
| A wider `--max-overlap` | No | 3,600 s shortens the whole chain from 5,263 to 5,240, because a tampered charger takes one contact at a time |

On `full-faults` with 1,000 shares, a median share has 170 kB and the first host's 17 MB. A host starts in 1.6 s, the first in 3 s, against
about 10 s before on other machines. The first host without phones, and fewer phones beside a busy charger, were not measured: they matter
only with one core per host.

## Rehearsals

360 chargers with the faults of `medium-faults`, 1,000 phones and 48,000 contacts, on loopback and tmpfs, in a development build on an
overloaded machine. Six hosts got SIGKILL and restarted, a fifth of the hosts got SIGSTOP for 35 s, and some were killed for good. One run each:

| Hosts | Killed for good | Datagrams per host and second | Stalls above 5 s after the kill | `check` |
| --- | --- | --- | --- | --- |
| 200 | 1 | 19 | Not extracted | `record_complete` failed |
| 300 | 4 | 17 | 20, 8, 9, 8, 7 and 6 s | Passed |
| 300, with the list of lost hosts | 4 | 20 | 20 s | Passed |

- **The failure.** `log_ends.csv` lists the logs of destroyed chargers, but no observer knows that a host will be lost. The test of a
  destroyed host had no tampered charger, so it had no such file. The merge now adds those rows.
- **The repeated stalls.** Each new partner of a lost host waited for its own timeout, because a trace day took less than that.
- **The price of going on.** The stopped hosts missed 85 trace hours, and finality took 1.17 / 1.29 times the limit, against 1.03 / 1.04 in
  the slower first run.
- **A merge with 990 lost hosts** had not ended after 8 CPU minutes. Counting the contacts that an outage hits read all contacts per fault.

The sequencer's test found a late contact at the end of a partition: the server had timed out while the client still held its turn. The
first guess, an announcement from before the outage, was wrong: dropping those changed nothing. No timeout avoids this race, and the charger
process refuses a contact that is later than `--max-overlap`, so the test's network now refuses late contacts too.

SIGSTOP is no partition, and SIGKILL keeps the page cache.

## The run on real machines

A request for 1,000 machines was refused, with a limit of 500, so the run used 500, at commit 40149f5. `docs/reference/cluster.md` has its figures. It passed at the first attempt.
The same trace had passed in `sim` at commit 1740cc8, in 47.8 / 68.5 h, with automatic plans; the run had fixed sets, so that the planner would not hold up top-ups.

- **The forecast was 16 minutes for 1,000 hosts, and 500 took 8.7.** A day of sales took about 30 s, and a day of the drain 18 s. The median machine was 29% busy
  on day 6, so the longest chain probably still bounds the replay.
- **The power loss** at trace hour 78 interrupted 52 sales. All ten hosts resumed before the peer timeout.
- **The partition** held the replay for the peer timeout of 15 s. The 25 hosts were declared lost at hour 87, and rejoined at hour 108; the replay went on 12 s later.
- **Bytes.** Of 730 GB downloaded, segments were 54%, statements 30%, records 8% and summaries 6%. Of 125 GB uploaded, summaries were 38%, and only a sixth of the
  uploaded records were new to the charger.
