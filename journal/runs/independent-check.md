# Checking the promises from outside

**Decision.** `tests/robustness` judges the promises from the commands' answers alone, and shares no code with the product. This entry also lists the reviews of releases
0.1.0 to 0.3.0.

The testbed and `cowbridge check` were written together with the product. `tests/robustness` was written afterwards, from
the documents. It runs only the commands that users have, records what they answer, and judges that with its own code.

## Promises

| Source | Promise | Check |
| --- | --- | --- |
| Promise 1 | A receipt survives crashes and disk faults, at the charger and on the phone | `receipts_are_durable` |
| Promises 2 and 7 | No conflicting finality; a charger reports less after a disk fault, never anything else | `finality_is_permanent` |
| Promise 3 | A fork is proved everywhere; no honest charger is convicted; the proof verifies with the roster | `only_fork_is_convicted` |
| Promise 4 | Spending stays within the cap, with cloned and restored wallets and transfers | `spending_is_within_cap` |
| Promise 5 | Gapless sequence numbers | `sequences_are_gapless` |
| Promise 6 | Equal ledgers; receipts become final on phones | `ledgers_converge` |
| Installation | A refusal costs nothing; a retry during a session pays nothing more; a lost receipt is reissued | `payments_were_requested` |
| Getting started, office | A reference credits once, also after an old treasury database is restored | `top_ups_credit_once` |
| Office | The books balance and match the ledger; stranded credit is replaced | `books_balance` |
| Installation, architecture | A damaged, old or empty data directory recovers from phones or a bundle; sales go on without the office | `service_recovers` |
| Architecture | A damaged pointer or current slot of a guard, an identity or a wallet is an error that names it, never the earlier value | `damaged_registers_are_refused` |
| Architecture, app guide | A write that is interrupted before its pointer changes nothing; a damaged relay cache does not stop a phone | All checks, after those faults |
| Architecture | A damaged index page is repaired from phones; a crash while archiving loses nothing | All checks, after those faults |
| Protocol | Records that travel in runs restore an office and a charger | `top_ups_credit_once`, `books_balance`, `service_recovers` |

Promised and not checked here: power loss (SIGKILL keeps the page cache), full disks, OCPP and partial closes, the rescue
allowance, `collect`, periods, payouts, phone replacement, retirement, privacy, tampered firmware other than a fork,
quorum sets other than the default 5 of 6, and backlogs beyond one window, so also detached blocks. Nor are expiring and
deferred requests, `fast_margin`, or a phone's eviction of records. The Rust tests cover those.

## Method

An office, six chargers and 14 phones run on loopback. Two phones clone others, two roll back to random backups, and two
spend one credit at both copies of a forked charger. A proxy cuts a tenth of the contacts at a random byte, and kills the
phone in another tenth. A general round gives each server a kill, a pause, an old and an empty data directory, a flipped
bit, a truncation, and a bundle import or backup restore; one charger's disk is spared. Every second round waits for
compaction and damages archives and snapshots. The seed fixes the choices, not the interleaving.

After the rounds, each honest server has one register's pointer and one register's current slot damaged, by a flipped
bit, a truncation or a removal. It must refuse to start, and the test then restores the file. It is also killed
as soon as a spare slot changes, and that slot is filled with random bytes. Phones get the same damage to their wallets
and relay caches. With two rounds or more, servers are then killed as their archives grow, and index pages are damaged.

`ROBUSTNESS_SEED=7 ROBUSTNESS_ROUNDS=4 scripts/test tests/robustness -s`. The default run took 65 s on 2 cores of a shared
32-core AMD EPYC. One round has about 1,800 payments, two have 6,200 to 9,300, and six about 13,000.

## The checks can fail

Fourteen corruptions of the recorded history are part of the test. Three mutants of the product were also run:

| Mutant | Failing checks |
| --- | --- |
| One charger sells while it is behind its guard | 6 of 10, among them the conviction of an honest charger |
| The office ignores known references | `top_ups_credit_once`; also `books_balance`, for the unrelated finding 3 |
| A register falls back to its other slot | `damaged_registers_are_refused`, 35 times |

## Findings

The first version passed six seeds, but all 132 files that it damaged in five of them were journals: emptying the
directories so often meant that hardly any was compacted. The archive round was added for that, and failed on both seeds.

