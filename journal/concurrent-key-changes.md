# Two key changes that do not know each other

**Found by** an independent test of restores, by a model. **It is open.**

**How it shows.** The lost office excludes charger A from key 1. The restored one lacks that record, and excludes B from key 2. A charger that has both keeps key 1, which B reads, until the office has merged them.

| Option | Outcome |
| --- | --- |
| Move to key 2 | A reads instead, and any phone can fetch A's sealed copy. Rejected in `ledger-key.md` |
| Write under a hash of both keys | It stops two thieves who do not cooperate, and not one who has both chargers. Built and rejected: see below |
| Let the charger choose a key | It would have to seal that to every other charger, 150 kB each |
| Stop selling until the merge | A theft elsewhere would close every charger |
| The restored office delays its change until the records are back | B reads for at least as long, and no observation shows that they are all back |

A and B together hold every key that the office has issued, so no choice at the charger is safe against both. The office merges the changes in its first round of duties after the first record is back. If the treasurer
reports A again first, as step 1 of the recovery says, key 2 excludes both, and chargers move to it at once.

## The attempt: a joint key

An office that holds both changes already signs a third that excludes the union, and no office can act earlier: the restored one has the same state whichever charger the lost one has excluded. So the attempt was at the charger.
In 30 lines of `Keyring`, every node that held two keys with incomparable exclusions derived a third from both, with an identifier from both identifiers. A charger wrote under it until the merge. The secure store kept its format.

| Run, with real processes | Without | With the joint key |
| --- | --- | --- |
| The test's script: B reads a sale before the merge | Yes | **No** |
| Two of four validators run 0.3.0: the sale is final before, and after the merge | Yes, yes | **No, no** |
| The charger falls back to its package of 0.3.0: it sells | Yes | **No**: "the log has already selected ledger key" |

A merge that also lists the joint key would end the stall, but only at the merge. Two more faults follow from the code, and were not run. The office derives a key from its identifier alone when a snapshot's header predates the change,
so it would decrypt such a log to garbage, which counts against its origin. And records that name the charger would fall back to the founding key, which every thief has.
So it needs a ledger format of its own, which ends the fallback to 0.3.0, and it still would not stop one thief with both chargers. It was not kept.
