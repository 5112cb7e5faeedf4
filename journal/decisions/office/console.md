# A console to work in

**Decision.** Every change is a job in the server that moves once from previewed to running. Roles and the audit log are in the service, not in the console.

The console of 0.1.0 read the database and had one password. Every change needed a shell on the machine with the key.

## One sequence for every change

About 45 operations need a form, a preview, progress and protection against a second click.

| Option | Verdict |
| --- | --- |
| A script application over a JSON API | A second build and a weaker content security policy, for forms and tables |
| A preview page that posts its values again | A browser cannot post an uploaded file again, and a second click closes a second period |
| A job in the server that keeps the fields and moves once from previewed to running (chosen) | One module gives all operations the same sequence; a refresh header shows progress without scripts |

A preview is the command itself, rolled back. Commands that sign have a dry run of their own, or borrow the nearest one:
replacing a phone shows what a block would expose. Two previews can still be open at once, so a close carries its
period and a payment file its total, and each fails if that has changed.

Roles and the audit record are in the service, not in the console, so the command line and the app cannot bypass the log.
An unlisted command needs the treasurer. Requests are logged as JSON without secret fields. A bare string is dropped
too: the request for the backup's passphrase returns one, and it has no field name to filter by.

`SameSite=Strict` alone does not stop another port of the same host, which is the same site for cookies. The console
checks `Sec-Fetch-Site` and `Origin` with `tower-http`, and the test posts from another port. That needs no token per form.

## Pending sessions

They exist only in the office's memory. An index of them would have to follow about 360,000 rows that are each deleted
within days, and undo forks. A page instead replays the entries that are not final, at the chargers where that driver has
an account. A member's page takes 30 ms on a year's ledger, though that ledger has no pending entries. The price is the
office's lock, so a page waits at most 500 ms for it and then says what is missing. The chargers' versions and clocks
were first read the same way; as columns of the treasury they need no such notice on the first page.

## Matching

A member ID in a payment's message does not match: `M17` has no check digits, and issued credit cannot be taken back.
Names only suggest. A payer's IBAN is remembered only when a clerk says so, because an employer pays for several members.

Three faults were found by reading and by screenshots, after the tests had passed:

- A refund went to the account that had paid last, which can be a relative's. It now needs a single paying account, or one that the treasurer has entered.
- After a restore, payables of a lost payment file were open again. Its debit in the next bank file now blocks new files.
- A proof's page summed withheld payouts by its own query, and missed those withheld after the close: 1.80 for 5.55. It now reads the books' view.

## Speed

Nothing needed optimizing. Search folds and scans all 40,000 names in about 0.1 s, so there is no full-text index. With two
months the slowest page took 632 ms, and with twelve 579 ms: Allowances, which computes every member's balance. The
generated year has its payments but no bank transactions, so those tables were measured with at most 24,000 rows, and
the audit log nearly empty. Its filter is a scan.