| | Fault | Found by | Fix |
| --- | --- | --- | --- |
| 1 | After a truncation of the archive, later appends put other records at the lost ones' offsets, with valid checksums. The charger took them for the lost ones and never recovered; with 5 of 6 and one fork, all finality stopped. | Seeds 2 and 3 | The record's number is checked on reading |
| 2 | A running charger never read old blocks, so damage stayed and every export failed. The office found lost records one contact at a time. | Seed 2 | A scrub after each start, weekly, before an import, and when the office opens |
| 3 | A charger that lost the branch it had voted for, and then held a shorter one, never said that it had stopped. Stranded credit waited for good. | Seed 102 | The guard keeps up to 32 full hashes of votes, and statements name the lost vote |
| 4 | With another branch of sufficient length, it said that it had stopped and omitted the vote. The office could then replace credit that the lost branch had spent, against promise 4. | Reading the code for 3. A unit test shows the false statement; no run showed an overspend | The same; without the hash it does not claim to have stopped |
| 5 | An export that overlapped a compaction could report logs behind the guard. | Reading; never observed | The read is repeated |
| 6 | An export blamed its output file for a damaged archive. A top-up said to stop `office serve` when another command held the office. | Transcripts | Messages |

A limit remains from 3, and `docs/reference/retirement.md` states it: with more than 32 chargers, a vote lost before the conviction
cannot be named. A hash for every log would more than double the guard that each commit rewrites.

The test was wrong once. It kept all sessions at one charger open, reached the documented limit of 1,024 on seed 2, and
demanded a sale. It now closes them before the drain, and in exchange allows `OutOfService` only at that charger. Nobody
else has reviewed that change.

## Runs

| Code | Rounds | Seeds | Result |
| --- | --- | --- | --- |
| First test, without the archive round | 1; 4 | 1, 4, 5, 6; 2, 3 | Passed |
| Before the fixes | 2 | 2, 3 | Both failed |
| After fixes 1 and 2 | 2 | 2, 3 | Seed 2 met the test's error; seed 3 passed |
| With the test corrected | 2; 4 | 2, 8; 7 | Passed |
| After all fixes | 1 | 1, 11-15, 21-27, 31-36, 102 | Passed |
| Commit `7a4318e95e` | 2 | 201, 202, 203 | Passed, with 17,940 final payments in all |
| Commit `6279a1d` | 2 | 301, 302, 303 | Passed |
| Commit `5816df7`, with the register and index faults | 1 | 401 | Passed |
| Commit `630dad5` | 1; 2; 6 | 1, 407; 402-405; 406 | Passed, with 45,894 final payments in all |
| Commit `2f23880`, whose last code change is `9569f1f` | 2 | 501, 502, 503 | Passed, one run each, with 19,227 final payments in all |
| Commit `da81162` | 1 | 601, 602 | Passed, one run each, with 3,575 final payments in all |
| Commit `ac6ef3c` | 2 | 701, 702 | Passed, one run each, with 13,499 final payments in all |

Seeds 403 to 407 had 60 damaged registers of servers, 1,386 damaged wallets, 40 damaged index pages and 48 kills while
archiving. Of their 30 kills during a register's write, 11 fell between the slot and the pointer. No log reached the
4,096 entries that fill a page, so every damaged page indexed records; pages of blocks are damaged only in the harness
test `damaged_block_or_index_page_is_repaired`.

A reading of the changes from `7af2110` to `630dad5`, by a model that wrote none of them, found no fault. It noted that
damage now costs more: one index page stands for 64 records or more, and the office gets them back only from its guard
or from chargers.

**Review of the test's correction**, by a model that did not write it: the limit of 1,024 open sessions is a documented validity rule, so the old test demanded sales that a charger must refuse. The load, the faults and the other checks are unchanged, and only the one charger that keeps its sessions open may answer `OutOfService`.

## A liveness fault with peripheral members

A review of `9569f1f`, by a model that wrote none of it, found no safety fault and no crash, and one loss of liveness. It was
fixed later. `tests/robustness` cannot detect it, because its six chargers have no wide quorum set.

The statements of peripheral members count as relayed, and phones and chargers keep only the 128 newest of those
(`MAX_RELAYED_COUNT`). A signer that names itself in its quorum set signs again only when its ballots change. So if a silent
member makes more than 128 such signers necessary for a quorum, the oldest statements are evicted before they arrive.

