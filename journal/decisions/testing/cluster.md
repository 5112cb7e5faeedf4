# Replaying on many hosts

**Decision.** A charger's host announces turns in UDP datagrams that give state, and each phone's host runs its contact.
[`many-hosts.md`](many-hosts.md) has the heartbeats.

**Problem.** A replay has one order per charger and one per driver. Hosts must keep both without a coordinator, while
some of them restart, pause, are cut off or disappear. Only the chosen design was built; the alternatives were rejected
by argument, and have no numbers.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who keeps the order | The charger's host announces a turn; the phone's host runs the contact and releases it | A barrier per trace interval: every host would wait for the busiest charger in every interval. A blocking request per waiting driver: thousands of threads per host. |
| When a turn ends | When the charger process reports the end of the contact; for the 256 sampled contacts, when the phone's release arrives with the sample | Always at the release, as at first: the busiest charger then idles while each phone verifies its download. |
| Transport for turns | UDP datagrams that give state, repeated every 50 ms while a turn waits | A TCP mesh: 999 connections per host at full size, and retransmission backoff after a partition. Restarts need the state to be resent in any case. |
| Bytes of a contact | Length-prefixed messages, one answer each | The byte stream of `charger run`: an adversary that falls silent would cost 30 s of wall time per contact, and tampered firmware rewrites whole messages. The cluster therefore uses the production accept loop, but not its `serve_contact`. |
| Sampled receipts | On the datagrams that order events, as the difference from the peer's bit mask | Resolving them at the merge: it needs every charger's final frontier after every contact. |
| Copy of what phones saw | Uploaded to the first host, asynchronously | Before each contact ends: that puts the first host on the path of every contact. The price is the rows since the last upload, which the merge counts. |
| Cleanup | A child owns the temporary directory and removes it when its pipe closes; chargers get a parent-death signal | A signal handler: it cannot see SIGKILL. |

## What the comparison with the simulator found

With a lost phone in the scenario, two of 1180 rows differed from the simulator's, by 42 bytes each, on every run.
First guess: the shared cache leaks between simulated chargers. Wrong: the simulator gave the same bytes without the
cache. Removing one fault at a time pointed to `lose_phone`. The simulator began and aborted a contact at the charger
although no phone came. It no longer does, and the tests now require equal records, byte counts included.

## Rehearsal

`small`, seed 2, on 8 hosts on loopback and tmpfs, with 4 workers each, a peer timeout of 2 s and a loss timeout of 15 s.
Hosts 3 and 0 got SIGKILL and restarted 3 s later, host 5 and its chargers were stopped for 6 s, and host 7 was killed for
good at trace hour 131. The replay took 75 s and passed every check. Seven sales were in flight at the two restarts.
Host 7 took 7 chargers, 175 phones and 69 receipts with it, and one final payment has no receipt in the record. Time to
finality was 1.05 (p50) and 1.02 (p99) of the limit. SIGKILL keeps the page cache, so this did not test the journal's fsyncs.

## Where the time goes

On `small`, with atomic replaces; [`scale.md`](../../runs/scale.md) has what replaced them. On the shared disk a contact took 40 ms, and on tmpfs 5.9 ms, so the disk accounts for
most of it; the journal's own fsync is 2.9 ms of the 40. On tmpfs the run used 8 of its 10 cores.

## The production service, and overlapping contacts

Honest chargers now run the service's event loop and `serve_contact`. Length prefixes remain only where one end is
hostile or is about to be killed. With `--max-overlap 0` the record still equals the simulator's, byte counts included,
although the service reads 32 kB at a time and the simulator delivers whole messages.

The width of a turn was chosen from the longest chain of dependent events, computed from the scenario files without faults:

| Trace seconds, contacts per turn | `full-faults` 2 (2,911,204 events) | `roaming` 2 (698,310) |
| --- | --- | --- |
| 0, 1 | 33,210 | 31,585 |
| 30, 8 | 18,556 | 21,218 |
| 120, 8 | 9,025 | 11,410 |
| 600, 4 | 8,554 | 8,335 |
| **600, 8** | **4,665** | **4,901** |
| 600, 16 | 3,102 | 3,787 |
| 3,600, 16 | 2,159 | 2,114 |

The field's own overlap, 30 s, gains less than a factor of 2. Eight phones is the load for which a charger's memory is
measured. Updates can move back in trace time by up to 600 s per hop, against days to finality.

One run each of `small` seed 2 with `--workers 48`, on one host that other work kept fully loaded, so cores and not the order
were the limit. Overlap did not change finality. Its gain on many hosts is not measured here.

| `--max-overlap` | Contacts per second | Finality, p50 / p99 | Receipt latency, p50 / p99 |
| --- | --- | --- | --- |
| 0 | 929 | 48.5 / 68.2 h | 19 / 46 ms |
| 600 | 1,079 | 48.6 / 68.2 h | 27 / 99 ms |
