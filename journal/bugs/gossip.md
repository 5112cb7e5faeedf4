# Bugs: gossip

## Authorizations that were dropped

### A delivered sale lost its authorization

**Who found it.** An independent test of the core, by a model.

**How it showed.** A driver bought at a charger that was then destroyed, and on the same day visited four chargers of a valley without validators of that log. After 30 days every charger held the entry,
and none had finalized it. It also happened with the default sets, on 90 chargers.

**Cause.** Such chargers request no authorizations for 72 h, so the phone stripped its own entry, and kept the only copy.

**Fix.** A phone sends the authorizations around a pending receipt unasked, also for entries that the charger already holds without them. Once the log is overdue, the existing rule carries them to the validators.
It stops when the log has grown by 128 entries, which shows that its charger was there to give them to others.

**Limits.** Authorizations for entries that a charger already held are not journaled, so a restart within those 72 h loses that copy. The 72 h themselves restart with the charger.

**Cost.** Outside the validators' valleys, up to 256 entries with authorizations, about 7 kB (computed), per log with a pending receipt and contact. Not measured at full size.

**Test.** `sale_of_a_destroyed_charger_becomes_final_through_a_valley_without_its_validators`.

### A payer kept the last authorizations from a charger that held the entries

**Who found it.** A review of the code, by a model.

**How it showed.** The seller was destroyed, and the payer's relay cache was lost. A charger of another valley held the entries without authorizations, and the sale never became final.

**Cause.** The phone restored a receipt's entries only for a peer that lacked them or requested their authorizations.

**Fix.** It also restores them wherever the upload gives authorizations unasked.

**Cost.** While the cache lacks earlier authorizations of that log, each such contact reads the receipt's entries again.

**Tests.** `payer_without_a_relay_cache_gives_authorizations_to_a_charger_that_holds_the_stripped_entries`.

### A restart dropped delivered authorizations

**Found by** an independent test of the core, by a model.

**Symptom.** A charger held an entry without its authorization, got that from the payer's phone, and restarted. The origin was destroyed, and the sale never became final.

**Cause.** Authorizations for entries that were already held were not journaled.

**Fix.** They are, whether or not their segment also extends the log. Release 0.3.0 skips those frames' segments.

**Test.** `long_backlog_of_a_destroyed_charger_survives_the_restart_of_its_only_holder` in `regional.rs`.

**Cost.** Such an entry is written twice.

### A long backlog of a destroyed charger never became final

**Found by** an independent test of the core, by a model.

**Symptom.** The last driver delivered 141 pending sales to a valley without their validators. None became final.

