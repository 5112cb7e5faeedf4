# Bugs: the charger

## Unbounded resources of the gateway

### Held connections ended the office, and locked stations out

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** Empty connections to the phone link of a busy office, or idle ones to the console or the metrics, used up the descriptors, and the next write ended `office serve`.
128 connections without a password kept every station from connecting.

**Cause.** Each listener had its own limit, or none. The phone link forgot an evicted connection while its thread still waited for the office.

**Fix.** One pool, in `runtime`, serves all of them and the charger's phone link. A connection counts until its thread ends. Those that are not established (no byte yet, or for a station no password) give way first.
At first a charger opened the contact only at the first byte. That lost the order of admission, and let a trial start beside a phone that had just connected; three existing tests caught it.
 The member API keeps its table, which holds thousands of connections without a thread each, and now leaves 512 descriptors to the rest.

**Cost.** A thread for each console connection. With a hard limit of 1,024 files, the member API holds 256 connections instead of 384. A visitor who sends bytes can still evict an anonymous phone at the office.

**Tests.** `tests/office/test_connection_floods.py`, and those in `connection_pool.rs`.

**A fault of the first fix.** An independent test of it, by a model, showed that a grace period of 50 ms let 140 silent connections evict a phone whose first segment was retransmitted.
One second from the `accept` would hold a phone behind a full queue for 32 s. The period is now 1 s from the TCP handshake, which `TCP_INFO` gives (`silent_connection_keeps_its_slot_for_the_grace_period`).

### Evicted WebRTC peers kept their sockets

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** With the charger's accept queue full, each new peer added a descriptor, until a write failed and `charger run` ended.

**Cause.** A peer noticed its eviction only between datagrams, not while it waited up to two minutes for its connection to the charger.

**Fix.** The peer's whole future is dropped with its route. [Silent connections](#held-connections-ended-the-office-and-locked-stations-out) no longer keep the accept queue full.

**Cost.** None.

**Tests.** `evicted_peer_ends_while_it_waits_for_the_charger`.

### One datagram wrote hundreds of warnings

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** A STUN request with 360 `MAPPED-ADDRESS` attributes wrote 360 lines to the charger's log.

**Cause.** The WebRTC libraries warn of each odd field, and the charger logged all their events.

**Fix.** `charger run` logs them only with `--log-level debug`.

**Cost.** A technician needs that level to see why a browser's connection fails.

**Tests.** `test_odd_datagrams_write_nothing_to_the_chargers_log`.

### A visitor with 64 addresses evicted an app's connection

