# A log's entries, accounts and votes

**Decision.** [Valley states](valley-states.md) has since built on this. `Log` has three parts. `LogEntries` has bytes and hashes, `LogVotes` the ballot, and `LogAccounts` all that decryption yields. A valley that is not applied will have the first two without the third.

**Problem.** `Log` had ten fields that ten files used directly. `held` had to follow the chain, and the lookahead the checked state, by convention. The replica and the store imported each other through the key guard and the identity.

| Option | Verdict |
| --- | --- |
| Store the logs by valley, in an enum of states | Not yet. A log can exist before its enrolment names a valley, and a contested one can change it, so each access would need a table of locations: one more dependent load in `collect_hashes`. Until a second state exists, the enum would have one variant |
| Three parts, with every balance behind `Log::get_accounts` | Chosen. Making that accessor optional lists each reader that needs an answer for an unapplied valley: 11 files outside the replica, and the callers of `Replica::get_checked_state` |
| Let `get_final_length` return `None` for an unknown log | Rejected. It counts the entries that the node holds and knows to be final, so 0 is right, and stays right for a certified valley. The certified length is another figure |

The hazard for a followed valley is an empty `LogState` beside a long `Lookahead`, which is how a log that lacks a record looks today. It reads as "no account and no debt". So such a valley must have no `LogState` at all.

The key guard now belongs to the keyring, and the identity to neither part. The office's monitor is still inside the node: it reads the committees at each commit.
