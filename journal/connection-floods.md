# Held connections ended the office, and locked stations out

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
