# Two key changes that do not know each other

**Decision.** Once format 4 is active, a charger that holds keys of which none can follow another writes under a hash of them, until the office has merged them. That stops two thieves
who do not cooperate. Nothing at a charger can stop one who has both chargers.

**Found by** an independent test of restores, by a model.

**How it shows.** The lost office excludes charger A from key 1. The restored one lacks that record, and excludes B from key 2. A charger that has both keeps key 1, which B reads, until the office has merged them.

| Option | Outcome |
| --- | --- |
| Move to key 2 | A reads instead, and any phone can fetch A's sealed copy. Rejected in [`ledger-key.md`](ledger-key.md) |
| Write under a hash of both keys | It stops two thieves who do not cooperate, and not one who has both chargers. Chosen: see below |
| Let the charger choose a key | It would have to seal that to every other charger, 150 kB each |
| Stop selling until the merge | A theft elsewhere would close every charger |
| The restored office delays its change until the records are back | B reads for at least as long, and no observation shows that they are all back |

A and B together hold every key that the office has issued, so no choice at the charger is safe against both. The office merges the changes in its first round of duties after the first record is back. If the treasurer
reports A again first, as step 1 of the recovery says, key 2 excludes both, and chargers move to it at once.

## The first attempt, without a format

An office that holds both changes already signs a third that excludes the union, and no office can act earlier: the restored one has the same state whichever charger the lost one has excluded. So the attempt was at the charger.
In 30 lines of `Keyring`, every node that held two keys with incomparable exclusions derived a third from both, with an identifier from both identifiers. A charger wrote under it until the merge. The secure store kept its format.

| Run, with real processes | Without | With the joint key |
| --- | --- | --- |
| The test's script: B reads a sale before the merge | Yes | **No** |
| Two of four validators run 0.3.0: the sale is final before, and after the merge | Yes, yes | **No, no** |
| The charger falls back to its package of 0.3.0: it sells | Yes | **No**: "the log has already selected ledger key" |

A merge that also lists the joint key would end the stall, but only at the merge. Two more faults follow from the code, and were not run. The office derives a key from its identifier alone when a snapshot's header predates the change,
so it would decrypt such a log to garbage, which counts against its origin. And records that name the charger would fall back to the founding key, which every thief has.
So it needed a ledger format.

## With format 4

| Fault of the attempt | Now |
| --- | --- |
| Old validators stall, and a fallback cannot sell | A charger writes under a joint key only if format 4 is active and its fallback reads it. Readers derive joint keys always |
| The office derives a wrong key from the identifier | It keeps joint keys in its secure directory, and a derivation replaces no held key |
| Records fall back to the founding key | A log that has selected a joint key counts as holding each member |

A charger that loses its data directory can still fall back to a package of 0.4.0, which selects the last member. A review by a model found that the reinstalled build then refused every sale, because no log can return to a key. It now stays under that member until the merge, and the other change's thief reads those sales.

The secure file keeps its format: it lists the records of the members, and the write key is a function of that list. Every node enumerates the sets of up to four concurrent changes, so an
entry names a joint key in the 3 bytes of any other. Naming the members in a new operation was the alternative; it would have changed the stored state of every log.
