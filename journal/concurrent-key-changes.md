# Two key changes that do not know each other

**Found by** an independent test of restores, by a model. **It is open.**

**How it shows.** The lost office excludes charger A from key 1. The restored one lacks that record, and excludes B from key 2. A charger that has both keeps key 1, which B reads, until the office has merged them.

| Option | Outcome |
| --- | --- |
| Move to key 2 | A reads instead, and any phone can fetch A's sealed copy. Rejected in `ledger-key.md` |
| Write under a hash of both keys | It stops two thieves who do not cooperate, and not one who has both chargers. It needs a new ledger format, and a secure store that 0.3.0 could not use. Not built |
| Let the charger choose a key | It would have to seal that to every other charger, 150 kB each |
| Stop selling until the merge | A theft elsewhere would close every charger |
| The restored office delays its change until the records are back | B reads for at least as long, and no observation shows that they are all back |

A and B together hold every key that the office has issued, so no choice at the charger is safe against both. The office merges the changes in its first round of duties after the first record is back. If the treasurer
reports A again first, as step 1 of the recovery says, key 2 excludes both, and chargers move to it at once.
