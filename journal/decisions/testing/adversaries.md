# Adversaries

**Decision.** Every adversary wraps the production core, and rewrites its messages. The deadlines for tampered logs that are discussed here gave way to [the check per
log](per-log-check.md).

The promises are only as well tested as the liars are capable. A liar written from scratch would be a second, weaker implementation of
the protocol. So each one wraps the production core (`crates/testing/testbed/src/tamper/`): it runs one charger per signed history, signs extra
entries and statements, and rewrites each turn's messages before they are encrypted. The hooks are in `crates/core/node/src/tamper.rs` and
`crates/core/sync/src/link/tamper.rs`, behind a `tamper` feature that only the testbed enables.

Tampered chargers suppress evidence against each other and never halt. They use their own keys and those of cheating drivers. They sign
new lies only at contacts that request energy, so that a proof has the drain to spread.

## What each attempts

| Kind | What it does | One attempt is |
| --- | --- | --- |
| `equivocate` | Copies its disks, the rollback guard included, and serves one valley or every other visitor from the copy. | a contact served from the second history |
| `double_vote` | Backs a random known branch of each forked log, mostly as an accept, under a fresh counter. If no accomplice forks, shows different statements under one counter. | a false statement |
| `forge_debit` | In turn: a payment with a made-up link, an overdraft that a cheating driver really authorized, a channel opened in a driver's name, a receipt that names another entry. Strips its authorizations at half of the contacts, so that the forgery cannot be shown. | a forged entry or receipt |
| `double_transfer` | Forks into three histories, each of which moves one whole escrow to another of the driver's usual chargers. With a cheating driver's key each history is valid by itself. | a transfer signed |
| `withhold` | Sells, and sends no entries, records, statements or evidence. | a contact |
| `garbage` | What `garbage_phone` does. Also strips the authorizations of every log, accuses honest chargers with their genuine segments, and signs statements with invented heads and quorum sets. | a contact |
| `flood` | Writes 256 useless valid entries per sale: even indexes up to the write budget, odd ones beyond it. Asks for every record, every charger's statements and 64 invented heads, claims the greatest lag, and names every charger in its quorum set. | an entry |
| `garbage_phone` | Flipped bits, truncated and oversized messages, corrupt frames, stale news, forged records, evidence and summaries. | a contact |

## What they broke

No attempt broke safety: no conflicting finality, no overspend, no honest conviction.

1. **Stripped entries starved voters for good.** Voters refuse unsettled entries without authorizations, but a phone that got such a copy
   from a liar listed those entries as held, so no charger sent them again. With one phone between two areas, an honest sale never became
   final. Swarm seed 1079 showed the symptom: a forger's invalid entry surfaced 404 hours into the run. Now a phone notices that a charger
   still lacks stripped entries that it was offered at the last visit, and asks other chargers for them with spare budget. Dropping the
   stripped copy instead was rejected without a run: a liar could then erase the final entries that a phone carries to a lagging valley.
   Test: `stripped_entries_on_the_only_bridge_do_not_starve_voters`. Its first version passed without the fix, because the liar's false
   accusations carried the authorized segment.
2. **One forged summary could add 8,192 signers to every summary for 180 days.** Found by reading. Interest in chargers that are not
   enrolled is now dropped. Test: `interest_in_chargers_that_do_not_exist_is_not_adopted`.
3. **A stripped head hid settled entries.** In seeds 1373, 6487 and 7979 the office stopped finalizing. A `garbage` charger had extended
   its log within a block and never released the authorizations. Charger 0, being quiet, took that segment, which replaced the earlier
   signed head. It then relayed nothing of the block, although the first entries were final (2 of 20 in seed 1373). The office lacked one
   of them, so it could verify no digest of the group. Now a charger serves settled entries to a phone that asks for a lagging node, up to
   the next signed head. Reading showed the other half: a voter refused such a segment. It now takes one while it lacks settled entries of
   that log, and the phone asks for the authorizations; no test covers that request. The seeds need only the first half.
   Test of the second: `voter_takes_a_settled_entry_from_a_stripped_segment`.
