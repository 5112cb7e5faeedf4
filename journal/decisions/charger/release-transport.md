# Carrying releases by phone

**Decision.** A release file is a tar archive with SSH signatures and a zstd delta. The office publishes its Merkle root in a public record. Its pieces travel in one more round trip after the ledger's upload and download, and a phone takes first those that its last four chargers lacked. The office's signature decides what is carried; two of three release keys decide what is installed.

The problem: each release took a visit to every site.

## Sizes

Stripped `cargo build --release -p cowbridge --no-default-features` for x86-64: 31.7 MB in 0.2.0, and 36.6 MB 225 commits later.

| Payload | zstd, level 19, as a release file | `bsdiff` |
| --- | --- | --- |
| One more condition in `node`, as a small fix | 1.19 MB | 0.39 MB |
| The 225 commits, as a feature release | 5.19 MB | 5.97 MB |
| The whole executable | 10.46 MB | |

`bsdiff` is three times smaller for a fix, where only addresses move, and larger for a feature release, which is the slow case. zstd also compresses whole executables, so one library does both. The source of the `qbsdiff` crate adds header fields unchecked; reading it was the reason to put the payload's hash into the manifest, so that no decompressor sees unsigned bytes. The price is that each further delta needs two signatures. Verifying and applying the fix takes 0.13 s and 137 MB.

SSH signatures won over minisign because `ssh-keygen` is on every computer and handles passphrases, agents and tokens.

## Who vouches for a piece

| Option | Result |
| --- | --- |
| Phones check the release keys | Every phone needs them and their changes, and owners may pin different ones. An old signed release could be replayed to crowd out the new one |
| Phones trust the charger | One tampered charger fills every visitor's cache |
| **The office signs the root** | Phones know that key. Records are already ordered, durable and urgent, and 0.2.0 relays them. A compromised office can waste 32 MB and delay a release, but install nothing |

A proof adds 2% to a piece of 16 KiB. The release keys are not in the installation files, because the office writes those.

## Where in the contact

The upload precedes the download and shares its window, so pieces at the end of the upload would take bytes from the ledger's download. A further round trip takes none, and needs no field in the summaries.

## Which pieces

The first version sent the missing pieces from a random one on. The guess was that this would do, since a mean contact of `medium` uses a quarter of its window. That mean includes the days after the last sale. On `medium --days 16` 1, 6 MB took 371 / 419 h (p50 / p99). A valley's chargers completed within about a day of each other, and the valleys days apart. Only 5% of contacts follow a change of valley, and 40% of those had no room for a piece.

A model replayed that run's contacts with bitmaps, and gave each that had room a random 1 to 15 pieces. It repeats the second week of sales, so its tail is longer than the simulator's.

| A phone downloads | 6 MB | 5.2 MB |
| --- | --- | --- |
| From a random piece on | 392 / 506 h | 362 / 460 h |
| A uniform sample | 375 / 486 | |
| Half from the charger's newest; all from those | 292 / 414; 315 / 395 | |
| First what its last incomplete charger lacked | 272 / 392 | 245 / 349 |
| Only that, which halves the bytes | 291 / 413 | |
| First what other valleys lacked | | 301 / 419 |
| A uniform sample of an erasure code of rate 1/2 | | 289 / 424 |
| **The rarest at its last 4 chargers**; at its last 8 | | 242 / 340; 242 / 340 |

In the simulator, on seed 11, the rarest first take 222 / 320 h for 5.2 MB, against a target of 336 h, and 90 / 140 h for 1.2 MB. The median time to finality moves by 5 s, and its p99 not at all. The first version was not run on that seed, so only the model compares the two. 10.5 MB was not run, and should miss the target.

An erasure code gains less than the choice of pieces, and would make each charger decode and encode the file. Reserving a share of the window for pieces was not tried: it would take the ledger's bytes in exactly the contacts that decide the time to finality.

## Release 0.2.0

With the real 0.2.0 binary as a phone and as a charger, all contacts with 0.3.0 parties completed in three round trips during a publication. After their upgrade, that phone brought the release to that charger.

**A second seed.** On seed 12, at commit 544103f, the delta of 5.19 MB reaches 99% of the chargers in 12.3 days. The time to finality is 46.3 / 67.4 h with it and without.
