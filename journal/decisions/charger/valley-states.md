# Valleys that a charger does not apply

**Decision.** A log is either applied, with a `LogState`, or followed, with a decoder and 28 bytes of totals per account. A charger applies its own valley, those that it votes on, and the nearest up to 320 logs. Its opening balances stay in the genesis file. [The manual](../../../docs/reference/valley-states.md) has the rules.

**Problem.** Every charger applied every log. At 1,800 chargers that took 125 MB, and 203 MB after five years, and a log stalled at the first grant that the charger lacked.

## What a followed log keeps

The first plan was to keep nothing per account. Three readers need more. A transfer names its driver by an account index. An advance depends on the driver's credit and debts everywhere. And a wallet combines rows on the rule that no row has taken in a transfer that the source's row lacks.

| Option | Verdict |
| --- | --- |
| Only the drivers; distant rows are unknown | Rejected on paper. Counting unknown credit as 0 refuses honest roamers, and counting it in full lends a cheater the whole driver limit. A wallet would count a transfer twice until some other charger reported its source |
| One sum per driver over all logs | Rejected. It needs every grant ever signed, and cannot be undone for one log after damage or a switch of branches |
| A partial `LogState` | Rejected. An escrow that has once been unknown stays so, it takes 52 bytes, and it reads as an applied log |
| **Net outflow, and the number of the last deposited grant** | Chosen. Grants are running totals, so the balance is that one grant's total less the outflow. Decoding reads no record. Without the grant, the row has the least deposit that the entries prove, and a reader who knows the grant still gets the true balance |

`random_valley_states.rs` compares every row, debt and session with those of a charger that applies everything, across restarts, promotions and evictions. They were equal on 160 seeds. Its one failure was the test's: the office counts a debt as forgiven before it signs the write-off.

A payment on an evicted account starts a delta, and reads no page. So evicted totals leave nothing in memory, where an applied account leaves 4 bytes. The price is that a search for a driver's credit in all logs sees only resident totals; those with a net inflow therefore stay resident.

## Changing the state

- **One log at a time.** A log answers in its old state until the new one is complete. Swapping first and replaying afterwards would have reversed final lengths.
- **One delay instead of three timers.** The draft had a hold for former validators, one for restarts and one for overload. A single rule replaced them: an optional change waits four days, unless the valley has no entries. After a restart a validator does not yet know who requests its statements, and the same delay covers that.
- **A followed log accepts only what is final without its accept,** also on another branch. It never echoes, so the argument of [finality before citations](../agreement/finality-before-citations.md) holds unchanged.
- **Requests do not wait for finality.** An entry that comes with authorizations is scanned for them at once, as an applied log would check it.

## Memory

`cowbridge-benchmark --days 4`, peak in MB, one run each on a machine with a load average of 40 to 190. The steps are from the dev build, whose service has more code, with 10 to 12 rounds.

| Step | Import | One phone | Restart | Eight phones |
| --- | --- | --- | --- | --- |
| Release 0.4.0, as published | | 113 | | 123 to 125 |
| 1,485 of 1,800 logs followed | 107 | 104 | 103 | 125 |
| Opening balances in the genesis file | 101; 92 | 92; 93 | 95; 91 | 115; 113 |
| The same with `MIMALLOC_PURGE_DELAY=0`; not adopted | 72 | 89 | 81 | 102 |
| Archiving after 1.5 MB of journal; release build, 25 rounds | 94 | 82 | 75 | **98** |
| The same as a busy validator | 98 | 86 | 78 | not measured |

- **The guess that accounts dominate was wrong.** Following saved 7 MB of heap. The snapshot fell to 8 MB, and the journal's limit with it.
- **After the second step the live heap was 50 MB:** unarchived entries and their hashes 21, totals 9, statements 4.5, accounts 3.3, records 2.7. The rest of the 113 MB is code and the allocator. Each new piece of a block reallocates its hashes in another size class, which probably explains most of that.
- **The purge delay** can be set only by `unsafe` code or the environment. Its one run had a receipt p99 of 471 ms against 392 ms beside it.
- **Dropping only the channel roots** of unapplied logs would have saved half as much as leaving all openings in the file, and an accusation's replay needs them: a wrong root convicts an honest charger. Each read is therefore checked against a digest, and a failed one leaves the entry pending.
- **Not tried:** a hash for every fourth entry only, blocks that grow in place, and a charger binary without the office.
- **The target of 80 MB is missed.** The last step changed the build too, so its own gain is unknown. It raised the bytes written per byte learned, without statements, from 2.39 to 2.48.

## Advances

`roaming-fraud --seed 7 --chargers 200 --window-bytes 222000 --days 8` with `--allowance-days 3`, once with a budget of 0 applied logs and once without a limit: both served 100.0%, lent the cheaters 3,135 kWh, of which 1,707 beyond their credit, and took 44.6 / 70.1 h to finality. Both passed `check`. But 149 of those chargers are validators and apply what they vote on, so the run understates the effect at full size, which was not measured.

## Five years

`cowbridge-benchmark --roaming --history-days 1825 --days 4` was stopped after 70 minutes, still importing its history. The data directory had stayed near 1.5 GB for the last 40 of them,
and the peak memory was 116 MB. About two thirds of the time then went into decrypting and decoding evicted pages of followed accounts (`TotalsTable::read_account`).