4. **Two conflicting receipts never met.** In seed 9131 a charger signed two receipts for one sequence number while it withheld its log,
   and went on with a third history that stayed shorter. Receipts were compared only with entries. Now phones upload receipts whose
   entries they cannot supply, and chargers compare them with each other.
   Test: `conflicting_receipts_convict_a_charger_that_releases_neither_entry`.

Two failures were the test's own. In seed 1502 a driver who knew only a withholding charger first met an honest one at hour 358 of 408, so
the drain was too short for the entries on that phone. The review at the end of this file has the replacement.

In seed 4572 a twin released a transfer at hour 234 of 384. It became final at its honest destination at hour 300, which then appended
a `TransferIn` to collect a repayment. That entry was 84 hours old at the end; the previous entry of that log had needed 88 to become final
everywhere. A liar chooses when to release a transfer, so no fixed drain covers it. All other entries and checks keep the deadline. If the
ledgers differ only from such an entry on, every check must pass after a second drain. That exception has since been removed (last section).

## Not fixed

- Receipts without entries are not relayed. Two of them become a proof only if both phones visit one charger between two of its restarts,
  and the issuer has not filled that charger's 64 slots for its log with lower sequence numbers.
- Interest in enrolled chargers is not authenticated. One flooder makes every charger publish statements, within the share that relayed
  statements get. In `medium-faults` seed 1, statements were 23 of 72 GB downloaded.
- An accusation convicts only where the entries before it have arrived. A flooder's took 245 hours to reach a charger with four contacts a
  day, against 45 to 77 hours for the other convictions of that run. In `closure` seed 1, accusations reached the last chargers up to 214
  hours after the proofs. [`accusations.md`](../agreement/accusations.md) has the later fix.
- A lying backbone member can make others fetch and keep up to 1,024 blocks per side of each accomplice's log. No adversary tries this.

## Runs

`cowbridge sim` on a shared 32-core AMD EPYC. Every check passed in each run. Ratios are time to finality over the limit.

| Workload | Seed | Ratio, p50 / p99 | Core-seconds |
| --- | --- | --- | --- |
| `small-faults` | 1 | 0.99 / 0.99 | 510 |
| `small-faults` | 2 | 0.97 / 0.98 | 514 |
| `small-faults` | 3 | 0.96 / 0.96 | 578 |
| `small-faults` | 4 | 0.94 / 0.94 | 533 |
| `small-faults` | 5 | 0.97 / 0.97 | 521 |
| `medium-faults` | 1 | 1.00 / 1.08 | 1,635 |
| `medium-faults` | 2 | 1.07 / 1.13 | 1,280 |
| `medium-faults` | 3 | 1.02 / 1.07 | 1,268 |
| `medium-faults` | 4 | 1.14 / 1.17 | 1,166 |
| `medium-faults` | 5 | 1.05 / 1.10 | 1,238 |
| `closure` | 1 | 1.05 / 1.20 | 3,370 |

All of these ran before fix 1 and before the carry policy was tuned. Only `medium-faults` seeds 2 to 5 had fix 2 and the flooder's
quorum set. `closure` seeds 2 to 5 were not run.

The swarm (`cargo test -p cowbridge-testbed --test adversaries`, with `COWBRIDGE_SWARM_SEEDS=START..END`) takes about 1.4 core-seconds
per seed, mostly in handshakes, signatures and hash chains. Before fix 1, 3 of seeds 0 to 2,249 failed: 1079, 1502 and 2177.
Seed 2177, with two `garbage` chargers, was one entry short of equal ledgers; it passes on the same trace after fix 1 and the carry policy's
tuning, and its cause was not isolated. With both fixes and the new drain, seeds 0 to 2,799 passed, 2,647 of them with progress demanded.

At commit 184317b, 5 of seeds 0 to 9,999 failed, with progress demanded in 9,423: 1373, 4572, 6487, 7979 and 9131. The default test run
includes those five. After fixes 3 and 4 and the deadline for late transfers, they pass, and so do the new seeds 10,000 to 13,499, 3,288
of them with progress demanded. The other seeds below 10,000, except 0 to 99, were not run again, and the effect of fixes 3 and 4 on the
time to finality was not measured.

