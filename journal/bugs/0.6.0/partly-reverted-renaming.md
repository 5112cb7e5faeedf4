# A partly reverted import left a renaming

**Found by** an independent test of the fixes of the books, by a model. No release had it.

**How it showed.** An import gave both of Inn's chargers to Dairy, and the next gave one back. Dairy kept Inn's rate and VAT number.

**Cause.** Only a return of all chargers reverted a renaming.

**Fix.** A return of any charger's earnings reverts it, also through several renamings in a row, unless a close has paid one of the names. If the rest returns later, and the mistaken name has got a rate or VAT number of its own, the import asks for `is_renamed`.

**Tests.** Two in `host_identities`, `book_model::payout_histories`, and `partly_reverted_import_leaves_renaming.py`.

**Cost.** None outside imports.

**Rejected.** Reverting on a handover without `takes_earnings`: an old file with the former name would end a renamed host's rate.