It was reproduced in the harness, with honest chargers only, one payment, and one phone that visits the chargers in a cycle.
Chargers 0 to 2 need 3 of chargers 0 to 3, and charger 2 is silent. Charger 3 needs itself and all outer chargers. Each outer
charger needs 4 of chargers 0 to 3 and itself.

| Outer chargers | Variation | Result |
| --- | --- | --- |
| 100, 124, 128 | | Final everywhere after 4 cycles |
| 129, 132, 140 | | Final nowhere after 16 cycles |
| 140 | No set names charger 2, so no member is peripheral | Final everywhere after 4 cycles |
| 140 | The outer chargers need 3 of chargers 0 to 3, and do not name themselves | Final everywhere after 6 cycles |

Continued sales and several phones were not tried. Evicting relayed statements by the contact's salt instead of by age may
fix it; that was not tried either, and it changes what every phone carries.

Also from reading, and not reproduced: after the board has evicted a peripheral member's statement, a different statement
with the same counter is ignored. The charger still holds the first as that member's latest, but makes no
`ReusedCounter` proof.

**Fixed afterwards.** A charger that lacks no entries and has finalized nothing for seven days now asks for its peripheral members with full priority (`stall.rs`). That changes nothing where no quorum set is wide, which is why it was chosen over a new eviction order. The price is a week's delay whenever such a quorum is needed. The case with 140 outer chargers is now a test, with a day per cycle; it fails if the timeout is a hundred times longer. The reused counter now yields its proof too; that has no test.

**Review of that fix** (`da81162`), by a model that wrote none of it: no safety fault and no crash. Seeds 601 and 602 do not
reach the timeout, since they have no peripheral members. The fix is partial. The case with 140 outer chargers was run for 30
days, with one cycle per day, once per variation:

| Variation | Result |
| --- | --- |
| None | Final everywhere on day 11 |
| One sale per day | Final everywhere in batches, on days 11, 19 and 27: each advance resets the timer |
| Every charger restarts every six days | Final nowhere: the timer is only in memory |

From reading, and not reproduced: the timer compares the sum of the final lengths of all logs. While any log advances at least
weekly, it never expires for another log that needs the peripheral members.

`f133c36` replaced that timer by a stored checkpoint per log. All three variations are now tests in `wide_quorum_sets.rs`.

## Review of early archiving, stepped compaction and partial states

The changes from `c01420d` to `ac6ef3c` were read by a model that wrote none of them. Six faults were reproduced in the
harness and fixed. Each has a test that fails without its fix, and `tests/robustness` was not what found any of them.

| | Fault | Fix |
| --- | --- | --- |
| 1 | If the block at a fork was archived, not wholly final and damaged, `replay_claim` took a backed branch for dead. The office could then replace credit that it had spent, against promise 4. The test shows the wrong replay, not an overspend | No branch is dead while damage awaits repair |
| 2 | A double vote was not proved if the shorter claim lay in an archived block that was not final | The path reads the archive |
| 3 | A repair forgot the settled length. The charger refused the stripped entries of that log until a member's next statement | The repair keeps it |
| 4 | Stopping a vote dropped its guarded hash if the block was damaged, so the charger could not name its last vote | An unchanged vote keeps its hash |
| 5 | Each uploaded receipt, signed or not, replayed the unchecked part of its log under the lock: 4.5 ms for 4,000 entries in the test profile. A phone could fill its window with them | 32 receipts per contact |
| 6 | In a partial state, citing record or transfer `u32::MAX` overflowed. That panics only with overflow checks, which a release build lacks | Saturating additions |

The seeded test in `losing_branch.rs` found 3; the others came from reading. It gives one charger both branches of a fork in
random order, between restarts, old and damaged disks, failed writes, compaction steps and sales. Fault 3 stalled 3 of 4,000
seeds. After its fix 10,000 seeds passed, of which 3,602 archived the losing branch. So did 2,000 with a quiet charger outside
its own quorum set, and 2,000 with a `fast_margin`. The suite runs 60. The office has one directed test.

No way was found to convict an honest charger with a partial state, or to lose data with a fuzzy snapshot. Concurrent
contacts were only read, and run in `tests/robustness`.

Of 14 mutants, `wide_quorum_sets.rs` killed all 6 of the stall and the board, and `catch_up.rs` 4 of the 8 of early archiving.
`losing_branch.rs` kills the other 4: no truncation of the archive at a switch, single claims dropped below the archived
length, and either check for a hash that the archive has lost. Every test of the first two files fails for some mutant.