## The tests can fail

Each change was made alone, and run against the fork, proof and garbage tests and swarm seeds 0 to 11.

| Change | Caught by |
| --- | --- |
| A branch switch keeps the vote's length | `cut_off_valley_drops_the_branch_that_it_voted_for_three_weeks` |
| A log with no data ignores its ballot in the guard | `charger_with_an_old_disk_returns_to_the_branch_that_it_switched_to`, and the swarm |
| Entries are final once checked | all 12 swarm seeds |
| Authorizations are not verified | `forged_debits_are_invalid_entries` |

## Review of the changed drain

The test was wrong. Without any added stop, seed 1502 still fails `equal_ledgers`, and no protocol can finalize an entry that is
delivered too late for two quorum exchanges.

The first replacement, a stop at charger 0 for every driver when the drain starts, was not as strict. It gave every phone of every seed a
common charger, and so could hide entries that a phone fails to hand over on its own route. Now a driver gets that stop only after
four days of the drain without a surviving honest charger: 16 of the 2,009 drivers in the default seeds. The deadline and the checks
never changed. Seeds 0 to 699, 1079, 1502 and 2177 pass with this drain; the runs up to commit 184317b used the first one. The regression
seeds keep the first replacement too, because another trace might not reproduce their failures.

## The second run of 10,000

Seeds 0 to 10,001 at commit `6142611`, after the fixes above: 9,428 with progress checked, no safety violation, and two failures of `equal_ledgers`. In both, entries were still being finalized in the last hours of the trace; nothing had stalled or diverged. They are open, and the test is unchanged.

- **2409.** The last entry of log 14 reached the other chargers only after hour 350 of 432, and was final at some of them by the end. Why it was so late was not traced.
- **5593.** Entries 2 to 6 of a `garbage` charger's own log were accepted about 200 hours after most chargers had voted for them. Several chargers held a seventh entry that they could not vote for, so the likely cause is a voter that had those entries only without authorizations. Only the liar's log was late.

**Review of the deadline for late transfers**, by a model that did not write it: the test was wrong, because a liar chooses when an honest destination appends that entry. The replacement is as strict for everything else. It applies only if `equal_ledgers` alone fails and the ledgers agree up to such an entry, and it then demands every check after a second drain. It does not excuse the two failures above.

## The causes of 2409 and 5593

- **2409.** Nothing was delayed: the late entry was appended at hour 343, to collect a repayment. [`quiescence.md`](quiescence.md) has the fix. It also covers 4572, so the swarm's second drain for late transfers is gone, and every entry has the same deadline.
- **5593.** Voter 12 lacked entries 1 to 5 of the liar's log until hour 296. Its regular visitor was a `garbage_phone`. Two honest phones visited it once each. Both had held those entries with authorizations, until the liar gave them a later, stripped head of the same block, and a chain keeps one head per block.

The first fix for 5593 kept an authorized segment beside the chain once a charger had refused the stripped one. It failed: a refusal takes two visits. Now a phone drops a stripped segment that would displace authorizations, unless more than a third of its statements have accepted those entries, and after a refusal it goes back to a shorter authorized one. Tests: `stripped_head_does_not_displace_authorized_entries_on_a_phone` and `phone_replaces_a_refused_stripped_head_by_authorized_entries`; both fail without the fix. A charger that takes the stripped head still cannot vote for the rest of that block, which delays only the liar's log.

Both seeds pass on their original traces. At commit `332c222`, seeds 30,000 to 31,499 pass, 1,428 of them with progress checked, at 0.9 core-seconds each.

## Review of the tests that changed with the new encodings

By a model that wrote none of the changes, for commits `7af2110` to `630dad5`.

