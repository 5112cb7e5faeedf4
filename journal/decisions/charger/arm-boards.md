# Running on ARM boards

**Decision.** One executable, cross-built by one script for ARMv7 and arm64. CI runs an unoptimized ARMv7 build under QEMU, with overflow checks, and a lint lists every cast from 64 bits to `usize`.

**Problem.** Controllers are boards such as a 32-bit i.MX6ULL, and no charger had run on ARM.

## What a 32-bit build got wrong

| Fault | Effect | Found by |
| --- | --- | --- |
| `statvfs` has 32-bit fields | It did not compile. A cast would have overflowed at 4 GB, so it now uses the 64-bit call | The compiler |
| `Salt::select_index` truncated before its modulo | Another index than on other machines | Reading |
| A valley's rank was multiplied by 65,536 in `usize` | An overflow from about 43 full logs, so the valleys with the most to send could rank last | The list of `usize` products |
| A frame's length of 2^32 − 1, as in erased flash, plus its header | An overflow: a panic with overflow checks | The same |
| A charger's count of needed entries, times their size | The same, in the phone's WebAssembly too | The same |
| `nix` asserts the length of `TCP_INFO`, and QEMU 7.2 returns 4 bytes | Under QEMU only, a panic at the first connection. No safe wrapper takes a shorter value, so this is the workspace's one `unsafe` call | The first contact |

The list of products came from clippy's `arithmetic_side_effects`, with every other integer type allowed: about 100 lines in what chargers and phones run. That is too many for a standing lint, so only the emulated test's overflow checks guard them, and it is small. Denying `cast_possible_truncation` would flag 450 casts, most of them from `usize` to `u32`, which lose nothing on a board. `scripts/check-usize-casts` keeps the 20 that matter, each with its bound.

## The build in CI

| Option | Result |
| --- | --- |
| conda-forge's standard library | None for ARMv7, and only 1.94 for arm64. It is built from `rust-src` |
| The release profile | 18 CPU minutes for the benchmark, and 29 more for the program |
| No optimization, GNU ld | The link had not ended after four minutes |
| **No optimization, lld** | About 11 CPU minutes, beside the other builds |
| A charger's executable without the office | Not built. The self-test of a release founds a cooperative with the executable's own `office` and `phone` commands, so it would need a rewrite. The whole program has 39 MB, and its package 11.5 MB |

## Counting instructions

Debian's QEMU loads plugins but ships none, so a small one adds each block's length to a counter in a file, which the benchmark reads in place of its clock. A signature takes 1.5 million instructions, and an upload of 2 MB 5,600 million: 3,700 signatures. `check-board` times a signature and multiplies by 4,000. The cycles per instruction of a real board remain a guess, which is why that command measures.
