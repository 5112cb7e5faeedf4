# Fewer checkpoints and snapshots in a sparse ledger

**Decision.** The validators of a sparse ledger propose less often the longer a valley waits for its certificate, and no validator rebuilds a snapshot that no checkpoint can name. Both rules change only when a node proposes or builds. What it signs, admits and computes is as in 0.5.0, so old and new validators certify the same checkpoints and snapshots.

**Problem.** The recorded workplace sessions have 98 chargers in 23 valleys and 2,754 sessions, and a session takes a year to become final. `sim` took 23 times the CPU time of release 0.4.0 there:

- A proposal needs months to collect four signatures. Each of ten validators meanwhile proposed again at nearly every contact, in every valley. Every contact summarized, compared and tallied all of those.
- A validator rebuilt its next snapshot once that was a week old and uncertified. In a valley without new entries, no checkpoint ever names it, so that never ended.

## The rules

| Rule | Why |
| --- | --- |
| A validator counts the rounds in which it holds a proposal that it has signed, or may sign entries or a plan that the certificate lacks. A new certificate lowers that *wait* to its own age | It measures how long signatures take here. The node's own clock and its certificates are the only inputs, so a liar cannot lengthen it by a date |
| A gap between two commits counts as 16 rounds at most | A charger that was switched off, or whose clock has stepped, has not waited |
| From a wait of 70 rounds on, only the multiples of 27, 81 or 243 have a proposer: the greatest of those that is at most half of the wait | All validators thin out the same rounds without a message, so the valley has one proposal per interval, not one per validator |
| The intervals are odd | Every fourth round may name a new snapshot, which others may be unable to sign. With powers of two every proposal would |
| Only if the ledger has under 64 entries per round since the founding, in all valleys together | A large ledger needs certificates for finality, also after a road has been closed for a winter. Two average chargers exceed that rate |
| An uncertified snapshot is replaced only while the valley waits, and after four intervals or a week | The first build still comes ahead of time. A new entry starts the wait days before it is final, so its checkpoint finds a fresh snapshot |

An idle valley gets its first snapshot as before, because that raises the rank of its certificate. So it limits pruning no more than it did.

## Results

`cowbridge sim`, seed 1, one run each on a 32-core AMD EPYC at a load of 80 to 220, which up to triples CPU times. [Where the CPU time goes](../../runs/cpu-time.md) has the profiles and the final figures.

| | CPU, s | Bytes per contact, up / down | Finality, p50 / p99 |
| --- | --- | --- | --- |
| Release 0.4.0 | 81 | 1,898 / 1,864 | 8,570 / 21,385 h, with other quorum sets |
| The rule for snapshots, and cheaper handling of proposals | 535 | 29,095 / 20,905 | 9,075 / 22,489 h |
| The intervals too | 110 | 4,657 / 3,566 | 9,075 / 22,489 h |

The age of the certified heads at quiet chargers is the same in the last two rows. With the intervals, the first charger held at most 170 proposals in the sampled rounds, and had a certificate and a snapshot of every valley with entries from round 4,480 on. Since the wait [counts only missing signatures](../../bugs/0.6.0/idle-rounds-delay-certificates.md), a contact has 5,847 / 4,094 B. The thresholds were chosen once, and not tuned.

**Cost.** After a valley of a sparse ledger has waited five weeks or more, its next certificate can come up to half of that wait later, and at most 243 rounds; each silent proposer adds an interval. Entries become final by votes meanwhile. The wait is in memory, so a restart resumes the full rate for five weeks. A validator of 0.5.0 keeps its rate, and the others sign its proposals.

**Tests.** `sparse_ledgers.rs` in the harness.

## Options rejected on paper

| Option | Why |
| --- | --- |
| No snapshot below some size of the ledger | A valley that falls idle without one blocks the pruning of records for good, and small disk budgets prune early |
| No checkpoints in a small ledger | A charger that has missed the statements, and the office, finalize by them |
| A validator waits longer between its own proposals | Each would still have one or two in flight, and the cost is per proposal and contact |
| Pace by the date of the newest entry | It would fit this trace's long drain, but not a sparse ledger that goes on selling |
| Pace by the interval between contacts | That is one to four days at these validators, where signatures take months |