| Change | Verdict |
| --- | --- |
| `late_transfers.rs` is deleted, with its use in `swarm.rs` and `replay.rs` | Stricter: it held no test, only the second drain, and no trace or deadline changed. 4572 is still a regression seed; 2409 and 5593 were not, and now are. |
| `batch_of_records_is_kept_without_its_forgery` | The behaviour changed, and the held set is still compared exactly. But the old test showed that a forgery is an error, and nothing showed that forged runs end a contact. `ninth_forged_run_ends_the_contact` does. |
| The byte literals in `validity.rs` | As strict. Decoded bit by bit, they are the same three cases: an unknown kind, a truncated close, and no operation. |
| `evicted_records_stay_known` | As exact, for whole chains. Eviction moved from the insertion to the start of a contact, and no test covered that call. `phone_evicts_records_beyond_its_limit_between_contacts` does. |
| `chain_answers_as_the_set_of_entries_that_it_holds` | Looser: up to half of the seeds drained the chain before the check, and a quarter took the expected end from the chain itself. Every seed now checks the whole chain and both drained ones. |
| `failed_write_gives_no_receipt_and_ends_the_process` | As strict. Guards no longer use the staging file, so the fault moved to the pointer; the assertions are the same. |
| The model checker and random runs with a `fast_margin` | As strict. The old cases use the full margin, for which `exceeds_margin` is always false, and have one more invariant. Only the new cases beyond their margin may diverge. |
| The tampered flooder syncs once per contact; the garbler shifts a run instead of a record; the fuzzers send runs | The same attacks. The halved write budget makes a flood that stays within it half as large. |
| `placement.rs`, `limit.rs`, `wire_vectors.rs` and the audit's fixtures | Only added cases and new arguments. |

## The swarm at 9569f1f

Seeds 0 to 9,999 at commit `9569f1f`: no safety violation, progress checked on 9,427, and one failure. Seed 7238 ends with one charger holding the last two entries of log 7 as accepted but not final.

Log 7 belongs to the charger that sends garbage. Sales end at hour 119, but its entries first reached a voter in usable form in steps: 17 of them at hour 262, and 19 at hour 327. The trace ends at hour 407. With 7 of 10 members needed and two of them lying, the step at hour 262 took 74 h to become final at that charger, and the last one had 80 h. So the ledgers were still converging on entries whose release a liar controls. No change to the product can bound that, and the test was left as it is: the seed still fails.

`failed_write_gives_no_receipt_and_ends_the_process` now blocks the guard's pointer file instead of the staging file, which guards no longer use. Reviewed by a model that did not write the change: its assertions are the same, and the fault still fails every write of the guard.

## The swarm after the third round

Seeds 0 to 9,999 at commit `d9c3b79`: no safety violation, progress checked on 9,426, and two failures. Seed 7238 fails as before. Seed 9969 is new: at the end, entry 17 of log 9 is accepted at every honest charger, and final at only one.

Log 9 belongs to a charger that sends garbage. With two liars and one destroyed member, a quorum of 10 of 13 needs every honest member. Member 15 had taken entries up to 20 at hour 99, and the last three never came with authorizations. The others voted for entry 17 from hour 150 on, from a shorter segment. Member 15 could not, probably because a segment keeps authorizations only for a suffix. So the entry waited, with equal ledgers everywhere, until hour 288, when a charger first accepted it, which takes a liar's statement. The trace ends 71 h later, while the accepts are still spreading.

As in seed 7238, a liar chose when its own entry could become final. An honest origin's longer segment exists with its authorizations, and phones bring those. The test is unchanged, and both seeds still fail. Keeping a second, shorter segment of the tip's block would let such a member vote; that was not built.

## Seeds 7238 and 9969: the deadline was wrong

Both still failed after the change to one state machine, on the same entries. The swarm required equal ledgers at a fixed
time, while tampered chargers stayed active until that time. No protocol with finality can meet that: a tampered charger
may release an entry, or the vote that it lacks, so late that it becomes final at one charger with the trace's last
contacts. `entry_that_a_tampered_charger_releases_on_the_last_day_converges_after_it` is such a trace. A faster product
would only move the failure to other seeds.

