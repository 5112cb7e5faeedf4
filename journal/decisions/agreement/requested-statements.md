# Requested statements

**Decision.** A request decides only whether a charger signs statements. It applies a valley outside its plans only if that valley's validators depend on its votes. Of every other valley it claims accepts, from its ballots or from certificates, for at most 2,560 logs per statement.

**Problem.** A charger that published had to apply all that its statements covered, and any phone can request a statement. In [`tenfold`](../../runs/ten-times-the-size.md#what-follows) 92% of the chargers applied 57 valleys instead of 7: the flooding liars request everybody's statements, and interest spreads. The bound on that, the nearest 2,560 logs, in turn stalled an owner who requires a further charger, in every valley beyond them.

An honest owner and a tampered charger send the same request, so no authentication tells them apart. But an owner needs only an accept, and that needs no accounts.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| A followed valley | The ballot's accept, of what is final without it. That rule existed | Applying within the budget only: the owner still stalls beyond it |
| A certified valley | The statement claims the certified prefix as accepted. Its signers are a blocking set that has accepted it | Raising the ballot: one flood would put 18,000 ballots into every guard, and a log with a ballot cannot skip to a snapshot. Following the valley: 630 MB on request. A signature on the certificate: only phones that have met the owner collect a whole quorum |
| More than 2,560 logs | The applied valleys and a random range of the others, every two hours | All logs: relays give an oversized statement a 64th of a window, about 4,700 logs. A range in turn: a receiver that gets every seventh statement could miss a valley for good |
| Validators that require the charger | It applies the valley at once if a blocking set names it or no quorum is without it, and otherwise after three daily checks at which its vote would have completed a quorum, and the entries were not final | Whenever one validator names it: a liar names everybody. Votes on unchecked entries: a new voting rule |

An accept under a digest implies an echo. So a charger that has lost a certified head with its data directory backs nothing of that log until it holds the head again, as it does for a lost accept. Otherwise its echo of another branch would convict it.

**Wrong guess.** "No quorum without it" seemed to cover all sets that differ. With the `diverse` style, 5 of 60 swarm seeds stalled: each charger is named by most others but not by itself, no single one is indispensable, and all waited for each other. Hence the blocking set, and the daily check assumes that every such member is waiting too.

The daily check first ended a wait once the other members' claims formed a quorum. In seed 77,101 a liar's claims did so for good. Now only finality ends it. In seed 77,119 five checks took half of the drain, and the charger stopped voting two entries early. Now it takes three checks, ignores oversized sets such as a flood declares, and votes for at least 30 days. Such a valley still stalls three days longer than under release 0.4.0.

**Convicted validators.** In seed 78,108 a plan had four validators: one was convicted and silent, and one required a follower. The follower applied the valley on day 10.8, and the last entry missed the drain. Now it also applies a valley at once if no quorum lacks both it and the convicted members, there on day 5.3. Liars cannot convict an honest validator, so they cause this only as a blocking set. Rejected: applying every valley that one validator names, within a budget. A liar then fills that budget at each charger that it names.

**Stopped logs.** The daily check ignored them, because a fork's echoes form a quorum on paper. So entries that the validators had accepted never became final once their log was retired or convicted. Release 0.4.0 finalizes them, and so does a charger that applies every valley, as it does by default up to 320 logs. Now votes and accepts count on a stopped log, and echoes do not. Without an echo rule, an entry that still lacks the charger's echo at the stop stays unaccepted, as after any stop. The stall makes that interval longer.

**Open.** Of 420 new seeds, 91,000 to 91,119 and 92,000 to 92,299, five fail, with and without these two changes:

| Seeds | Failure |
| --- | --- |
| 92,058, 92,163 | A validator withholds its votes and is not convicted. The required follower applies the valley after four and nine days |
| 92,127 | An owner who requires a follower lacks the last entry. The follower never applies the valley |
| 92,149, 92,194 | A charger that holds a valley as certified never convicts a forged debit there. The cause has not been traced |

In the swarm with a flood, some charger applies a further valley between days 6 and 10 in 7 of the seeds 93,000 to 93,199, also with and without the changes: 93,028, 93,029, 93,049, 93,079, 93,083, 93,175 and 93,190. They have not been traced. Probably the daily check takes slow finality for a stall, because a set that names all of so few chargers is not oversized.

## Costs

- At 18,000 chargers a statement covers about an eighth of the valleys that its signer does not apply. The owner then waits for eight received statements on average. That is computed, not measured. With one valley per statement, 3 of 8 seeds of the swarm with distant valleys did not finish within their drain, which has about one visit a day.
- A flood still makes every charger sign twelve statements a day, and fills the caches of relayed statements up to their bound.
- A charger sees no statements on a certified valley, so it does not notice that validators there depend on it.