**Cause.** The [earlier fix](#a-delivered-sale-lost-its-authorization) sent only the last 128 authorizations, and validators check entries in order.

**Fix.** A phone sends all that it holds, from the length that the charger knows as accepted up to its receipt.

**Test.** `long_backlog_of_a_destroyed_charger_survives_the_restart_of_its_only_holder` in `regional.rs`.

**Cost.** About 29 bytes per pending entry and contact, only for a log that has nearly stopped growing.

### Restarts kept authorizations from the validators

**Found by** an independent test of the core, by a model.

**Symptom.** A sale never became final if the only charger between its valley and its validators restarted every second day.

**Cause.** Authorizations cross such a charger once an entry has waited for three days. The ages were in memory, and each start set them to 0.

**Fix.** `overdue-checkpoint` holds the pending lengths of the last four daily checks. Storing the arrival times of gossip was rejected: they are ten times as large, and the order of downloads assumes that they have no gap.

**Test.** `log_falls_overdue_at_a_relay_that_restarts_every_second_day` in `regional.rs`. A first version restarted the relay between any two visits, and still failed: a relay keeps statements only in memory, so none crossed it.

**Cost.** One write a day, of at most 40 kB for 1,800 chargers.

### A backlog's authorizations never crossed a quiet charger

**Who found it.** A review of the upload to quiet chargers, by a model.

**How it showed.** A low-traffic charger was the only route from a log to its validators. Of 6,000 entries, 1,728 became final, and no more, although each upload had room left.

**Cause.** An upload that exceeds the window gives such a charger its entries without authorizations. Once it held them all, the authorizations alone still exceeded the window, so the phone sent nothing.

**Fix.** Authorizations get half of what such an upload leaves.

**Cost.** The download of that contact has fewer spare bytes, until the charger has the authorizations that it requests.

**Test.** `backlog_crosses_a_low_traffic_charger_that_is_the_only_route_to_its_validators`.

## Entries and records that were never selected

### Old records and idle logs never reached a charger

**Who found it.** An independent test of storage and recovery, by a model, on five chargers.

**How it showed.** After a closed road a sale was final nowhere. An emptied charger never sold again, a validator with one damaged record
never voted on a log again, and a successor finalized nothing. The windows were empty, and no status showed a lag.

**Cause.** A charger offers an update for 96 hours, and phones called evicted records known. They requested older data only for a visited charger
that reported a lag, and the lag counts accepted entries, so it is 0 just when finality is blocked. Nothing told a first-time visitor what to bring.

**Fix.** `docs/reference/gossip.md` has the rules, under "Old data".

- A phone requests what any visited charger lacked, evicted or not, and logs of which it has nothing. A charger continues a phone's tip of an idle log.
- A phone reports its last charger's *shortfall* to the next one, which asks its own visitors to fetch it.
- Random samples cover visitors that no report reaches.
- Eviction ran just before the upload and took the oldest blocks, which had been fetched for that very charger. The upload now still has them.
- Records were evicted in order of arrival, so old ones, or a first visit to the office, displaced the newest. The newer half now stays.
- `charger status` lists what is lacking. Test runs scale the phones' caches.

| Option | Verdict, on paper |
| --- | --- |
| Set the lag for any gap | Lost numbers are permanent gaps, so every charger would lag |
| Only samples | A year's records are some 60 times a sample. Kept as the fallback |
| A signed request that every party relays | It names the phone's last stop to the next, and twenty overloaded chargers would keep all phones fetching |
| An unnamed report, one hop, filtered by the holder | Chosen. Nobody can withdraw it, so it expires after 40 days |

**Tests.** `old_data.rs` in the harness, with a seeded test of random holes and visitors. Its grants are derived from the cache's limit.

**Cost.** Two new messages and a summary extension, which earlier releases skip. No stored format changes. One run each, seed 11, both with scaled caches,
together with the changes of ["A charger held entries that it never finalized"](gossip.md#a-charger-held-entries-that-it-never-finalized) and ["A phone had the receipt, but could not deliver its entry"](gossip.md#a-phone-had-the-receipt-but-could-not-deliver-its-entry):

| Workload | Finality before, p50 / p99 | After | Bytes per contact before, up / down | After |
| --- | --- | --- | --- | --- |
| `medium` | 44.0 / 65.3 h | 44.0 / 65.2 h | 7,777 / 77,591 | 7,820 / 78,098 |
| `medium --days 4 --drain-days 7 --window-bytes 41666` | 124 h / never | 139 h / never | 7,617 / 32,089 | 8,065 / 31,707 |

**What failed.** The second row was meant to repeat the 250 kB run of `full`, in which 11 chargers end behind. It does not: summaries, statements and a charger's own
traffic do not shrink with the roster, so 95% of the windows are used, and the ledgers differ at the end with either build. By reading, a phone in that run
never took an idle log unless all that it lacked fitted into one download. That is fixed, but the run has not been repeated.

### A charger held entries that it never finalized

**Who found it.** The run of `full-roaming` 21, and an independent test of storage and recovery, by a model.

**How it showed.** C0038 held 525,000 entries that never became final. On five chargers, a phone that had missed an enrolment never carried that charger's log.

**Cause.** A charger stops decoding a log at a switch to an unknown plan. Phones uploaded plans only from their record cache, or from 500 kB of urgent records
that allowances and revocations share, and that run signs allowances. Their directory had every plan, and was never uploaded. In the other direction,
a charger offered a public record for only 96 hours, and a phone never requested one for itself.

**Fix.** A phone uploads the public records of its directory. A charger's summary has a digest of its own. A phone whose digest differs lists what it has applied,
and gets the rest. A phone also applies a public record that its cache holds and its directory has lost.

**Tests.** `first_visitor_brings_a_plan_that_later_urgent_records_have_displaced` shows the symptom without the fix: 6 entries held, none final.
`phone_learns_an_old_enrolment_at_its_first_contact` covers the other direction. The full-size run has not been repeated, so that this was C0038's only cause is an inference.

**Cost.** 11 bytes per summary once there is a public record, and about 2 bytes per public record when the digests differ.

### A phone had the receipt, but could not deliver its entry

**Who found it.** The test of a destroyed host ([`cut-receipts.md`](../decisions/testing/cut-receipts.md)), and an independent check of recorded histories, by a model.

**How it showed.** A destroyed charger's sale was lost although the payer's phone had the receipt. `check` had been changed to excuse it.

**Cause.** The entry went only into the relay cache, which is saved after the contact, may be deleted, and evicts. The receipt came only with the entries that
no phone had taken, and those phones could be lost. A reissued receipt came with none.

**Fix.** A receipt, new or reissued, follows every entry beyond what a blocking set has echoed or accepted, which an honest charger holds. The phone syncs those to
`receipted-entries` before it stores the receipt, puts them back into the cache for a charger that lacks them, and deletes them once the receipt is final.
`check` no longer excuses a gap. This replaces the decision in [`cut-receipts.md`](../decisions/testing/cut-receipts.md).

**Limit.** If the entries exceed half of the window, about 35,000 by default, the receipt comes only with the untaken ones, as before.
Receipts that an account report reissues to a restored wallet come without entries.

**Tests.** `receipted_entries.rs` in the harness.

**Cost.** One more sync on the phone before a receipt, a new file, and one message that earlier releases skip. The phone may hold some of those entries already.
["Old records and idle logs never reached a charger"](gossip.md#old-records-and-idle-logs-never-reached-a-charger) has the bytes: under 1% on `medium`. It is probably most of the 12% that a window of 42 kB loses, which was not measured by itself.

### Records stopped arriving after 4,096 epochs

**Who found it.** A test of the documented limits, by a model.

**How it showed.** Of 6,000 records in as many epochs, a charger with windows of 250 kB got 5,229, and never another one. Nothing reported an error.

**Cause.** A summary listed only the first 4,096 runs of records. Phones sent all later ones again at each contact, oldest first, until those duplicates filled the window.

**Fix.** A summary with too many runs fills gaps instead of omitting runs. It keeps the newest 2,047 gaps, and a range of the others that changes with each contact. So epochs have no limit. An error at the office was rejected: it would end top-ups and blocks for good.

**Cost.** Beyond 4,096 epochs, a lost old record takes more contacts to return, and a shortfall may not name it. The format is unchanged.

**The roster.** An enrolment without a free index already failed before it signed anything. The error now names the limit.

**Tests.** `limits.rs` in the harness.

### The rules for old data did not help at 250 kB

**Found by** the full-size run `full --seed 11 --days 4 --drain-days 7 --window-bytes 250000`, repeated at a2c272e2 by a model. It took 8.4 CPU hours.

**Symptom.** 13 chargers end behind, where 11 did before those rules, and most of the 11 have applied a little less. docs/performance.md has the figures. Every other check that was exercised passes.

**Cause.** Not traced at full size. Of the last five uploads at each of the 13, about two thirds were full, so most of it is a lack of bytes: statements and summaries share the window with a ledger of 3.0 MB. But some uploads had under 50 kB while the charger lacked entries, so those phones brought nothing that it needed.

**Traced at small scale**, by a model: 150 chargers, of which 14 had 16 to 78 windows of 24 kB, for a ledger of about 250 kB. With 7 days of drain, ten ended behind. On another seed with 20 days, only the one with 16 windows did, and all of its uploads were full.

| Where the bytes go | Effect |
| --- | --- |
| Statements take a third of each short upload. In a drain they only repeat their claims | An entry costs 10 B instead of 6.5 |
| Each piece of a log ends in a signed head | Up to 18 B per entry while the pieces are short |
| A validator is never low-traffic, so it takes authorizations until it hears that the entries are accepted | About 26 B per entry. Two of the ten were in this state |
| The visitor is behind itself | Uploads with room left |

Each of these delays the charger. None was seen to stop it. [A stall of authorizations](#a-backlogs-authorizations-never-crossed-a-quiet-charger) that the trace led to is fixed.

**Tried.** Counting the blocks beyond a gap when the phone decides whether an upload is short changed one charger's result, for the worse. A phone cannot tell that a statement repeats the charger's, because a summary has only its counter.

**Fix.** None. `quiet_charger_catches_up_with_short_windows_that_add_up_to_twice_the_ledger` is expected to fail.

## Receipts that did not reach their phone

### A restored phone got no receipts beyond 65,536 entries

**Found by** a model that reproduced a documented limit.

**Symptom.** Older receipts never came back.

**Cause.** A query reads that many entries backwards from the tip, and then told the wallet that it had all receipts.

**Fix.** The charger keeps the state of the search, for up to 256 wallets, and each query continues it. It sends receipts as it finds them, and advances the wallet's
position only once the search is complete. A lost report or a restart therefore only repeats work.

**Test.** `restored_phone_gets_a_receipt_from_before_the_last_65536_entries`.

**Cost.** One visit per 65,536 entries, without a restart of the charger in between. A query reads no more than before.

### A restored phone that visited one charger got no receipts back

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** 0 of 80 receipts returned in six visits.

**Cause.** The wallet accepted none while it watched 64 of that charger, and only another charger's word ends the watch.

**Fix.** That limit counts only receipts that are not final. Those that are final on their issuer's word alone are
limited to 4,096.

**Cost.** A tampered charger can make a wallet store 4,096 false receipts instead of 64, at 64 per contact.

**Tests.** `one_charger_returns_all_receipts_to_a_restored_or_replaced_phone`.

### A sole validator's final receipts stayed pending

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** Once the office had issued a second key, or with an office of release 0.3.0, a pilot's receipts were never shown as final.

**Cause.** The wallet awaited the word of a second charger, which did not run.

**Fix.** The only validator in the newest plan of the log's valley needs no second.

**Cost.** A phone that lacks a later plan still takes that charger's word.

**Tests.** `receipt_is_final_on_the_word_of_its_sole_validator`.

## Ledger keys and formats that a party lacked

### An activation stopped finality where phones of 0.2.0 were the carriers

**Found by** an independent test of upgrades, by a model.

**Symptom.** After an unforced `activate-format`, sales stayed pending.

**Cause.** From then on chargers sign statements of version 3, which no phone of wire version 2 can carry. The command looked only at chargers.

**Fix.** The office stores the wire versions of its last nine contacts, and refuses while most are older. Signing version 2 for longer was rejected: the next step of the upgrade adds an echo rule, under which only version 3 counts. Chargers cannot report their phones either, because a report has no such field before format 3.

**Test.** `test_activation_waits_while_most_phones_would_carry_no_votes`.

**Cost.** A small write per contact at the office, while versions are mixed. The office sees only the phones that contact it, so one valley can still have only old phones.

### A charger left on 0.2.0 missed records under a later key

**Found by** a review of the ledger key, by a model.

**Symptom.** After its upgrade and two key changes, its account reports lacked top-ups for other chargers.

**Cause.** Release 0.2.0 stores records that it cannot read. They were indexed only when the first key arrived.

**Fix.** Each key that a page brings indexes the held records under that key, from the record of its change on.

**Test.** `upgraded_charger_indexes_a_stored_record_under_a_later_key`.

**Cost.** At each key change a charger reads the records that have arrived since that change.

### A retired charger missed a ledger key

**Who found it.** The lifecycle swarm, on seed 91200.

**How it showed.** A charger was retired after a key change, before the key had reached it. It stopped following the ledger, although no change excluded it.

**Cause.** Of the retired chargers, only validators counted as recipients of a key.

**Fix.** A retired charger that is not convicted gets each key that does not exclude it.

**Cost.** Summaries list it as a recipient until the next change. Release 0.3.0 relays no key for it.

**Test.** `retired_charger_gets_each_key_that_does_not_exclude_it`.