The replacement is in `tests/adversaries/convergence.rs`:

- The trace runs as before. Every other check, and convergence of every honest log, keeps its deadline.
- A difference in a tampered log fails too, unless the entry first became final at an honest charger in the last 4 days:
  two passes of the drain, for the accept by a blocking set and for the quorum of accepts.
- In that case the last 8 days are repeated without the tampered chargers, and the whole old check must then pass.

Two traces show that it fails on a late honest entry and on an overdue tampered one. Both seeds are stored under `cases/`
as release 0.1.0 generated and planned them. When this was written, both needed the continuation, and passed.

## Adversaries against isolation

Each was run against the code before its fix, on seeds 0 to 59 of the swarm with simultaneous contacts.

| Kind | Fault | Caught by | Seeds that failed |
| --- | --- | --- | --- |
| `hidden_fork`, `split_authorizations` | C2 | `receipts_durable`: honest logs never became final | 37 |
| `padding`, `false_initial_hash` | C5, C6 | New invariants: no relayed statement or evidence above 3% of a window; no contact of honest parties fails | 19 |

The first two need a colluding phone that visits each victim: an honest phone would carry one victim's entry to others.
The swarm gives them to extra chargers that nobody trusts, so that progress is still demanded. The kinds that a seed draws
from are frozen, so old seeds keep their scenarios.

## The swarm with regional quorum sets

Seeds 0 to 599, and 600 to 1,399 on a later commit, in each of the three swarms (as generated; simultaneous contacts;
regional sets with changes of plan): no failure in 4,200 runs, and none needed the continuation. Since the regional node,
the recorded cases 7238 and 9969 need none either, so they also meet the old deadline.

`restore_office` with an old backup failed `credit_conserved` on one of 60 seeds: a grant that was signed after the backup
never came back within the trace. Such a grant returns with its driver's next top-up, so the swarm gave every driver one
after the restoration, [for a while](../../runs/changed-tests.md). `invent_debt` was written after the wallet's fix, and has never failed.

The test of equal records for any thread count failed in 5 of 40 runs. Threads were the wrong suspect. A garbage phone had
corrupted a message that holds a signature of the handshake, whose keys come from the operating system, and whether the
message still decoded depended on those bytes. The garbler now replaces such a signature by constant bytes.

## The swarms with digests and distant logs

The older swarms have at most 28 chargers, so they exchange no digests, and they have no distant log. Two more do both, and assert how often.

| Swarm | Seeds | Exercised | Result |
| --- | --- | --- | --- |
| `certified_valleys` with liars | 41000..41400 | | 8 failed. Four were an [echo that barred a snapshot](../charger/snapshots-and-pruning.md). Two were a gap in the swarm's own checks, and one needed entries that the swarm withheld. One did not recur once the swarm had changed: a replay of an own log returned false, probably while it waited for a distant source's totals |
| The same, after the fix | 41100..41500 | 1,077 visits with a liar's certificate ahead of its entries, 470 of them with the losing branch | All pass |
| `certified_liars` with 33 to 36 chargers | 41000..41200 | | 11 failed. Nine had windows of 8 kB and did not converge in the drain; they pass with 24 kB, which the swarm now has. See below for 41027 and 41154 |
| The same | 42000..42120 | Per seed about 220 contacts with a distant liar, and 40 with a convicted one | 42078 fails, with the same finding as those two |
| The same, after the fix below | 43000..43100 | | 43001 fails `proofs_everywhere`: its proof arises 52 minutes before the trace ends. The liar's second branch apparently first left with a driver 5 hours earlier |

In those three, the simulator's last restart left a final entry unapplied. It cited a distant log whose totals had been restored after the last snapshot, and only a commit restored them again.
Opening a node now does. My first guess, a power cut in the last contact, was wrong: a further contact changed nothing.

The second swarm has no owner's sets, because a validator that only an owner names covers no distant valley. That is a [known issue](../../../README.md#agreement-and-finality).
The check of irreversibility accepts a missing hash below a log's start, since a snapshot discards those. A different hash still fails it.
