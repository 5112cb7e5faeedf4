# One identity for a bank movement

**Decision.** A movement is a stored *transaction*, and each occurrence in a file is a *report* of one. A pure function
(`treasury/src/banking/identity.rs`) gives each report of a statement one of three results: known, new or doubtful. A
doubtful one is not booked until a clerk merges or separates it. The statements' balances check the result independently.

## Problem

Release 0.2.0 made the date, the direction and one bank reference the primary key. A model's review showed that every
reference is optional, repeats, or differs between messages and export settings: one payment of 40 became 80 in three
ways, and `reconcile` passed, because nothing compared the account `bank` with anything. Two equal payments without
references in two files counted as one. `import-payments` had an identity of its own.

## Options

| Option | Why not |
| --- | --- |
| A better key, such as a hash of more fields | Each added field splits a movement when a format omits it, and each removed one joins equal payments. No key has a third answer. |
| Allow one source per account | A camt.053 often has only the total of a batch that a camt.054 itemizes, and cooperatives change formats. |
| A similarity score with a threshold | It guesses silently on both sides of the threshold. |
| Join across formats by date, amount and member | It is wrong when two partial files each have one of two equal payments. It would save the clerk most decisions, so `merge` takes many IDs instead. |
| **Reports, three results, one-to-one within a statement** | Chosen. It costs one row per report. |

These were compared by counterexample; only the last was built.

## Consequences

- **A batch is a transaction whose amount is what no file has itemized.** That one rule covers a total before or after its
  items, partial details, pages, and items in another currency.
- **Money passes through `Unmatched`,** so each booking needs one inverse, and the unmatched credits are the suspense
  account's subledger. The table `suspense_items` went away.
- **A reversal after a refund is a negative payable.** It cancels an unpaid refund, is a debt after a paid one, and cancels
  again if the bank then rejects the file. The same holds for a rejected transfer that the bank executes after all.
- **A written transfer is in `payments_in_transit`.** An existing test expected it to have left `bank` at once. That was
  the fault, so it now checks both stages.
- **`assign` refuses a doubtful transaction.** A clerk who works down the list would otherwise credit it twice unaware.
- **IDs stay those of 0.2.0,** because grants hold their hashes. The numbers of transactions that share a reference depend
  on the order of import, so after a restore such a payment is matched to a grant only if member and energy agree.

## What proves an overlap

| Earlier rule | Counterexample | Now |
| --- | --- | --- |
| One source never changes a reference | A statement that is issued again with new numbers was booked twice | Doubtful, unless consecutive balances show two movements |
| Several equal rows without references are an overlap | A morning and an afternoon file with the same two payments counted once | An overlap needs several shared days, a file that has the whole day, or balances |
| Equal references are one movement | Files that each number their entries from 1 | Doubtful once a reference names two entries of a day, or the balances are consecutive |
| An item is known by the reference of its batch | With renumbered items, the model joined two members' equal items (seed 22 of 60) | Some detail must agree too |

A later review by a model found three more, each a test in `reused_references.rs`.

- **A balance can recur.** A long file that ended at a short one's opening balance counted as consecutive, and its renumbered entry was credited twice. The shared day must now end one file and start the other.
- **Member and energy were compared only if the second transaction of a reference was already there,** and not at all when the grant arrived last. A dated payment that disagrees with its grant now waits for `resume`.
  After an early `resume` the first file can still take the grant.
- **A payment whose reference a grant for another payment holds could never be collected.** It is now signed under a second reference.

The cost is a clerk's decision when one payer sends one amount twice on one day, and two files without balances report it.

## Limits

- Two payments that are equal in every field count as one if nothing shows that the bank
  [reuses references](../../bugs/bank.md#two-equal-payments-in-two-notifications). That is exactly how a repeated download looks.
- Entries that one file lists singly and another as a bare total are matched only by [the sum of their day](../../bugs/bank.md#a-bare-total-failed-the-banks-balance).
- A CSV export that is filtered, or mapped by its value date beside camt statements, shows a difference of balances.

## Test

`office-service/tests/office_service/bank_histories.rs` runs a simulated bank beside the real office. Its clerks compare a
doubtful transaction only with the candidates that the office shows, so a missing candidate ends as a double booking.

The first 6 seeds passed at once, which was misleading: a run of 48 failed on 8, for five reasons.

| Cause | Change |
| --- | --- |
| One CSV file read through two mappings counted as one statement, so its rows could not be merged. | The statement's digest includes the mapping. |
| Items could not be separated from an assigned payment that merely equalled their total. | Only an item's own batch is reduced by it. |
| Two totals were each other's only candidate, and the survivor of their merge stayed doubtful. | A merge removes candidates, and books a transaction that has none left. |
| A limit of 10 candidates hid the true one, which agreed in its text but not its date. | Agreement ranks before the date, and the limit is 50. It can still hide one among more than 50 equal amounts without a payer. |
| `resume` rightly waits until the return of a lost transfer is dismissed. | The model's treasurer tries again later. |

An import can also add a candidate after a clerk has looked. The console's preview now lists the candidates, so that causes
a new preview, and the model's clerks do the same. The command line has no such guard.

## Cost

The first version compared each report without a member reference with all stored ones of its amount. A camt.054 that
repeats a camt.053 of 20,000 payments in three amounts took 43.9 s of CPU time in a development build, and takes 3.7 s with
an index by reference (one run each, on a loaded machine). Reports that share no reference are still compared in pairs
within their amount and dates, so a CSV export without IDs that repeats such a statement remains quadratic.

## A model's review

- A file that is uploaded twice gets a pain.002 rejection for the second upload. That made the amounts payable while the
  bank executed the first. Any duplicate code now makes the whole report a warning: a missed rejection only delays a payout.
- An overlapping download repeated a rejection after the clerk had confirmed the order. Reports are now remembered.
- A reversal of 103.00 with details for 40.00 was read as 63.00 of charges, so a second member kept 60.00. Only charges
  that the entry states count now, and the rest waits for a clerk.
- A statement of another account was credited, with a warning, if it had a national number instead of an IBAN. It is refused.
- Correct books failed `reconcile` after a download at noon, or a statement in pages, because each balance counted as the
  end of its day. A balance within another statement is omitted: that statement's own balances check the same days.
