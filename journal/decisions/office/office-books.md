# Where the office keeps its books

**Decision.** The books are an SQLite index beside the replica. The signed records stay the truth about credit.

## Problem

A month has 3.6 million sessions, and a statement or a console page must answer within 1 s. The replica stores each log
as encrypted blocks, and an entry means something only after its whole prefix has been replayed, so it cannot answer
"all sessions of one driver". One process at a time can hold the office, and `office serve` holds it all day.

## Options

| Option | Outcome |
| --- | --- |
| Replay for each report | Not built: it reads every log for one driver. |
| An index in the server's memory | Not built: reports would need the server, and names, payments and periods need a durable home anyway. |
| An SQLite index beside the replica | Built. Reports need no lock and no server. |

The first run of `scripts/benchmark-console` gave 165 ms for the slowest page and 136 ms for a statement, on a database
of 212 MB. A second run, at a load average near 50 on 32 cores, gave 310 ms and 237 ms. Between the two, payments got an
index by period; with one period in the data it cannot help, and its purpose is the second year.

The signed records stay the truth about credit, and the database follows them. A payment is collected when a grant
carries its reference, not when a row says so. That makes a crash between the two, and an old database, harmless.

## Replacement grants

The design takes the lowest escrow over all that a stopped quorum has backed. Taken over all stopped members, one liar
could back a branch that drains every account, or a head that nobody can supply, and block replacement for good. The
bound holds for any one quorum, so the office evaluates the quorum rule over each member's lowest escrow and takes the
best. This is an argument; no test has a lying voter do it.

"Every prefix" includes those below the office's final length, so the refund of a driver's last session stays in doubt
even when its close is final at the office. Starting at the final length would replace it, but a charger that holds the
payment as final and not yet the close could then see spending above the cap.

## On a simulated run

With the index attached to the simulator's office by a temporary patch, on `medium-faults` seed 2 (300 chargers, 6,667
drivers, 186,529 final sessions), all 114 reconciliations balanced. A refresh took 72 ms at the median and 288 ms at
worst. 2,707 replacement grants returned 36,872 kWh, and 476 kWh stayed in doubt. `docs/console.png` shows day 10 of
that run, with its dates shifted from 1970.

## What went wrong

- A replacement phone was told where its credit was, and was refused there. The grant had been only on the lost phone.
  The answer now carries the latest grant for each charger that holds credit.
- Files saved with no-break spaces or decomposed accents gave other text than the original. In a payment reference that
  would have credited the payment twice. References and names are now normalized.

## The guard's tail

Each signature rewrites up to 64 kB of recent records. A phone that has taken a record may never deliver it, so the only
evidence that one has left the office is a final entry that cites it. That takes days, and at full size the tail covers
hours, so nothing is dropped early.
