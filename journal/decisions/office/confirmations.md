# Confirmations and projections

**Decision.** A confirmation locks the office, repeats the preview, and runs only if the rendered preview is identical.
Figures about the future (pending sessions, a refund) come from the real bookings, in a transaction that is rolled back.

## Problem

A review found five confirmations that did something other than their preview (M9), and sessions that were shown as
complete before their close was final (M8). Only three operations guarded against a change, each in its own way and for
one value: the payment file compared its total, so a changed IBAN was paid.

## Options

| Option | Result |
| --- | --- |
| An expected value per operation | What 0.2.0 had. Every new operation can forget it, or pick too few values. |
| Refuse if the database's commit count has changed | Not built: duties commit after every phone's contact, so nearly every confirmation would fail. |
| Compare the commands' outputs | Not built: it misses what a preview reads by queries, such as the IBANs. |
| Compare the rendered previews under the lock | Chosen. What the clerk has read is the contract, and an operation needs no code for it. It costs one more dry run and a refresh. |

The comparison alone fixed only the IBAN. The other cases needed:

- Two assignments of one payment had equal previews, because neither named the member who loses it.
- The second click of a double click would confirm the *new* preview unseen, so a confirmation names its revision.
- A form without a preview started one job per click. Each rendering now has an ID, and equal submissions share a job.
- A repeated make-good succeeds so that scripts can retry. For staff it is refused if it adds no journal entry.
- The closure's preview had its own formula, which counted gifts. It now runs the refund and rolls it back.

## Pending sessions

The member's page valued pending sessions at the mean price, and ignored a held close of a final payment. It now books
both and rolls them back. Sessions at stopped chargers are left out, since they are not expected to become final. A
dispute could be capped by a held close, but a held close can belong to a fork; so credit waits for finality.

## Limit

The preview of a period's close changes whenever sessions become final. At a busy office the treasurer may have to
confirm more than once. How often was not measured.
