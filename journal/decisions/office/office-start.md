# Starting the office with a year of ledger

**Decision.** The office starts from a checkpoint, which is only a cache.

## Problem

Each start replayed the final ledger twice, once for the balances and once for the index. Each `collect` recomputed every
balance, and each grant cost three syncs. None of that had been timed on a real ledger.

## Measurements

With the example `full_year`: 43.8 million sessions and 960,000 grants.

| Change | Gain by itself |
| --- | --- |
| A checkpoint of the logs' states and the flows, 46 MB | The first round of duties fell from 59 s to 0.4 to 0.7 s. On tmpfs, from 53 s to 0.5 s. |
| A grant is booked from its record, with no refresh | It avoids a refresh of about 0.4 s per `collect`. |
| One batch of signatures per request | Not measured by itself. |
| The sessions' index starts with the period | Not measured by itself. Booking half a month took 10 to 20 s with no trend over the year. |

The checkpoint is a cache. It is ignored if it is damaged, from another release, or ahead of the data directory, so it
needs neither a migration nor a place in backups. Opening still reads every record, and takes 3 to 6 s with one year of
them. That will grow with each year; the registry could join the checkpoint.

## What went wrong

- The first version of transactions dropped the index's states after every rollback, so one refused request would have
  replayed the year. A rollback now restores them from shared pointers.
- The generator first sent segments before the statements that accept them. The office rightly took none, because they had
  no authorizations.
