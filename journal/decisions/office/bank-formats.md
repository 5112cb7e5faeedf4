# Reading bank files and CSV without silent errors

**Decision.** An ambiguous CSV record is an error, and references are functions of the member ID. The identity of a payment and the check of balances were redesigned
later; [Bank files](../../../docs/reference/bank-import.md) has the rules that hold.

## CSV

The `csv` crate never fails on a quote. An unclosed one in an ignored column turned 11,000 of 20,000 rows into one field.

| Option | Result |
| --- | --- |
| Reject line breaks in the cells that are read (0.1.0) | Misses ignored columns |
| Reject every multi-line field | Rejects addresses and notes that spreadsheets really save |
| Check each record's source against RFC 4180 | Misses two stray quotes that happen to form a valid field |
| That, and reject a record in which two or more lines each have a full set of separators (chosen) | Catches all four test inputs, and keeps multi-line notes |

An unquoted `1,200.50` is two valid fields when a later column is empty or omitted. Comparing field counts is not enough,
because spreadsheets drop trailing empty cells. So a number is rejected if it forms one number with the next field, unless
the file shows that the next column has numbers of its own. `id,amount,note` with `a,12,50` is ambiguous and now an error.

Windows-1252 is not guessed: the error lists each row and names the cause. A bank mapping states its encoding.
Of 69 generated variants of one payment file, 55 read like the clean file, 13 are rejected with their cause, and one has no rows. None is misread.

## The identity of a payment

The first guess was that `AcctSvcrRef` is unique. Public samples refute it:

| Sample | Finding | Consequence |
| --- | --- | --- |
| PostFinance batch | Two transactions share one `AcctSvcrRef` | An ID has an occurrence number within its statement |
| ING | A payment and a return share one | The same; it also has the direction |
| Nordea | `NtryRef` counts 1, 2, 3 in each statement | `NtryRef` is never an identity |
| ABN AMRO, ING | Batches without transactions | An entry has an ID too, so that a later camt.054 replaces its total instead of adding to it |

The booking date is part of the ID, so a bank that restarts its numbering cannot hide a standing order.
A closing balance that does not add up is a warning: the XML parser already detects truncation, and skipped entries and
anonymized samples both cause it.

## Checks against public files

37 camt.053 and camt.054 files with entries, from the test data of svapnil/iso20022.js (ABN AMRO, Goldman Sachs, ING, Nordea),
OCA/bank-statement-import (PostFinance among them) and genkgo/camt, were compared with a separate sum in Python. Entry
count and net amount agree for 36. The other has an entry without `Amt`, and is rejected for that. Three failed at first
because their entries have no date; the message's creation date now stands in. For ABN AMRO, ING, Nordea and PostFinance
the sum also equals the closing less the opening balance.

pain.001 files in CHF (with and without a BIC) and in EUR validate with `xmllint` against `pain.001.001.09.xsd`, and those
from a Swiss account also against SIX's `pain.001.001.09.ch.03.xsd`. No file has been submitted to a bank.

## References

A stored serial number per member would be shorter, but an office restored from a backup would assign it again to someone
else. Both references are therefore functions of the member ID.
