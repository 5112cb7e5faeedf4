# Checking promise 6 per log

`check` requires equal honest logs. Of a tampered log it requires what was final at any honest charger by the middle of the
drain, and reports later differences. A destroyed charger's receipt is exempt only if no copy reached another charger.

## The problem

Release 0.2.0 required equal ledgers at the end. A tampered charger that releases an entry every few hours defeats that at
any fixed end without breaking a promise (K8), and the flood adversary had been weakened to avoid it. The same release
exempted every missing receipt of a destroyed charger (K12), so a phone that never passed an entry on went unnoticed.

## Options

| Option | Verdict |
| --- | --- |
| Ignore tampered logs | Misses an entry that stays final at one charger only, which is K7 |
| Continue the trace without the liars | The swarm does this, and still does. `check` cannot: it reads a finished record |
| Record every entry of every tampered log at every observer | At full size, an estimated 300 million rows |
| Record only each observer's last entry | Two prefixes that both exceed the ledger could not be compared |
| **Each observer's last entry in the middle of the drain, every later entry, and the log's end** | A due entry must be in the ledger, and later ones are compared hash by hash. Equal rows are stored once |

A replica may differ only as far as `log_ends.csv` explains: its entry count must add up, its `honest_digest` must equal
the others', and replicas with equal ends must have equal digests. A record without the new files is judged as before.

For K12 there are two kinds of evidence, and either makes the receipt due. A held length shows a copy that another
driver's phone carried. The payer's later contact shows a copy that should have arrived, and needs no word of the run.

## Late entries

`ledger.csv` is one charger's. At first the checks of spending and authorization never read a late entry that was final only at others, so an overspend there
passed; release 0.2.0 had failed such a run for the difference alone. `late_ledger.csv` now continues each tampered log to its longest applied prefix, and `record_complete`
requires that. Caps hold both with and without it, so a late refund excuses nothing. Conservation still compares the office with `ledger.csv`.

A host of a cluster does not know the first charger's lengths. It sends the rows beyond what was due at its own chargers, which the ledger must hold anyway.
Whole logs would have been one copy of every flood per host.

## Adversaries

Half of the flooders again release their flood only as far as the window has room. That was an accident of message order,
so `slow_release` does it on purpose, with one entry every four hours.

## Limits

- A `cluster` process that restarts reports only the last of the entries that became final in its first contact.
- A copy that first reaches a charger after the retirement fails `receipts_durable`, although promise 1 does not cover it.
  The record has no retirement time, and the receipt is indeed lost.
- A late entry that no surviving charger has applied has no postings, so only its hash is compared.
