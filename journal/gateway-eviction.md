# Evicted WebRTC peers kept their sockets

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** With the charger's accept queue full, each new peer added a descriptor, until a write failed and `charger run` ended.

**Cause.** A peer noticed its eviction only between datagrams, not while it waited up to two minutes for its connection to the charger.

**Fix.** The peer's whole future is dropped with its route. [Silent connections](connection-floods.md) no longer keep the accept queue full.

**Cost.** None.

**Tests.** `evicted_peer_ends_while_it_waits_for_the_charger`.