No older test was weakened. `8eb3a89` changed the window and the entries of the new tests in `urgent_entries.rs`, because
their old workload now counts as congested; their assertions are the same.

Not fixed:

- From reading: a daily check counts towards a stall only if the charger lacks no settled entry. One that lags at every
  check never follows its peripheral members.
- In 6 of 2,500 seeds one contact at a fork ended with more than eight invalid signatures. That rate fits a collision of the
  one-byte fingerprints, which was not confirmed. The seeded test tolerates such a contact, and demands convergence after it.

## Balances on phones, and money

`tests/robustness/balance_checks.py` was written without having written the wallet or the books. It derives what each
figure must be from the top-ups that the clients bought and from a charger's exported ledger, at 43 and 31 minor units per
kWh. Phones, restored ones included, matched the office to the watt-hour at the first run, on seeds 1 and 2.

One guess was wrong: that a member's session costs add up to within one minor unit of energy times price. They differed by
up to 5 in 59,697, because each session is rounded for its own record and the remainder stays in the member's credit. No
money is lost: payments equal costs plus credit exactly, which the check requires. Payouts are within one minor unit.

## Review of release 0.2.0

A review of statements, gossip, consensus, the change of validators, account eviction, the charger, the ledger, the wallet and
the meter, done without having written them. The office service, the books, the console and the app
were not read. Each fault below has a harness test that failed before its fix.

| A tampered charger... | Before | Fix |
| --- | --- | --- |
| accuses every other charger | It got all 200 kWh of a top-up, instead of 66 | An accusation no longer affects placement |
| repeats an honest row, and adds a false transfer from that log to another row | The transfer counted as confirmed: 182 kWh of the top-up | Each transfer needs its own second witness |
| repeats its false transfer after a lagging honest charger's report | The same | A row that mixes two reports has no witness |
| declines 8 orders of 10 kWh, and forwards them later | 50 kWh moved: all that the source had | Retries towards the present charger share a nonce |
| answers a payment of 1 kWh late, with a receipt for 9,000 | Its escrow showed as 0, so the wallet would keep refilling it: balance 150 kWh for 199 | The debit is at most what was requested |
| offers invented escrow, and claims to transfer it | Balance 290 kWh for 200, after an honest report | Unconfirmed escrow is deducted from the transfer |
| reports more false transfers than a query lists | 264 kWh for 200, after an honest report | The query names every source log |
| reissues false receipts | 64 more per visit; an honest session's delivery was never shown; a plan for 10 days later was "late" by 52 days | A limit per charger; eviction from the log with the most; such receipts, and any over 60 days old, do not estimate the time to finality |
| claims to hold no entries | The phone still requested whole logs for it 64 contacts later | A visit expires when its weight reaches 0 |
| signs incompressible lengths | 10 signers took 160 kB, of a share of 31 kB | Lengths over 24 bits count in full |

The first seven are the kind of W8. Together the fixes changed neither the served share nor the time to finality, to one decimal,
on seeds 2 to 4 of `small` (96.6, 96.8 and 96.4%). Larger workloads were not compared.

No way was found to convict or halt an honest charger, to crash a node, to make a relayed statement decode differently, or to
stall an honest log. That is the result of reading, not of a search. One suspicion was dropped: an extreme clock offset in a
charger's report cannot make its entries fail, because `entries.rs` round-trips random offsets.

Not fixed, all from reading, and now in `docs/promises.md`:

- A charger that acknowledges a payment or a transfer under a false sequence number misleads the wallet for 60 days, by at most that payment or
  its own escrow each time. Orders towards an accomplice can still be accumulated.
- False accusations can take a contact's one log replay.
- Behind a pending entry, a log can make every charger store 2 MB.
- About 100 colluding accounts can exhaust a write budget.
- Anyone can ask whether a driver number is blocked.
- Lengths just under 24 bits still take up to three times their estimate.

### Metering

Of the 42 failures in seeds 0 to 599,999 of `random_faults.rs`, 30 went with one rule: a value that equals the lifetime register
divided by 1,000 is ignored. It had passed for a count from zero. The other 12 all overbill. On the new seeds 600,000 to 899,999,
11 fail, one of them over the delivery bound. So the property is still not absolute. Most of those that were read combine a reset with
a wrong unit or offset, or with a pause: time in which the station reports no power still counts towards a plausible rise. Excluding
it was not tried.

