# Changing the ledger key

**Decision.** The office announces each key in a public record, and seals it per charger with HPKE. The sealed keys travel in signed pages, outside the records, until the recipient's log selects the key. A record stays under the newest key that the chargers it names are known to hold.

## The problem

A stolen charger decrypted every later session, retired or not: one key served for good, and any phone delivers ciphertext to anyone.

## Distribution

The sizes are computed for 1,800 chargers and 82 B per sealed key.

| Option | Cost | Verdict |
| --- | --- | --- |
| Sealed keys as public records | 150 kB per change at every charger and in every phone's register, for good. Four changes would push all revocations out of a phone's 500 kB of urgent records | No. Its one advantage is that phones of 0.2.0 would carry them |
| A key tree | About 22 sealed keys per exclusion | No. Installed chargers have no tree keys, so the first change needs the flat scheme anyway, and two copies of the office would diverge in the tree |
| A charger seals on a phone's request | Almost no bytes | No. A phone cannot verify the result, and does not know its next stop, so the key would trail the ciphertext. Bundles do use it: the importer checks the key against the record's hash |
| One signature per sealed key | 270 kB, and 1,800 verifications per phone | No |
| **Pages of 16, by valley** | 155 kB, falling to nothing as logs select the key | Yes |

Giving a low-traffic charger only its own page looked right, and would strand a charger that is reachable only through such chargers. It gets 1/512 of its window of other pages when the upload is short.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| The recipient's key | Its Ed25519 key in Montgomery form | A second key pair would first have to travel from every charger to the office |
| A key's identity | 24 bits of a keyed hash of the exclusions and the replaced keys. The key derives from the identifier alone | A counter gives two copies of the office two keys under one number, and garbage convicts an honest charger. Now a collision between changes that do not know each other (2^-24 per pair) repeats a key, which costs privacy and convicts nobody |
| Where a log switches | An entry of its own, under the old key | In the next sale's entry it would expose that sale. In the clear it would change the segment format, which phones of 0.2.0 parse |
| Where a charger keeps keys | The secure directory, with the record of each write key | Otherwise a lost disk between the key's arrival and its selection falls back to the old key. The record may exist nowhere else |
| A record that arrives before its key | Dropped | Held records are in every index, and a wallet trusts that its grants below some number are complete |
| When records switch | Per record, once the named chargers have selected the key | Switching at once would make an online top-up unspendable in a closed valley. A sealed key in the wallet update would need a new wallet format |
| Key records of drivers | Always the founding key | A revocation must work at a charger without the new key |
| The marker of a later key | 4 bytes under the founding key | Without it, a charger that lacks the key could decode garbage as a revocation |

## Cost

`cowbridge sim` on `medium-faults`, one run each. The convictions cause two changes in either seed. All four runs pass `check`.

| | Seed 11, before | After | Seed 12, before | After |
| --- | --- | --- | --- | --- |
| Time to finality, p50 / p99 | 45.4 / 68.2 h | 45.5 / 68.4 h | 45.7 / 67.6 h | 45.7 / 67.8 h |
| Transfers, p50 / p99 | 40.2 / 58.2 h | 40.2 / 59.6 h | 38.9 / 52.6 h | 39.0 / 52.9 h |
| Bytes of records per session | 1.54 | 1.67 | 1.33 | 1.43 |
| Bytes per contact | 105,308 | 105,349 | 96,111 | 98,268 |

Neither the full size nor a workload with quiet chargers was run with a change.

## What went wrong

- The lifecycle swarm failed on 44 of 256 seeds. In most, a retired charger no longer followed other logs, which is the purpose. In two, a retired validator had been voting in a set of 3 of 4 that also had a liar. `office retire` waits in that case if it knows of the fault; the scripts do not, and those scripts now keep the founding key.
- Two replays retired a destroyed charger in the last hours of the drain. Every honest log then grew by a selection that had no time to become final. The replays now stop batched changes with the sales, like the other duties that make chargers write.
- An office that changed the key between two steps of a snapshot refused to start: a log in the snapshot had selected a key that the header did not announce. It now derives such keys as it loads.

## What a review found

Each fault has a test in `ledger_keys.rs` of the harness. The cost above was measured before these fixes.

| Fault | Fix |
| --- | --- |
| A record that named a newly installed charger fell back to the founding key until its log reached the office. That includes a stolen charger's successor | The installed key counts as held |
| A charger stopped offering a key change after its first snapshot beyond 96 h. If the office and the phones had lost the record, nobody could ever read that log again | Key changes are always offered |
| The secure directory had only the newest change. After a lost data directory and a restored office, the office could never read the log | It has the record of every write key |
| A charger that first got a restored office's key kept it, although it held one of the same generation that also excluded the thief | More exclusions outrank the generation |
| Phones requested no page from a bandwidth-limited charger, so its 1/512 share led nowhere | They request one |
| Chargers transferred credit to a stolen one, which cannot read the transfer. The credit was stranded until the retirement | They decline the order |
| A stolen charger delayed the activation of format 3, could still be installed, and was a candidate validator after a restore | The office checks the theft record in each case |

Two limits remain. Of two concurrent changes, each of which excludes a charger that the other does not, neither is safe: a charger keeps the first until the merge. A charger that a forced activation left on 0.2.0 indexes the rekeyed records that it stored only when its first key arrives, and misses those under a later key. None of them names that charger.
