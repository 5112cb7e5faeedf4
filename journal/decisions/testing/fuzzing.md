# Fuzzing

**Decision.** Decoders are fuzzed with raw bytes, and whole contacts by an adversary that holds real keys.

Raw bytes stop at the first signature check, but a tampered charger can sign anything. So besides four targets for the decoders
there are two that hold real keys: those of every driver, and of two of four chargers, which block every slice of the victim. They
drive a real `ChargerContact` or `PhoneContact` through an established link. The bodies are in `crates/testing/harness/src/fuzzing`, and the
ordinary tests run them on seeded random input.

```sh
cargo fuzz run -s none -O -a --features libfuzzer TARGET -- -max_total_time=600 -len_control=0 -max_len=2048 -timeout=10 -rss_limit_mb=1024 -malloc_limit_mb=64
```

`-a` turns on overflow checks and debug assertions. Each run took 10 minutes on one core of a shared 32-core AMD EPYC, and later runs
continued from the corpus of earlier ones.

| Target | Input, and what must hold besides no panic | Runs | Executions |
| --- | --- | --- | --- |
| `entry` | Entries applied to one log; they survive re-encoding, and a rejected one changes nothing | 2 | 18 million |
| `segments` | Segment lists; none verifies, and unverified ones survive merging and re-encoding | 1 | 3.0 million |
| `statement` | Statements, without the signature check | 1 | 41 million |
| `message` | Messages, summaries, proofs, records, top-ups, the genesis file, storage frames, link bytes | 2 | 142 million |
| `charger_contact` | Up to 12 contacts with restarts and disk rollbacks; no honest charger is convicted or halts, no finality is reversed | 5 | 174,000 |
| `phone_contact` | Up to 8 contacts with restarts; no payment authorizes more than was requested, no honest charger is shunned | 3 | 121,000 |

No run found a crash or a broken promise. No input took a second, and no process exceeded 61 MB. The bugs in [`safeguard-removal.md`](../../runs/safeguard-removal.md)
came from reading and from directed tests: most of them need a second honest party or a failing write, which these targets lack.

After entries were bit-packed, statements coded against each other and records sent in runs, four targets ran again at commit `630dad5`,
each for 10 minutes from an empty corpus: `entry` (8.8 million executions), `message` (62 million), `charger_contact` (50,000) and
`phone_contact` (54,000). None found anything, no input took a second, and no process exceeded 72 MB. `segments` and `statement` were
not part of that repetition.

## The parsers of 0.5.0

`message` and the contact targets already decoded certificates, checkpoints, transfer lists, digests, voucher requests and meter values.
But `entry` applied only formats 2 and 3, and nothing reached a snapshot's contents, a file or a station's message.

| Option | Result |
| --- | --- |
| Raw bytes, with a corpus in the repository | Not built. A corpus goes stale with each format, and raw bytes stop at a snapshot's Merkle root and at a close's signature |
| Edit a valid input that the target builds, and sign the result | Chosen. Sections of a snapshot have a stream cipher, so inverting bits edits the plaintext |
| `fuzz/` as a workspace of its own | It had no lock file, and no lint or test compiled it |
| As a member, with the executables behind a feature | Chosen. Every `cargo clippy --workspace` checks the bodies, and CI's checks the executables too |

Each target ran for one minute with coverage guidance, on a machine with a load of three times its cores. The nine new ones then ran on 20,000 seeds
without it. Instrumented builds were too slow for the large targets, so the seeds did most of the work.

| Target | What must hold besides no panic | Guided executions | Found |
| --- | --- | --- | --- |
| `valley_snapshot` | A new charger sells and restarts after a certified snapshot with inverted bits | 265 | |
| `audit_file` | A signed share with the wrong energy gets a remark | 2,004 | [A panic](../../bugs/books.md#a-hosts-file-with-a-wrong-share-index-made-the-audit-panic) |
| `station_messages` | Readings, signed values and error codes bill no more than the payment | 3,066 | |
| `websocket_frames` | Messages do not depend on the split into reads | 818,290 | |
| `voucher_text` | Only the issued code gives credit | 10,121 | |
| `wallet_backup` | A refused backup keeps the phone's key | 3,109 | |
| `bank_file` | A file gives the same transactions twice | 1,682 | |
| `road_file` | A season's closure ends after the given time | 34,995 | |
| `message_file` | An accepted file can be formatted | 5,017 | [A panic](../../bugs/console.md#an-incomplete-escape-in-a-language-file-caused-a-panic) |
| `entry`, now with format 4 | As above | 207,916 | |

The first `valley_snapshot` passed its edits to a charger that ignored them: without the validators' statements, three signatures were no quorum.
The target's control, that the unedited snapshot is installed, showed this.

## What went wrong

- **Independent choices rarely reach the deep code.** After almost 20 minutes, replaying the 4,043 inputs of `charger_contact` gave 6
  branch switches, no double vote proof and no advance. With one action that makes both liars back a branch and sends it, and with
  repayment orders that match the payment, the 6,477 inputs gave 167, 50 and 292. Three of its five runs came after that.
- **A wrong bound.** A seeded run reported that the wallet had skipped two steps. They belonged to a payment that did not fit into the
  window: the wallet had counted it as revealed, as it must after a cut link, and the bound had not. See the review below.

## Review of the changed bound

The first bound was wrong. The wallet saves a payment before it sends it and cannot know whether it left, and the driver did ask for
that energy. Restoring that bound fails seed 164 of `phone_keeps_its_promises_to_tampered_chargers` on correct code.

Its replacement was looser than necessary: one undelivered payment added up to 4,000 steps of slack, of a channel's 4,096, to every
channel at every charger for the rest of the run. The bound now tracks the authorized position per charger and channel. An undelivered
payment raises it only on the two channels that it could have used, and never from a position that was not authorized. Without such a
payment it equals the first bound. The 400 seeded inputs pass, and a wallet that ignores the offered channel's number fails seed 4 (as
it does with the loose bound). The coverage-guided runs in the table predate this bound.

## Limits

The contact targets manage only 50 to 75 executions a second. They use four logs of at most about 270 entries and messages of a few
kilobytes, so they say nothing about time or memory at 1,800 logs or with full 2 MB windows. A node's own snapshot and journal are
read behind a checksum and are not fuzzed; the tests flip bits in them. Nor are the auditor's ledger file and the JSON of the member API. The office's contact is not fuzzed either, but shares
all gossip code with the charger's.
