# Sharing between simulated nodes

**Decision.** Nodes of one process share equal values through `SharedCache`, and each keeps only a selector: a pointer per chain, two masks per 64 records, a byte per account. A node compares a shared value with its own before it adopts it, so it learns nothing. Valid signatures and the decoding of flights are memoized. Real devices run the same code without a cache. This halves the memory, and the whole of `full` fits into 32 GB. **It does not halve the CPU time: that target is missed.**

**Problem.** Eleven days of `full` took 74 GB. The targets were 32 GB for all of `full`, and half of release 0.2.0's CPU time on `medium`. The echo rule and sets of 69 had meanwhile raised that time from 982 to 1,301 s.

**Method.** `medium` seed 1 on an otherwise idle 8-core AMD EPYC virtual machine, planner included, one run each, with frame pointers. Differences under 5% mean little. Heaps are from jemalloc's sampling profiler. Within each table, `plug_ins.csv` (without `receipt_ms`), `finality.csv`, `replicas.csv` and `ledger.csv` are identical.

## Memory

| Structure | `medium`, end, MB | `full`, when 32 GB ran out, MB | Representation now |
| --- | --- | --- | --- |
| Phones' chains | 610 | 7,460 | Copy-on-write, deduplicated |
| Committee members | 513 | 9,400 | 16-bit tables |
| Accounts | 458 | 3,450 | Shared variants |
| Phones' records | 204 | 1,010 | Masks over a shared table |
| Phones' visits | 101 | 1,640 | 16-bit lengths; encoded record sets |
| Chargers' tables of logs | 48 | 2,020 | Unchanged |
| All | 2,851 | 30,050 | |

Each row below includes those above it. All use jemalloc; the last two also sample the heap, which takes about 1% of the time.

| Change | CPU, s | Peak, MiB |
| --- | --- | --- |
| Before | 1,301 | 3,091 |
| Chains and records | 1,395 | 2,629 |
| Accounts, visits and a prototype of the members' tables | 1,365 | 1,890 |

- **Chains.** An edit copies only the last segments, and looks the result up before building it, because copying a chain costs one atomic operation per block. The pool is direct-mapped, so it needs no purge. On `full`, 72 million chains were 4.3 million distinct ones after about four days and 13.8 million after about six. On `medium`, 1.2 of 2.0 million stay distinct: 610 MB became 341, and receiving segments rose from 5.1% to 7.4% of the profile. Memory on `full` is thus bought with time on `medium`.
- **Records.** Deduplicating whole arrays was rejected on paper: phones differ in which records they hold with a signature. The shared table also computes each digest once. Receiving records fell from 3.4% to 1.1%.
- **Accounts.** Differences from one base were most of a copy, because a node's verified link depends on the authorizations that it has seen. Variants remove those differences: 358 MB on `medium`. Rebasing every 16 entries instead of 32 was a wrong guess: it took 3.3% of the time, and changed accounts still took 1.3 GB on `full`. A changed account is now one more variant of the present base.
- **Foreign transfers** take 16 bytes instead of 24, and equal lists are shared.
- **The allocator.** After about six days of `full`, with the last build above, 23.0 GB were live and 32 GB resident, under jemalloc with huge pages. Nothing here reduces that overhead.

## CPU time

From a later commit, with the product's allocator:

| Change | CPU, s | Peak, MiB |
| --- | --- | --- |
| Release 0.2.0, without frame pointers | 982 | 3,157 |
| Before | 1,315 | 2,076 |
| The three changes below | 1,159 | 2,042 |

Their separate gains are shares of the profile:

