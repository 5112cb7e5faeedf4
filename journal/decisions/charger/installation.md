# Installing a charger exactly once

**Decision.** The machine draws an X25519 secret, and sends its public half as a *request*. The office seals a charger's
identity to one request only, and records that before the answer leaves. The machine erases the secret before the identity
signs anything. The secure directory is bound to its own files, so a copy of it does not start unless the technician confirms a move. A machine that has lost its
identity gets a new one, and a public record sends the old one's credit after it.

## The problem

Release 0.2.0 wrote a ready secure directory onto a USB stick, and told the technician to delete it afterwards. A leftover
copy has the key and an empty guard, which looks exactly like a new charger. It sells the same escrow again from entry 0, and
the two histories convict the host. Nothing that is only read from a file can be single-use, so the machine has to contribute
something fresh, and one party has to say no to the second machine.

## Options

| Option | Result |
| --- | --- |
| Delete the file after use, or encrypt it under a passphrase | A copy from before, with the same passphrase, works again. |
| One file for one trip, from which each machine makes its own key | Two machines get one index. That index is contested and nobody is convicted, but both sell its escrow until phones connect them. |
| Sell only after a phone has shown that the log is empty | A phone's ignorance proves nothing behind a closed road. |
| Seal to the hardware's serial number | The same machine, wiped, opens the file again. |
| A code of 10 to 15 characters each way | The file would have to be sealed under what is said on the telephone, which can be recorded or guessed. A public key can be overheard: 58 characters with its checksum. |
| The machine makes the signing key itself | The hash of the roster names the network and holds all founding keys, months before the machines exist. Chargers and phones of 0.2.0 know no record that changes a key. The office can already sign any credit, so its brief knowledge of a key adds little. |
| **Request and sealed answer** | Chosen. The command runs twice: in the workshop and at the site. The office is needed only between the two. |

The sealing is `age`, which backups already use. It deprecates X25519 for a post-quantum recipient that nobody could
dictate, and it panics on a point of small order, so the parser refuses those. The office signs the whole file, and the
machine checks that with the network hash inside the sealed identity. Otherwise whoever carries the stick could combine a real
identity with another quorum set. The first version answered whatever request was on the stick. Now a request in a
file needs a *check code*, 64 bits of its hash that the machine shows only on its screen. The start of the request code would
not do: it is the file's name, so the treasurer would read it from the stick. Six digits would not either: a million keys
take a minute to draw.

## Copies of the machine

The first design stopped at the stick. But a directory that is copied between request and answer holds the secret, and
`enroll-charger --output-directory`, which trials and tests use, leaves a complete charger. So the file `binding` holds its own
inode number and creation time.

| Binding to | Result |
| --- | --- |
| The directory's inode, as at the office | `cp -a leftover/. charger/` overwrites the files in place, and rolls the guard back under the same inodes. |
| The file's change time | `chown -R`, which systemd does to a `StateDirectory`, would stop a good charger for good. |
| **The file's inode and creation time, with a new file at each start** | Refuses copies elsewhere and copies in place. `mv` and `chown` keep it. |
| Also the serial number | Used only for an open request, where it tells apart machines from one disk image. A running charger ignores it: a firmware update or a new board must not cost the identity. |

An image of an installed charger's disk still starts, and so does an image with an open request on the same hardware. The
secure directory must not roll back, as before. Directories of 0.2.0 have no binding, and a leftover one cannot be told from a
charger that is still in its box, so they run.

The binding alone stopped good chargers, and its message told the technician to erase them:

| Case | Now |
| --- | --- |
| `mv` to another file system, a new card, a shrunk partition, a damaged `binding` | Nothing tells that from a copy, so `charger confirm-move` takes the technician's word. It refuses a copy from before the first start, which covers all installation files, and one that is older than the data directory. An old copy of both directories passes. |
| FAT and FUSE, whose inode numbers change at a mount; overlays and RAM disks, which usually roll back | Refused before the request. Matching the creation time alone would accept a copy within one clock tick, and FAT keeps local time. |
| The system's partition is lost, and the secure one survives | The machine repeats its first request, and takes only the configuration from the answer. |

## A restored office

A backup holds the keys that were unissued then. If the record of an issue is lost, the office would answer a second request.
A timeout is no help: a machine can wait in the workshop for weeks, and nothing of it reaches a phone. So an office that was
ever restored without its mirror, or copied, issues a founding key only on the treasurer's word. `replace-charger` is always
safe. Giving every remaining charger a new identity instead would rename up to 1,800 sites after one restore. The same holds
once a phone has shown the office a record that it has lost in a rollback. At first `--output-directory` implied the word, and two
restores of one backup gave one key to two chargers. Now each issue is also claimed in the lease, so a machine that has been running
since the founding knows. An office without a mirror that is rolled back and rebooted still answers twice if no phone has told it.

## Replacement

The successor has a new name, because quorum sets in `charger.toml` resolve by name, and a reused one would change them
silently. So the labels are printed again. Credit moves with the ordinary replacement grants, after the grace period: sooner,
receipts that are still on phones could spend it twice. `ReplaceCharger` changes only where the office and wallets place credit.

A faster way needs proof of the log's last entry, and only the guard has that: the data directory may be old. But a charger whose
guard can be read needs no successor, and keeps its credit without any wait. So there is no signed last entry, and
`retire --last-entry` stays the treasurer's word. `replace-charger` drops such a notice unless that entry is final and the last,
because a wrong number would hold the credit for good.

For those 30 days the wallet first showed the dead charger's credit as available, and planned transfers from it. It now shows it
as stranded, but still borrows against it. That needs a way back, so `retire --cancel` signs the charger as its own successor.
A wallet of 0.2.0 shows the credit as available until the retirement.

The first version showed a top-up that the office had redirected as stranded, because the wallet did not know the successor. The
office's answer now has that enrolment as a slip without parts, so its format is unchanged.

## Checks

- `leftover_copy_of_a_charger_directory_does_not_start` fails with the binary of 0.2.0: the copy gets as far as listening.
- SIGKILL at every `write`, `pwrite64`, `fsync`, `fdatasync`, `rename`, `unlink` and `mkdir`, injected with `strace`: 30 points in the
  request, 70 in `enroll-charger`, 83 in `replace-charger` and 84 in the installation. All 267 repetitions completed, and the leftover
  files installed no second machine.
- With 1,800 chargers in 40 valleys, the answer has 134 kB. Issuing it takes 0.10 s, and installing it 0.08 s (one run, debug build).
- A phone of 0.2.0 takes the slips without parts, and spends both the redirected top-up and the replaced credit at the successor.
- Not run: a start under a running systemd, a real Wi-Fi adapter, and any FAT file system.
