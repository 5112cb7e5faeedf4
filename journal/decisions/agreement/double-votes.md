# Proving a double vote

**Decision.** Two claims whose path fits into a message make a proof. Any others make an accusation without the path, which each charger checks against its replica or against
a branch that it fetches by hash. An accept that implies an echo is evidence of that echo. An implied vote is valid only if its statement and its path together are no larger than a
statement may be. A claim keeps its witness when later digests omit it.

**Problem.** A review by a model broke promise 3 in three ways. Each is a test in `double_votes.rs`.

| Attack | Effect | Since |
| --- | --- | --- |
| Let the echo lead an implied vote by more than 32 KiB of entries | The vote counted, and no charger could build a proof | Implied votes |
| Pad both statements to 112 KiB | The proof exceeded a message. One charger convicted the validator, and no other ever heard of it | Implied votes widened it; by the sizes, 0.2.0 could reach 260 KiB |
| Go on backing other logs of the batch | A witness was the last verified statement of 32 logs. The statement with the second claim replaced it before that branch had been fetched | 0.2.0, by its code |

The third needs no cunning: any validator that keeps voting does it. The earlier tests had one log.

## Options for an echo that leads its vote

| Option | Verdict |
| --- | --- |
| At most 64 entries, whose path always fits | A busy log gains more than that between an echo and its vote, so most sections would lose the saving |
| The receiver measures each path, and ignores long ones | Reads blocks for every digest, and the signer must predict the result |
| **Size of the statement + 257 B per entry of the lead ≤ 112 KiB, checked when decoding** | Needs no entries. An implied vote is never larger evidence than an explicit one can be |

A signer implies votes up to a lead of 384 entries, and beyond that pays 16 B per section. A statement above 15 kB implies only votes that equal their echoes.

## Claims that lie far apart

Two claims more than about 250 kB apart had no proof, or 30 kB with padded statements. A hash chain has no shortcut, and the origin's signed heads are none, because it could frame an
honest validator with them. Only the last option was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| A Merkle tree or skip pointers in the log | The origin of a forked log is Byzantine, and would never select the format that requires them |
| A Merkle root or checkpoints under each claim | The validator would sign the old version instead, until receivers stop counting that. Every node would keep a frontier per log, and serve inner hashes from its archive |
| Limit how far an echo may lead its accept | Honest validators of 0.4.0 sign such echoes, and a log that catches up would need more round trips |
| A blocking set certifies the hash in the middle | One fault too many would convict an honest validator |
| One proof in many messages | Phones would need an inventory and a store for pieces, and each would carry up to 16 MB although most chargers hold the entries |
| **An accusation of the two claims; the receiver finds the path** | It reuses the requests for branches, so it resumes across contacts. Honest traffic has no new byte. Only a charger can check it |

`path_of_a_double_vote_spreads_over_many_short_contacts_and_restarts` moves a path of 2.3 MB through windows of 500 kB. A false accusation costs a lookup if the receiver holds the
longer claim, and otherwise one of four searches, which ends after 14 days without a block.

## An accept that hid the first echo

A validator escaped if it accepted its first claim and then echoed another branch, because the accept ended the echo's witness. Keeping that witness until finality would pin a second
statement for every honest validator. But the voting rules already count an accept under a digest as an echo unless the log is stopped, and its witness is kept anyway. So that accept
became an attestation. Two more escapes follow from reading the code: a later accept with the stop flag or as a single, and an accept whose digest is garbage. An echo's witness now ends
only once a *verified* accept implies it. `second_echo_convicts_however_the_validator_has_accepted_the_first` runs 32 sequences.

## What an independent review by a model changed

| Finding | Change |
| --- | --- |
| Any stolen key can sign a true accusation of itself with a path of 65,536 entries, or 17 MB without authorizations. Every charger kept each such path in memory for 30 days | The kept paths have 2,048 blocks together, and the longest goes first. Dropping the oldest would let one such key flush all others |
| Before the activation, a charger that had passed its trial wrote such evidence into a journal of version 3, which its package cannot decode | It takes none until it writes format 4. A phone offers it again |
| The swarms convict only with the pairs that some node has kept, and an attacker keeps all | `honest_claims.rs` tries every pair of one validator's claims, while all others lie and its data is lost or rolled back. It found no conflict. Without the rule that lists a log with a detached echo singly, 10 of its 300 seeds fail |

## What remains

`known_issues_double_votes.rs` has an expected failure for each item.

- A second claim that leaves the final prefix is never fetched, and neither is one beyond 65,536 foreign entries. No charger counts such a claim.
- A non-core member has no witnesses for its digests, which could each pin a statement.
- Four false searches with more blocks displace a true one. That needs a tampered phone between each two contacts that bring its blocks, and a charger whose replica lacks the longer claim.