**Who found it.** The author of [an earlier fix](#reconnecting-visitors-evicted-a-paying-phone-from-the-gateway), a model.

**How it showed.** With one completed handshake from each of 64 addresses, the gateway dropped the oldest connection, which was a paying phone's.

**Cause.** A full pool takes a connection from the address that has the most. The pool had 64 slots, and the Wi-Fi has 253 addresses for phones, so every address could have just one.

**Fix.** The pool has 256 slots. Refusing the newest connection instead would let the same visitor lock all phones out.

**Cost.** Up to 192 more connections and their descriptors in an attack. On a network larger than the packaged /24, a visitor with 256 addresses can still evict a connection.

**Tests.** `visitor_with_many_addresses_does_not_evict_a_contact`, which also reads the prefix length of the packaged network.

### Reconnecting visitors evicted a paying phone from the gateway

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** During 1,000 STUN requests a second with new user names, from four addresses, no payment got a connection.

**Cause.** Each request made a peer. The table of 64 evicted its oldest handshake at once, whoever it belonged to, and a phone's handshake takes six round trips.

**Fix.** The gateway answers a connectivity check without a peer, and makes one only at the first DTLS record. Handshakes have a pool of their own, as the charger's opening contacts do.
In each pool, the address with the most peers loses one.

That was not enough. With a DTLS record after each request, making 1,000 peers a second took the whole thread, and 5 of 18 payments by a client that does not retransmit failed.
Each address therefore has a quota of new peers, and those beyond it share one rate.

The TCP listeners' grace period does not carry over. It relies on the kernel's accept queue, in which a phone waits its turn. UDP has none, so a full table of protected handshakes would drop the phone's datagrams too.

**Cost.** Up to 256 more peers, which take no descriptor. A visitor with many addresses can use up their quotas at once, and occupy the thread for about 2 s a minute. The gateway cannot tell those from phones.

**Tests.** `connectivity_checks_do_not_evict_a_handshake`, `reconnecting_hosts_do_not_evict_the_only_peer_of_another_host`, `reconnecting_hosts_share_one_rate_and_delay_no_other_host`.

### One WebRTC connection stalled the gateway

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** After one-byte fragments on 50,000 SCTP streams and 160 kB of FORWARD TSN chunks, payments failed for up to 19 s. The connection held 47 MB.

**Cause.** `str0m` accepts every stream and a megabyte of fragments, visits all streams for each such chunk, and has no setting for either.

**Fix.** A DTLS provider checks the plaintext packets on their way to SCTP, and ends a connection that leaves the subset which the app uses. A limit on streams alone would leave the same fault for many fragments on one stream,
so it also bounds the chunks beyond the last acknowledgement, and requires acknowledged chunks to form whole messages in order. It follows the gateway's own acknowledgements, because a packet with a wrong checksum would otherwise advance only the check.

**Cost.** One map entry per unacknowledged chunk. A client other than the app may use neither unordered nor unreliable channels.

**Tests.** `stream_beyond_the_limit_ends_only_its_connection`, and those in `sctp_limits.rs`.

### Anonymous WebRTC connections exceeded a charger's memory budget

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** 256 connections each omitted one SCTP chunk, and sent the next 500 of 1,400 bytes. The charger's peak was 350 MB. With the earlier pool of 64 it was 115 MB, and 501 MB with larger chunks and a full pool of handshakes.

**Cause.** The limit counted unacknowledged chunks, not their bytes.

**Fix.** A connection ends if the packets with its unacknowledged chunks exceed three flow windows. The app has at most one in flight per channel. The same flood now peaks at 29 MB.

**Cost.** None for the app. Chunks of 20 bytes stay within both limits, and 256 such connections took 169 MB in one run. A full pool of handshakes beside them was not measured.

**Tests.** `unacknowledged_bytes_are_bounded_and_repetitions_count_once`.

## Installation and file ownership

### `charger import` as root left files that the service could not open

**Found by** an independent test of upgrades, by a model.

**Symptom.** A lead, from reading: the journal and the snapshot belonged to root.

**Cause.** The command ran with the rights of its caller.

**Fix.** It refuses any user but the owner of the secure directory, before it opens anything.

**Test.** `only_the_owner_of_a_charger_imports_a_bundle`.

**Cost.** None.

### No import worked from a directory whose name is not UTF-8

**Who found it.** An independent test of bank files, by a model.

**How it showed.** While the office's server ran, an import failed with "path contains invalid UTF-8 characters".

**Cause.** Since the [canonical path identifies a list](bank.md#lists-in-two-directories-counted-as-one-file), it is sent to the server as JSON.

**Fix.** Invalid bytes in a file's name and path are replaced.

**Cost.** None.

**Tests.** `test_imports_a_list_whose_path_is_not_utf8`.

### A linked data directory kept its old owner

**Who found it.** An independent test of installations, by a model.

**How it showed.** With `/var/lib/cowbridge` as a symbolic link, a charger did not start after a reinstallation that gave its user another ID.

**Cause.** `charger install` changed the owner of the link only.

**Fix.** It resolves the three directories first. Only root can replace them. Links inside them are still not followed.

**Cost.** None.

**Tests.** `packaged_installation_sets_owners_and_enables_the_services` in `crates/cli/tests/processes/installation.rs`, which needs root.

### `charger` commands ran a program from the data directory

**Found by** an independent test of the known issues, by a model.

**Symptom.** `charger status`, `charger export` and `proof export` executed any file in `builds` that came with a description.

**Cause.** The hash that the launcher checked was in the same directory as the file. So were the next release keys.

**Fix.** The supervisor lists each passed build, with its next keys, in `passed-builds` of the secure directory, and only such a build starts. The installer names the verified build to the supervisor by that digest. Commands other than `run` start a slot only for the service of the machine, or for a secure directory that is no copy, because a suspect can write both directories. Keeping the signed manifest beside the slot was rejected: after a change of the release keys it no longer verifies.

**Test.** `build_that_has_not_passed_on_this_charger_is_never_executed`.

**Cost.** One new file, which 0.3.0 ignores. The launcher of package 0.3.0 checks nothing, and a build that 0.3.0 has installed lists itself at its first start. The mounted disk of a suspect is no copy, so its list counts.

### A reinstalled charger could not open its data

**Found by** an independent test of installations, by a model.

**Symptom.** A new system gave the user `cowbridge` another ID. `charger install` reported success, and each start failed with "Permission denied".

**Cause.** It changed the owner of the data directory, but not of its files. systemd then saw the right owner, and skipped its own recursive change.

**Fix.** If a file there has another owner, it runs `chown -R`, which follows no link.

**Test.** `packaged_installation_sets_owners_and_enables_the_services`.

**Cost.** None.

### A reinstalled charger got the office's current quorum sets

**Found by** an independent test of installations, by a model, as a lead.

**Symptom.** After the loss of `/etc/cowbridge`, the charger refused to start if `office.toml` had changed to sets that need not intersect its own. A set that the owner had chosen was replaced.

**Cause.** The new `charger.toml` had the sets of the office's answer, which a start checks against those in the secure directory.

**Fix.** A machine that has an identity writes the recorded sets.

**Test.** `reinstalled_machine_keeps_the_quorum_set_that_it_last_ran_with`.

**Cost.** None.

## Missing status

### `charger status` lacked the number for `retire --last-entry`

**Who found it.** An independent test of the console and plain use, by a model.

**How it showed.** A technician had no command that shows it.

**Cause.** The status counted only the entries of all logs.

**Fix.** It has the line `Last entry`, and the JSON field `last_entry`.

**Cost.** None.

**Tests.** `test_charger_status_prints_the_last_entry`.