- **Notices,** 3.5%. Every contact scanned all foreign transfers several times. They now have their own list, with a Bloom filter of their drivers.
- **Lookups,** about 2.5%: a phone prefetches its tips, and finds a signer by its index in the summary.
- **X25519 from ring,** 1.4%. We expected the handshake to take half the time; it takes four fifths, because key generation is slower. [AWS-LC](#a-second-attempt) has since replaced it, except on phones.

Not measured apart: statements are cached by 8 bytes of their signature.

**Why half is out of reach of sharing.** The target is 491 s. Of the 1,159 s:

| Work | Share | Why it remains |
| --- | --- | --- |
| Coding and decoding statements | 15% | Each flight is coded against itself, so no two are equal |
| Applying entries | 10% | Each charger runs the transition function |
| Signing and verifying | 7% | Most signatures are new and verified once |
| Hash chains of channels | 6% | 4,096 sequential hashes per channel |
| X25519 | 6% | New keys per contact |

The last three rows alone are about 230 s. The rest is flat: no other source line has 1.3%. Skipping the handshake, or passing objects instead of bytes, would gain more, but the simulator would no longer run the production path.

**Not tried:** memoizing the verification of signatures made in the same process (4%), hashing the genesis file's chains in vector lanes (2%), and sharing whole log states. One codegen unit took the release build to 7 minutes on a loaded machine; its gain was not measured.

## Result

On `medium` 2, commit 8385dc3 takes 1,121 s and 1,805 MiB, and release 0.2.0 takes 1,098 s and 3,211 MiB. Eleven days of `full` take 3.2 core-hours and 20 GiB at fec649e.
24 days of `full-faults` take 9.9 core-hours and 40 GiB at 1740cc8. The whole of `full` was at 30 GiB and unfinished after 6 core-hours, at 8aed774.

## A second attempt

The staged prefetches, batches and vector lanes since 8385dc3 had been estimated at 0.6 of release 0.2.0. **Measured, they were 0.92:** 1,465 against 1,592 s on `medium` 1, at 8b45975. The machines were slower than before, and
two runs of release 0.2.0 differed by 12%, so the gains below are shares of the profile.

| Change | Gain | Kept |
| --- | --- | --- |
| Memoize valid signatures when they are made | Single verifications took 4.2%, of which 0.3% remain | Yes |
| X25519 from AWS-LC, which the charger links already | 5.5% became about 3% | Yes |
| Memoize how variants of accounts map to the next base | `insert_variant` fell from 3.0% to 2.0% | Yes |
| Clip the needed records before building a set of them | That set took 1.4% | Yes |
| Keep a thread in one valley while that has a ready event | None: 511 against 483 s on six days, side by side, with the same profile | No |
| One codegen unit for the six hot crates | None: 285 against 282 s on four days, side by side | No |
| Twice the initial buffer for a decoded statement | Under 0.5% | No |

The four kept changes together raise the share of the unchanged `rewind_link` from 2.07% to 2.28%, so they save about 9%. Every file of the record is the same before and after, but for `receipt_ms`, on `medium` 1 and on
six days of `medium-faults` 1.

What remains is as flat as before. Coding, decoding and looking up statements take about 15%, applying entries 12%, and the allocator 7%. Half would need every row of the table of remaining work, which means passing
objects instead of bytes, and running each entry's transition once per process instead of once per charger.

**Why `full-faults` needs so much more than `full`.** From a sampled heap of six days of `medium-faults` 1. Each row grows with the square of the size, so the last column multiplies by 36.

| Structure | MB | Estimate at full size, GB | State |
| --- | --- | --- | --- |
| Each phone's own copy of every proof | 84, halfway through | 3 or more | Now shared |
| Journals and snapshots of the chargers with a fault, a tenth of all | 87 | 3 | A restart or a rollback reads them |
| Witnesses for each convicted log, per charger, member and side | 46 | 1.7 | Unchanged |
| Phones' statement slots: one for every charger, instead of 193 | 54 | 1.9, instead of 0.5 | Unchanged |

**Phones' chains differ by their authorizations.** After five days of `medium` 1, 6,000 phones hold 1.8 million chains in 632,000 allocations. Of those 540,000 are distinct, and 148,000 without regard to authorizations. So the
pool finds most duplicates; it now has twice the slots, whose gain was not measured. Dropping old authorizations earlier would share more, but would change what phones can deliver.

**Result.** CPU seconds on `medium` 1, in the order of the runs, on one 8-core machine:

| Build | CPU, s | The adjacent run of release 0.2.0 | Ratio |
| --- | --- | --- | --- |
| 6402e83 with the changes above, under `perf` | 1,481 | 1,592 | 0.93 |
| 74422ee, with one codegen unit | 1,320 | 1,786 | 0.74 |
| With the new download order and entry coding | 1,202 | 1,312 | 0.92 |
| The same | 1,018 | 1,401 | 0.73 |

The first of these builds ran the whole of `full` 11 in 9.8 core-hours and 26.2 GiB, with huge pages, on a 32-core machine at a load of 50 to 100. It passes `check`, in 45.4 / 65.4 h against a limit of 45.3 / 65.2.
Memory peaks soon after the sales end. `full-faults` was not run again.

## A third attempt

**The changes below save 14% together, and the target is still missed.** On `medium` 1, `1e88b38` takes 0.74, 0.75 and 0.86 of the adjacent run of release 0.2.0. Ledger keys and releases were added meanwhile, at an unmeasured cost.

Before and after, three alternating runs with 5 threads, five simulations at a time on 32 cores. Every CSV file of the record is the same, but for `receipt_ms`. Memory is unchanged.

| Seed 1 | Before, CPU s | After | Peak, MiB |
| --- | --- | --- | --- |
| `medium --days 3 --drain-days 2` | 295, 291, 299 | 239, 252, 261 | 1,105 |
| The same with mimalloc 2 instead of 3; rejected | | 249, 257, 266 | 1,077 |
| With jemalloc and huge pages; rejected | | 247, 264, 265 | 997 |
| With glibc's allocator and huge pages; rejected | | 303, 312, 320 | 920 |
| `medium-faults --days 2 --drain-days 1` | 205, 195, 199 | 156, 171, 170 | 1,225 |

We expected jemalloc's thread cache to save the 3% that mimalloc's allocation spends in one function, probably on cold free lists. It saved only memory.

The separate gains are shares of two profiles of all of `medium` 1, on a loaded machine. The second had the higher load: the unchanged X25519 went from 2.4% to 2.3%, where it should have risen. So rows that wait for memory may understate their gain.

| Change | Share before | After |
| --- | --- | --- |
| A sender offers its flight's codings with their statements. A receiver of exactly those bytes skips decoding and lookup | 9.0% | 1.4% |
| Frontiers are encoded in vector lanes, through a bit writer without branches | 9.4% | 8.5% |
| A phone reads a chain's last gap inline | 1.1% | 0.0% |
| Signing with AWS-LC; the share of entries and receipts only | 1.0% | 0.3% |
| A sender reuses and reserves its buffers | 2.8% | 2.4% |
| Sent records are borrowed, not cloned: no measurable gain | 2.1% | 2.3% |

- **With the memo, a release build of the simulator rarely runs the decoder.** Any other coding makes the receiver decode the skipped ones first. Builds with debug assertions decode every flight at the sender, and the cluster's chargers decode as before.
- **The encoder gained less than the two thirds that we expected.** With warm caches, a dense statement fell from 4.3 to 3.3 µs for valleys of 10 to 26 logs, and from 6.2 to 3.7 µs for 35 to 51, in one run each.

**Not built,** with their shares of the first profile: memoizing entry transitions (12%; states differ by their verified links, so a memo must still read and write a variant), digests (1.3%), decrypted records (1.6%) and the second
X25519 agreement (1.2%), and hashing a wallet's chains in lanes (1.9%). All of them together would not reach half. Fat LTO and profile-guided optimization were not measured.

## A fourth look, at `full-roaming`

**Nothing was changed, and half of release 0.4.0's CPU time and memory is missed.** `full-roaming --seed 21 --days 2 --drain-days 1`, with a window in proportion to the roster, the sets of `slices plan` and `--allowance-days 3`. Three alternating runs on an idle 32-core AMD EPYC:

| Chargers | Release 0.4.0: CPU, s | Peak, MiB | 4f347b46: CPU, s | Peak, MiB |
| --- | --- | --- | --- | --- |
| 300 | 251, 256, 255 | 2,089, 2,038, 2,062 | 258, 244, 263 | 2,165, 2,173, 2,171 |
| 900 | 1,799, 1,871, 1,676 | 9,623, 9,596, 9,606 | 1,931, 1,747, 1,729 | 10,153, 10,166, 10,179 |

Three times the chargers take seven times the time, and 4.7 times the memory. The profile at 900 is as flat as before: `memmove` 5.8%, the allocator about 7%, and no function of the product above 3.4%.
The live heap at 300, on seed 1 late on the second day, is 1,314 MB by jemalloc's sampling profiler. It is flat too:

| Structure | MB | What could be done |
| --- | --- | --- |
| Files on simulated disks, mostly journals and snapshots of chargers with a fault | 223 | Six of the fourteen kinds of charger faults never read them back. We expect under 10%; it changes their compaction steps, so it needs a comparison of records |
| Members of the committees | 150 | Share equal tables of lengths |
| Accounts and debts | 115 | Debts are not shared at all |
| Signed statements, shared already | 98 | |
| Phones' statement slots | 73 | Sparse slots |
| Chargers' tables of logs | 63 | |

Sampling page faults instead of the heap failed: over half of them were in the links' buffers, which the allocator purges and faults in again.
