# Bugs: agreement and finality

## Claims and floods by faulty parties

### One charger could make a receipt look final

**Found by** a model that reproduced a documented limit.

**Symptom.** A tampered charger signed a receipt for an entry that it never wrote, and called it final. The phone showed that for good.

**Cause.** The phone took any charger's answer to a receipt query as it was.

**Fix.** The claim counts once the phone holds another charger's signed accept of that length, which usually comes in the same download, or once a second charger makes it.
The second way covers logs that current statements no longer list. A receipt that differs from the accepted entry is still shown as final until an honest charger disputes it, which convicts its issuer.

**Rejected, on paper.** Two claims alone would never finalize for a driver who uses one charger. Letting an honest "pending" undo a claim would reverse finality at every charger that lags.

**Tests.** `one_charger_cannot_make_a_receipt_look_final` and `receipt_is_final_once_a_second_charger_says_so_or_has_accepted_it`.

**Cost.** The status can come at the end of a contact instead of its middle, or one contact later.

**What cannot be fixed.** A charger that acknowledges a payment and withholds the entry looks like an honest one behind a closed road, whose payment the wallet must count.
Likewise a backdated entry looks like one that was written then and delivered late: chargers have no trusted clock, and phones sign no time.
Both are expected failures in `known_issues_tampering.rs`.

### 4,096 stripped entries stalled an honest log

**Who found it.** An independent test on real processes, by a model.

**How it showed.** Validators held a long backlog of one log without its authorizations, and never voted on that log again.

**Cause.** A charger holds at most 4,096 unchecked entries of a log, and then reports the log as closed. Phones uploaded nothing of a closed log, not even the authorizations with which the charger would have checked its entries.

**Fix.** A phone gives a closed log the authorizations that the charger requests, and no further entries.

**Cost.** None in the formats. A phone of release 0.3.0 still brings none; one newer phone is enough.

**Other bounds.** Out-of-order blocks, overtaken segments, pending statements, shortfalls and requested heads are all listed or requested again after an overflow. The runs of records in a summary [were not](gossip.md#records-stopped-arriving-after-4096-epochs).

**Tests.** `stripped_backlogs.rs` in the harness.

### Colluding accounts can use up a charger's write budget

**Status.** Open. `colluding_accounts_cannot_exhaust_the_write_budget` shows it with 600 accounts. The options below were examined on paper only.

**No admission rule at the charger can fix it.** A first session costs at least 128 units when it is written, and earns them back only by what is then delivered.
Before the payment, a colluder's first visit and an honest one are the same messages. A rule that always admits the honest driver therefore admits each colluder once,
and 65,536 units end after some 512 of them. The present rule, a limit on each account's deficit, is within a small factor of that.

| Option | Verdict |
| --- | --- |
| Keep a last reserve for drivers who have bought energy here | Refuses newcomers, and some 30 colluders with one small real session each use up 4,096 units |
| Bill an empty session what it costs the budget | Bills energy that was not delivered |
| Refill with time | A tampered charger chooses its dates, and could then flood every charger's storage |
| An office record that refills one log | Works, with a treasurer's decision. It is a new validity rule, so it needs the next ledger format and its activation |

Until then the office can replace the charger, which starts a new log, and block the accounts, which the ledger names.

### The office booked a forked branch whose credit it had reissued

**Found by** the model checker, and reproduced in the harness.

**Symptom.** A member's booked sales and reissued credit exceeded the escrow of an abandoned log by 9 kWh.

**Cause.** Only the new validators kept the other branch from becoming final. A blocking set, or the loss of their data, defeated that.

**Fix.** The office seals the log first, and [finalizes nothing beyond the seal](../decisions/agreement/successor-logs.md#the-offices-own-rule).

**Tests.** `terminal_seals.rs` in the harness, and `abandonments.rs` in the model checker.

## Limits without a safe fix

### Bugs of the core that have no safe fix

Each has its expected failure. "Impossible" is argued here; "not done" is a choice, and someone may do better.

| Bug | Verdict | Why |
| --- | --- | --- |
| A blocked set cannot be replaced | Impossible | The office cannot tell destroyed validators from cut-off ones. If new validators could take a log over without an old quorum, a cut-off quorum could finalize one branch of a tampered log while they finalize another |
| A validator that has lost its data cannot vote for a prefix of its lost echo | Not done | The guard has the hash of the echo, and the entries that would link a prefix to it exist nowhere. A vote for an unlinked prefix may be a double vote. Guarding a hash per pending entry of every log would multiply the guard's size. It takes a liar and a lost disk, in a set that tolerates one fault |
| Credit at that log is never replaced | Follows from the last row | Without that vote no quorum bounds what can become final, and a replacement could exceed the cap |
| A restored disk image is convicted | Impossible in software | To the charger it looks like a long power cut. Refusing sales after each start until phones vouch for the log would stop every charger behind a closed road. It needs a hardware counter |
| Every copy of a cited record is lost | Impossible in general | The entries cannot be validated without it. A larger guard only moves the limit. Replace the charger |
| A double vote whose claims are over 255 KiB apart | Not done | The proof must hold the entries between the claims, and a proof must fit into a window. A shorter one needs another hash structure, which is a new ledger format |
| A split set conflicts with a stricter one under the fast path | Beyond the promise | It takes more liars than the set tolerates |
| Two near valleys invent trips | Not done | The office has no evidence of trips but the chargers' own entries |
| Forged interest causes statements | Not done | Interest is unsigned, and spreads through parties that cannot know every owner's set. It costs bytes, and no money |
| Snapshots are not encrypted | Not done | Release 0.3.0, to which a trial falls back, could not read them. The key is on the same machine |
