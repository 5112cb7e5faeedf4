# Reconnecting visitors evicted a paying phone from the gateway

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
