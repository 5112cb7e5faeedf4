# Bugs of the core that have no safe fix

Each has its expected failure. "Impossible" is argued here; "not done" is a choice, and someone may do better.

| Bug | Verdict | Why |
| --- | --- | --- |
| A blocked set cannot be replaced | Impossible | The office cannot tell destroyed validators from cut-off ones. If new validators could take a log over without an old quorum, a cut-off quorum could finalize one branch of a tampered log while they finalize another |
| A validator that has lost its data cannot vote for a prefix of its lost echo | Not done | The guard has the hash of the echo, and the entries that would link a prefix to it exist nowhere. A vote for an unlinked prefix may be a double vote. Guarding a hash per pending entry of every log would multiply the guard's size. It takes a liar and a lost disk, in a set that tolerates one fault |
| Credit at that log is never replaced | Follows from the last row | Without that vote no quorum bounds what can become final, and a replacement could exceed the cap |
| A restored disk image is convicted | Impossible in software | To the charger it looks like a long power cut. Refusing sales after each start until phones vouch for the log would stop every charger behind a closed road. It needs a hardware counter |
| Every copy of a cited record is lost | Impossible in general | The entries cannot be validated without it. A larger guard only moves the limit. Replace the charger |
| A double vote whose claims are over 255 KiB apart | Not done | The proof must hold the entries between the claims, and a proof must fit into a window. A shorter one needs another hash structure, which is a new ledger format |
| A split set conflicts with a stricter one under the fast path | Beyond the promise | It takes more liars than the set tolerates |
| Two near valleys invent trips | Not done | The office has no evidence of trips but the chargers' own entries |
| Forged interest causes statements | Not done | Interest is unsigned, and spreads through parties that cannot know every owner's set. It costs bytes, and no money |
| Snapshots are not encrypted | Not done | Release 0.3.0, to which a trial falls back, could not read them. The key is on the same machine |