### Changed fault tests

| Test | As strict? | Verdict |
| --- | --- | --- |
| `adversaries/convergence.rs`, seeds 7238 and 9969 | For honest logs and all other checks, yes. For a tampered log's entries that first become final in the last 4 days, no: they get 8 more days | Accepted. No protocol meets the old deadline, the whole old check must pass after the continuation, and two traces show that the new one can fail |
| Station tests that now advance the clock, or use a 3.6 MW connector | Yes, in the diffs read: the billed amounts follow the readings as before | Accepted. The old readings were physically impossible. An unknown station now gets 404 instead of 401, which reveals which IDs exist |
| The generator of `random_faults.rs` | It is new, but was narrowed after it failed, and its bound allows for hidden resets | The omitted cases are mostly undecidable, and are disclosed. It shows less than "no driver pays for more than was delivered" |
| `urgent_entries.rs`, replaced by `download_order.rs` | No: 5 tests became 1 | Accepted. They tested download heuristics, not faults. Four went with their heuristics; the rule that remains is tested |
| `statement_flights.rs` | Yes | Accepted. Skipped statements are no longer tested because a flight now ends at the first one. Round trips, expansion and canonical encoding remain |
| `credit.rs`, empty sessions | Yes | Accepted. The floor of half the budget is above the quarter that orders could leave |
| `accusations.rs`, 128 entries instead of 0 | Only with a control, which was added: an unaccused log gets the same 128 | Accepted |
| `privacy.rs` | No: it read 4 of the phone's cache files | It now reads every file |
| `rescue_allowance.rs` | Three tests went with the repayment orders | Accepted |
| The simulated flooder, which now sends its segments first | No. It floods harder, but no longer leaks a withheld flood for weeks, which is what failed `equal_ledgers` on `busy-liars` 2 | Accepted as a repair of the adversary, not as a fix of the product. A real charger can still leak so, and its own log then converges late. The failing run was not replayed for this review |

### The robustness run

`tests/robustness` passed all 34 tests on three new seeds: 8317 at `6d51f6e`, and 52904 with two rounds and 77123 at `a0d1deb`.

## Release 0.3.0

A model that wrote neither the product nor the earlier check reviewed the check, and added a third run, `test_lifecycle.py`.
A charger is reported stolen, and keeps running and being visited. Another is killed and replaced through `charger install`.
Both events fall between the other faults, and the office is killed during three attempts of each command. The successor then
installs a carried release: it has three faults before its trial, one after a sale during it, and an empty data directory after it.

| Source | Promise | Check |
| --- | --- | --- |
| Promises 1 to 7, the books | They hold across a key change, two retirements and an installation | All 15 earlier checks, with the successor's receipts and log |
| Ledger key | The thief reads no entry that follows its charger's switch | `thief_reads_no_later_sale` |
| Ledger key | Every remaining charger gets the key, also after a lost data directory or a restore of the office | `only_stopped_chargers_lack_key`, `ledgers_converge` |
| Installation | A repeated replacement gives one successor, and the credit follows once | `charger_is_replaced_once`, `books_balance`, `phone_balances_equal_books` |
| Releases | Receipts of a trial carry over. A lost build is installed again. A charger without release keys installs nothing | `receipts_are_durable`, `release_needs_keys` |
| Office | Contacts that run beside top-ups and duties lose no grant | `top_ups_credit_once` and `books_balance`, in all three runs |

Not checked by these runs:

- The stolen charger runs the product's code, which stops at a log's first key switch. A later entry under an old key would not show.
- Neither stopped charger is a validator, and no validator installs a release. The build is a script around the same executable.
- The office has no mirror, no bank import and no wallet polls.

One round has 5 drivers and a fifth of the chargers' faults, and takes about 100 CPU seconds. Two rounds have all of them.

The new test was wrong once. It expected the successor to install at once, but after the conviction an automatic plan had made
it a validator, so it rightly waited for its wave: seeds 1, 9111 and 9112 timed out. That run now turns automatic plans off.
Two earlier checks now exempt every stopped charger instead of the forked one, which changes nothing in the run that had them.

A mutant of the office that never changes the key fails `thief_reads_no_later_sale` 42 times, on seed 9130.

The runs found no wrong answer, and one unclear error: a command whose office was killed before it read the request printed only
"Broken pipe". That is fixed. After a disk fault, the office refuses `retire --stolen` until phones have brought its ledger back.

