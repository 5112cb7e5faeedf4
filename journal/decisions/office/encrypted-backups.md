# Encrypted backups that no command changes

**Decision.** Each file of a backup is an `age` stream under the passphrase that derives from the office's key. A restore checks and decrypts its sources into a private directory, and works only there. The mirror stays unencrypted.

## Problem

Backups travel on sticks, and showed every member's name and movements. A report with `-d BACKUP` also switched the backup's database to WAL mode before it noticed that there was no office. That changed four bytes of the header, and the restore refused the hash.

## Format

| Option | Outcome |
| --- | --- |
| One encrypted archive | Not built: one flipped bit loses everything behind it, while a restore now takes a damaged file from another source. |
| One `age` file per file | Built. The manifest hashes the ciphertext, so damage and a wrong passphrase stay distinct errors. It shows the names and sizes of files, none of which is a member's. |
| Stream the live database without a copy | Not built: closing a second descriptor drops SQLite's locks, and the bundled library has no `sqlite_dbpage`. `VACUUM INTO` writes to the office's own disk instead. |

The derived passphrase has 128 bits, so scrypt runs at cost 2² per file; there is one file per issued charger.

## The secret

The key in a backup already needed that passphrase, so encrypting the rest adds no secret. But a treasurer who never ran `office passphrase` had backups that nobody could restore.

| Until `office passphrase` has run | Outcome |
| --- | --- |
| Refuse the backup | Stops existing unattended jobs, and leaves no backup at all. |
| Print the passphrase with each backup | Built first. `backup /stick/today > /stick/log` put the passphrase, and with it the office's signing key, beside the backup. |
| Print it only to a terminal, and raise the alarm `passphrase_unseen` | Built. The passphrase never changes, so asking for it late opens the earlier backups too. The audit log omits even whether a passphrase was chosen, so the alarm also stands for such backups. |

## The mirror

SQLCipher would need OpenSSL and a key before the first read, and the mirror is a disk of the running office, whose own database is as readable. An encrypted volume protects both alike.

## Changed backups

Accepting any database that passes `quick_check` would accept flipped bits. The report's change is exactly reversible: two version bytes, and the change counter and its copy. The restore reverts it in its copy, and requires the original hash. `tests/office/old-backups.tar.xz` has real backups and mirrors of 0.2.0 to 0.4.0, before and after a report.

Opening sources read-only was not enough: SQLite creates `-shm` and `-wal` files beside a database in WAL mode, and cannot roll a hot journal back.

An unusable source is left out only if another is provably as new. Leaving out any would turn an unmounted mirror into a silent loss.
