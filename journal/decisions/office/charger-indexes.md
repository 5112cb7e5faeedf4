# Charger indexes, names and keys across copies of the office

[Reservations](index-reservations.md) have replaced the draw as the default. It remains for `--only-office`.

**Decision.** A restored or copied office enrols above every index that 128 lost enrolments can have. Any other office outside the
founding epoch draws from 240 free indexes. An index that is enrolled twice all the same is *contested*: every party treats
it as a retired, forked log. Backups hold the unissued keys, and each issue is a signed record.

## The problem

A charger enrolled after a backup and one enrolled after the restore both got the next index. Each party kept the key that
reached it first. The digest of that log's section then failed between the two camps, so no log of the valley became final at
the minority: final lengths of 2, 0 and 0 at a validator, an observer and the office. Retiring the index did not help, because
a retired log that is final throughout goes back into the digest. The treasurer could not even retire it: that duty waits for
the end of the hold, and the hold waited for the retirement.

## Avoiding a collision

Summaries and guards are arrays by index, and release 0.2.0 reads 8,192 of them. Two identical copies that cannot communicate
cannot be certain to pick different numbers from so few. So the question is how much a copy knows.

| Option | Verdict |
| --- | --- |
| Refuse enrolments during the hold | `resume` is only the treasurer's word, and a plain copy has no hold |
| An epoch in the index, as in record numbers | A new wire format for summaries, statements and grants; 0.2.0 could not trade |
| Let the validators decide each index | Certain, but an installation would wait days for finality |
| A random index among all 8,192 | An unused index costs 2 bytes in the charger's summary and 3 in the phone's: 32 kB per contact at 1,800 chargers (computed) |
| A fixed gap in each new epoch | A reboot begins an epoch too, so the original and the copy skip to the same index |
| **Draw from the lowest 240 free indexes; after a restore, start 368 higher** | Chosen |

Later draws fill the gaps, so reboots cost at most 256 unused indexes in all (1.3 kB per contact), and each restore that is
followed by an enrolment at most 624 more (3.1 kB). At 1,800 chargers that allows ten such restores; after that the office
draws from the highest free indexes. An office knows that it was restored when its guard is new and the founding epoch's
lease is not its own, or when the treasurer abandons missing records. The founding epoch still counts up, and the others
leave it 16 indexes.

That left a chance of 1 in 240 for each pair of enrolments by a plain copy and its original, or by two restores of one backup: 34% for ten each.
Both chargers then need a visit, their later sales never become final, and under different validators each branch can become final. Four rules
now use whatever evidence of the other copy exists:

| Evidence | Rule |
| --- | --- |
| The secure directory has another inode than its guard says | A plain copy skips as a restored office does |
| The guard has skipped before | Each skip starts from the last one |
| An enrolment of another restored office arrives | Skip again |
| Both copies run on one machine, without a reboot | Each index is claimed in the lease |

The chance remains for two copies of one state that have no channel at all: on different machines or boots, before any enrolment of the first has come back.
They are then the same function of the same state, a clock and random bits, into 8,192 values. Dividing the window by the day of the enrolment would
exclude it for copies a day to a week apart, but costs 4.8 kB in every contact for good (computed), and gains nothing on one day. It is not built.

Gaps exposed code that took every index below the highest for a charger: `fleet`, format activation, equal caps, the planner,
the wallet's mean traffic, and the rule that defers commits. The last one showed as a test in which nothing became final for
20 minutes. Chargers of 0.2.0 still defer their commits by that much once an index exceeds about 215, as they do in any
cooperative of that size.

## Surviving a collision

Release 0.2.0 may have left some, too.

| Option | Verdict |
| --- | --- |
| The lowest record wins, and the other key's entries are dropped | They may be final, and cited by other logs |
| The whole log is void | The same |
| **Both keys sign for the log, and voting on it stops** | Chosen. That is a fork, which the agreement already resolves |

The lowest record gives the name, valley and first plan, so a log can move to another valley once; the node then rebuilds its
committees from cached statements. We first let phones keep the fork proof. It mixes two keys, and a charger that knew only one
ended the contact on it, before the records that would have explained it. Nobody keeps evidence against such an index now,
which also keeps two honest machines from being convicted.

If the two valleys have different validators, each set can finalize its own branch before it hears of the other. No rule can
undo that. The log is listed singly, so the difference stays in it and in logs that cite its transfers. The same holds for two first
plans, and for an entry that only the other enrolment's validators had accepted when the contest became known.

A model's review found that the lowest record also invalidated a final switch entry of the other machine: a charger that replayed
the log waited for that plan for good. A contested log may now switch to any published plan. After a switch to another valley's
plan, no committee decides the rest of the log, and its credit is not replaced.

## Names

A treasurer who repeats a lost enrolment creates two chargers with one name. The later record keeps it, because that is the
machine about to be installed. The other becomes `NAME#INDEX`, so that it can be retired.

## Unissued keys

Backups left them out, so after a restore no founding charger could be installed any more, validators included. Enrolling the
name with a new key and index can never make a twin, but the founding quorum sets name the old index, and a restore early in
the rollout would end finality for good. So the keys are in the backup's encrypted file. A key issued after the backup is refused
once its `IssueKey` record or an entry of its log is known, and all are refused while records are known to be missing. Before
that, the office cannot tell it from one that was never issued, and trusts the treasurer who asks for it.

## Other identities

Plans are named by record numbers, and valleys by their names. Drivers count up from a random start per epoch, so two epochs
with 1,000 new drivers each overlap with probability 7 × 10⁻⁶. None of these changed.
