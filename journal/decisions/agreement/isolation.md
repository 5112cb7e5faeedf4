# One party's fault must stay its own

**Decision.** A contact's bytes leave only against a durability token, every held entry is relayed, and whatever one party can inflate has a bounded share.

Release 0.1.0 had several faults of one kind: something that a single party controls could cost the honest ones without
bound. Each section names the fault as it was reported, and the rule that now excludes its kind. The tests are in
`crates/testing/harness/tests/harness/`, and the adversaries in [adversaries.md](../testing/adversaries.md#adversaries-against-isolation).

## Signed before durable (C1)

A refused payment had already signed the entries that take in its transfers. Nothing synced them, because no receipt
followed, and another contact's download sent them. After a power loss the charger signed other entries for those
sequence numbers, and was convicted.

| Option | Verdict |
| --- | --- |
| Sync after a refusal too | Fixes this path, and leaves the next one to be found |
| Hide unsynced entries from downloads | Every reader of a log would need a second length |
| Release a contact's bytes only against a token that `make_durable` returns | Chosen: a path that forgets to sync does not compile |

`durability.rs` puts the refusal at every step of a concurrent download, and then cuts the power.

## One log stalls its digest group (C2)

A statement has one digest for many logs, and counts only at a charger that holds every entry in it. Release 0.1.0
relayed an entry that was not yet final only with its authorizations. So an origin could give one voter an entry that
this voter could never pass on, and the voter's digest was unverifiable for good. Two authorization streams did it, and so
did two colluders with no fork at all.

| Option | Cost |
| --- | --- |
| A hash per log | 32 B per log and side, where the two lengths take about 2 B. Statements are already a quarter of all bytes |
| List suspicious logs singly | The colluders leave nothing to be suspicious of |
| Relay every entry that is held, with or without authorizations | Chosen. An honest signer's digest can always be recomputed in the end. A validator still votes only for what it has checked |

Regional quorums need the same rule, since most chargers never see most authorizations. It has a price: stripped
entries can overtake their authorizations, so a validator must take authorizations for entries that it already holds, and
keeps a second segment of the block until then.

A fork still delays the other logs of its valley, until the proof reaches their validators.

## Padding and stale state (C4, C5, C10, C12)

- A retired log was listed singly for good, at 33 B or more. It now returns to its digest once it is final throughout.
- A statement over 4 kB and four times the median shares the 1/64 of a window that forged interest already had. A fixed
  size limit was rejected, because an honest statement grows with the number of convictions.
- A large accusation was sent to the same phone at every contact. It is now sent once.
- Unconfirmed accusations have their own 40 kB on a phone, so they displace no proof.
- The time of an accusation is stored, so a restart does not renew its prefix's priority.
- A fork fingerprint reads the whole hash. It read 128 bits, on which a forger needs only 2^64 attempts to collide.

## A false initial hash (C6)

A phone stored blocks that started from a hash of the origin's choice, and could then complete no upload. The segment
decoder, which phones and chargers share, now skips a segment whose `hash(0)` is not the true one.