### The node's assertions

`103ea61` added assertions that a release build keeps. Reading found no way to fail one with a phone's bytes or a data directory.

| Assertion | Why it holds |
| --- | --- |
| `back_other_branch` | Its only caller passes `Voted` or `Ratified`, and a length above the old one |
| `attach_claim`, `release_claim` | Each caller has just read the detached claim of that side |
| `replace_branch` | The state is empty, or replayed from the new chain and the archived blocks before it |
| `restore_log` | The snapshot is read once, before the journal, and has each log once |
| `tally_batch` | A final length is the least of the ballot's, the accepted and the decoded one. A tally only extends them; repairs and branch switches run outside it |

Both swarms passed seeds 910000 to 910199 at `52ee887` and 910200 to 910599 at `03be85d`, with debug assertions.

### Runs of 0.3.0

| Code | Run | Rounds | Seeds | Result |
| --- | --- | --- | --- | --- |
| `52ee887` | The two earlier ones | 1 | 9101 | Passed |
| `52ee887` | Lifecycle | 1; 2 | 1, 9113-9116; 9117 | Passed |
| `544103f` | All three | 1 | 1 | Passed |
| `544103f` | Lifecycle | 1 | 9121-9126 | Passed, with 5,716 final payments in all |
| `05bbcd9` | Lifecycle; the first run | 2 | 9131, 9132; 9133 | Passed, with 17,301 final payments in all |
| `c547e65` | All three | 1 | 1, 9201, 9202 | Passed, 71 tests each |
| `c547e65` | All three | 2 | 9203 | **1 of 71 tests failed**: `finality_is_permanent`, in the lifecycle run |

### An export that shrank

On seed 9203, a flipped bit in a charger's archive destroyed one office record. A second later `charger export --ledger` wrote
5,604 entries, after 7,135 before the fault. It exited with 0, and printed that it had left out 1,577 final entries which wait for
a record. `charger status` reported 7,181 final entries and no recovering log. Finality was not reversed, and the rows were prefixes
of the last ledger. Three seconds later phones had brought the record back, and the export had 7,333 entries. It was the only
partial one of 4,913 exports on seeds 9201 to 9203.

An export is refused while a log is behind the guard, and the guard holds final lengths. Since a charger finalizes entries
without their citations, a log can reach its final length while fewer entries are applied than before the fault, and only applied
entries are exported. The check is unchanged, and the seed was not repeated. The fault is open at `c547e65`.

**Fixed afterwards.** An export now fails while any final entry is not applied, unless `--allow-incomplete` is given. Telling a lost
record from one that has not arrived yet would need applied lengths in the guard. The test
`ledger_export_is_refused_while_final_entries_cite_a_lost_record` fails without the fix. With it, all three runs passed one round on
seed 9204. The checker wrote this fix.

On the final code, `b0a6060`, all three runs passed two rounds on each of seeds 9301 and 9302.

## After the rules for bank files, restores and the books

A model that had not written the code added five checks to a seeded load with faults: each payment is credited once, each host's transfers equal its sales, a refund equals the unspent credit, the credit's value equals an independent computation, and backups hold no known plaintext. Its self-test detects 20 of 20 tamperings.

| Build | Runs | Contacts | Fault events | Result |
| --- | --- | --- | --- | --- |
| Before the last fixes | 15 | 65,590 | 1,551 | 13 clean. One found a wallet that showed a final transfer as stranded, which is fixed, and withheld payouts under a wrong office clock. In the last, the script itself had bought at a retired charger |
| After them | 4 | 17,059 | 374 | 3 clean. In one, the office's clock was up to three days wrong, and five payouts of correct chargers were withheld as misdated. That is a [known issue](../../README.md#hosts-payouts-and-audits) |

The checker was corrected five times after false alarms, and nobody else has read those corrections. The load has no power loss, stations, console, app or camt files, and never releases payments too early.

`sim` on `medium-faults` 73 shows what these changes cost the main job. Three alternating runs on 32 idle cores of an AMD EPYC, all of which pass `check`:

| | Time to finality, p50 / p99 | Download per contact | CPU time |
| --- | --- | --- | --- |
| Release 0.4.0 | 46.9 / 70.4 h | 97.4 kB | 1,752, 1,593 and 1,556 s |
| With them | 46.9 / 70.3 h | 98.0 kB | 1,715, 1,640 and 1,612 s |
