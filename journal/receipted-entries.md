# A phone had the receipt, but could not deliver its entry

**Who found it.** The test of a destroyed host (`cut-receipts.md`), and an independent check of recorded histories, by a model.

**How it showed.** A destroyed charger's sale was lost although the payer's phone had the receipt. `check` had been changed to excuse it.

**Cause.** The entry went only into the relay cache, which is saved after the contact, may be deleted, and evicts. The receipt came only with the entries that
no phone had taken, and those phones could be lost. A reissued receipt came with none.

**Fix.** A receipt, new or reissued, follows every entry beyond what a blocking set has echoed or accepted, which an honest charger holds. The phone syncs those to
`receipted-entries` before it stores the receipt, puts them back into the cache for a charger that lacks them, and deletes them once the receipt is final.
`check` no longer excuses a gap. This replaces the decision in `cut-receipts.md`.

**Limit.** If the entries exceed half of the window, about 35,000 by default, the receipt comes only with the untaken ones, as before.
Receipts that an account report reissues to a restored wallet come without entries.

**Tests.** `receipted_entries.rs` in the harness.

**Cost.** One more sync on the phone before a receipt, a new file, and one message that earlier releases skip. The phone may hold some of those entries already.
`old-data.md` has the bytes: under 1% on `medium`. It is probably most of the 12% that a window of 42 kB loses, which was not measured by itself.
