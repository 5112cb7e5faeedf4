# A visitor with 64 addresses evicted an app's connection

**Who found it.** The author of [an earlier fix](gateway-reconnections.md), a model.

**How it showed.** With one completed handshake from each of 64 addresses, the gateway dropped the oldest connection, which was a paying phone's.

**Cause.** A full pool takes a connection from the address that has the most. The pool had 64 slots, and the Wi-Fi has 253 addresses for phones, so every address could have just one.

**Fix.** The pool has 256 slots. Refusing the newest connection instead would let the same visitor lock all phones out.

**Cost.** Up to 192 more connections and their descriptors in an attack. On a network larger than the packaged /24, a visitor with 256 addresses can still evict a connection.

**Tests.** `visitor_with_many_addresses_does_not_evict_a_contact`, which also reads the prefix length of the packaged network.
