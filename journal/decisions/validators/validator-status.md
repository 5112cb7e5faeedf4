# One status per validator, and timeouts that follow the traffic

**Decision.** `ValidatorStatuses` computes one status per charger: its standing by the records, its signatures, and its presence in a valley. Every period
is a multiple of one timeout, which the office learns from the gaps between signatures. A log that stays pending raises `log_blocked`, whatever the cause.

**Problem.** Planning had two `is_heard`, two `is_voting`, five more predicates, and 13 constants that assumed updates within three days. On `rural`
without internet, an update takes ten days at p50 and 33 at p99, so by those constants healthy validators are silent.

| Option for the timeout | Why not |
| --- | --- |
| The delay between a signature's date and its arrival | Wrong clocks would hide a failure |
| The roster's rate of sessions alone | It is unknown without a history, and ignores online phones. It remains as the first estimate |
| The median age of the current lags | It grows without bound once most validators are dead |
| The longest gap | One closed road would triple the next timeouts |
| The time between two arrivals | An office that gets one contact a month would give every charger the longest timeout |
| **Three times the second longest of 16 gaps, each up to the last signature of another charger** | For exponential gaps that is about seven means. Daily signatures keep the old four days |

An unheard charger counts in the median with the roster's estimate, but only for that long. Otherwise a roster of mostly idle or
uninstalled chargers kept that estimate for good, and a silent validator was reported after two weeks instead of one.

The factors were chosen on paper. A liar can stretch its own timeout by signing seldom, up to 48 days; it then counts among the tolerated liars.

## Stalls

| Stall | Remedy |
| --- | --- |
| A new log starts under validators whose destruction is not reported yet | [It waits for their signatures](../../bugs/validators.md#a-successor-started-under-validators-that-were-reported-destroyed) |
| A key change excludes a retired validator that a plan of uninstalled chargers needs | Such a set counts as one that can still decide |
| New validators refuse a plan | The alarm names their owners. Only validators sign statements, so prevention would need a new operation in the logs |
| A restore has lost a plan or a retirement | Nothing at the office shows it. The alarm follows from the symptom, and the log is abandoned |
