# A treasurer confirms each CSV format

**Decision.** An import gives no word a meaning. The mapping names, ignores or enumerates every column, and a file with anything
else waits whole. Word lists remain only in `csv_suggestion.rs`, which no import calls, and in the default labels of balances and
sums, which credit nothing. The list format defines its own values of `status` and `direction`.

**Problem.** `row_markers.rs` had 292 lines and 23 word lists. Twelve journal entries record fixes to such guesses, and one fix often caused
the next bug: a list that refuses `paid` = `gemahnt` also refuses `PostFinance`, and one that accepts a note accepts "Refund issued".
Four more layouts failed: a batch with details, a fee column, `Adress-Status`, and `Gutschrift per DATE`.

| Option | Result |
| --- | --- |
| More words | Unbounded, and wrong in both directions |
| Ignore the columns that a mapping of 0.4.0 omits | Credits the pending rows that 0.4.0 refused |
| Accept an unknown column if it has only dates or empty cells | A date in `cancelled` and an empty `paid` are markers |
| Import the known rows, and hold the others | A direction is unknown too, so a held row has no sign and the balance cannot be checked |
| The whole file waits (chosen) | One confirmation per format. Nothing is lost, because the file is imported again |

**Traps.**

- The first suggestions proposed `booked` for any value that no word list suspected. A treasurer who accepted them credited
  `Af Bij` = `Af`, `+/-` = `-`, `Zahlung` = `gemahnt` and `Refund status` = `Completed`. Now only a column with a listed
  title is classified or ignored, so a gap in a list costs a decision. Free text with a suspicious word in any cell is undecided too.
- One row hides how many values a column has, so a column is suggested as free text only above 12 values.
- `{date}` excludes the placeholders `0000-00-00`, `1900-01-01` and `31.12.9999`. A whole number is suggested as itself, not as
  `{positive}`, because `1` and `2` may be codes.
- A report's digest included the mapping's JSON, so a confirmation would have made each imported row without an ID doubtful. The
  digest is now stored, and changes only with the columns that give a row its content. New keys are omitted at their defaults.
- A total that 0.4.0 had credited whole would have been a batch beside it, with its items credited again. A stored row keeps its kind.
- Suggesting `is_filtered` whenever running balances disagree would hide a missing reversal, so it is never suggested.

**Not solved.** A refund that only free text in an ignored column marks is credited. The treasurer attests to that column.
