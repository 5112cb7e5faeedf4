# The mirror and the key in backups

**Decision.** Every write runs on a second database, which commits first. A backup holds the key under a passphrase that derives from that key.

## Problem

A dead computer took the key and everything since the last backup with it. Restoring a backup brought voided payments back.

## Getting each change to a second disk before it takes effect

| Option | Outcome |
| --- | --- |
| Copy the database after each request | Not built: gigabytes per top-up. |
| Ship SQLite's write-ahead log | Not built: a frame can be read only after its commit, when readers already see it. |
| A log of changes beside a base copy | Not built: the log grows until someone makes a new base, and a restore has to replay it. |
| Run every write on a second connection, and commit that first | Built. The mirror is an ordinary database, and tables that are added later are covered. SQL must be deterministic. |

Signed records are a table, so they need no second mechanism, and a lost data directory loses none of them.

A commit counter decides which copy is newer after a crash between the two commits. Always overwriting the mirror would
let a stale copy of the office's directory destroy the only current books.

## The passphrase

Asking for one at each backup would break unattended backups, or put the passphrase into a script. Leaving the key out
when none is given would keep the old fault as the default. The default passphrase is derived from the office's key: it is
stored nowhere, it can be printed again while the office lives, and one sheet of paper opens every backup. The remaining
risk is a treasurer who never writes it down; `init` and every backup say so.

## Without a mirror

A void after the backup exists nowhere else, so "the same books" cannot hold once the treasury is gone. `restore` never
replaces a newer intact database, and when it must use the backup's, the payments that were uncollected in it wait for the
treasurer.

A grant can stay lost while a later running total includes it. The driver can spend that credit, and nothing says which
payment it was for. It is made good at the end of the hold, and that is reversed if the record does come back.
