# What finality waits for

**Decision.** A charger finalizes an entry without the records and transfers that it cites, and applies it when they arrive. A transfer to the charger itself is
spendable once it is final. A digest still needs all logs of its section, and a commit may still be up to 20 minutes late: changing either would gain too little.

**Problem.** A charger in a run with short windows held a fifth of a log and had finalized none of it. `medium` was at 1.03 times its limit.

## Where the hours are

Seed 1, one run each; the simulator is deterministic. Hours to finality, p50 / p99. Each row after the second is a temporary change on top of the second. The two
that skip digests are unsafe, and only bound what a safe design could gain.

| | `medium` | `low-traffic`, with `--allowance-days 3` |
| --- | --- | --- |
| Before | 45.0 / 67.6 | 43.9 / 144 |
| **Finality before citations** | 45.0 / 67.6 | 43.9 / 143 |
| A commit, and so a statement, at every contact | 45.0 / 67.6 | |
| A claim counts once its own log is held that far, as with free openings of digests | | 43.5 / 140 |
| A claim counts for whatever is held of its log, as with free checkpoints of every age | 44.6 / 66.3 | 43.2 / 134 |
| Windows of 8 MB | 44.0 / 65.4 | |
| The limit | 43.8 / 65.4 | 41.5 / 71.0 |

The hours until an entry is applied stayed at 43.9 / 144 on `low-traffic`.

Three guesses were wrong.

- **That citations cost many hours.** Records go before entries in a contact, so they are rarely the last to arrive. The change matters only to a charger whose
  windows cannot hold the records: before, a transfer to it waited for all that its source had ever cited, and for all that those logs cite. That gain is tested, but not measured.
- **That delayed commits explain `medium`.** A commit is due after 5.7 kB there, and the mean upload is 8.6 kB. The cause is the few downloads that fill their window:
  with 8 MB the mean download grows by only 2%. An incremental vote guard, which would have paid for more commits, was therefore not built.
- **That openings would pay.** They could gain 3 h of 143. At an estimated ten distinct lengths per log they take 14 kB per valley of 45 logs, at a charger whose uploads are
  full already. They cannot help a log that is itself behind, because a hash says nothing about a prefix without the entries between.

## Keeping the promises

- **Accepting on a blocking set's word would weaken promise 4.** In 9 of 10, two liars block. They could make honest chargers accept an overdraft behind a citation
  that nobody has. So a node accepts an entry that it cannot check only if that entry is final without its own accept. By induction, an honest node has checked every accepted entry.
- **Terms.** Entries beyond the checked prefix are decoded for their switch entries. Decoding stops after each, so that the tally runs again, and before one to an unknown plan.
- **A partial state** (as for accusations) would have reused the ledger's rules, but copies the accounts of every waiting log, and passes unknown plans. The lookahead holds
  only new drivers, switch entries and transfers to this charger. It is not stored; a restart decodes up to the accepted length again.
- **The office** does not decode ahead, so its books, seals and replacement grants are unchanged. Neither does a charger in its own log, nor across a switch of branches.
- **Other logs take in only applied transfers.** Wallets rely on that: a reported row has taken in no transfer that the same report's source row lacks. The own log
  breaks this rule, so a report replays the driver's account at the source up to the transfer, without deposits.
- **A later review by a model** found no fault in the lookahead. Its test, `random_citations.rs`, delivers entries, statements and records in any order, with switches, archiving, restarts and lost data.
  In 700 seeds no final length shrank, and each transfer became spendable exactly when it was final, once. No test had noticed a lookahead that runs past a switch entry; one does now.
- **`check`** takes a replica's applied entries as its ledger, so convergence is as strict as before. At first it then reported a reversal for every entry
  that was final but not applied at the end; `closure` 3 showed that. The record now counts those.

## A report that overstated the balance

The replay was inexact if the source had taken in a transfer from a third log that is not applied either: 365 kWh were shown for 358. A replay beyond its budget of entries counted
the whole transfer twice. Now the charger uses a replay only if it is exact. Otherwise it reports the source's checked row, deducts the transfer from its own row, and lists it as *early*.

| Option | Verdict |
| --- | --- |
| Replay the third log too | The charger may not hold it |
| Take in a transfer only if the replay is exact | A log takes in each source's transfers in order, so one driver's chain would block all others until the backlog is gone |
| Let the replayed row go negative by the unknown amount | A wallet that has already counted that transfer would lose it |
| Never replay | The total is exact, but in the common case too the wallet would show the credit at its source |
| **Deduct it from the own row where the replay is inexact** | Chosen. It needs no new field, and wallets of 0.2.0 never count the credit twice |

The wallet used to drop a transfer beyond its row of the source. A test showed 291.5 kWh for 357.5 once another charger had supplied that row, so it now keeps the transfer, and counts it from then on.
What remains is the location: a wallet that knows nothing of the chain shows the credit at the third charger, and what was spent of it as a debt at the lagging one, until its next report elsewhere.
