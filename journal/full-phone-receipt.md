# A nearly full phone paid and got no receipt

**Found by** an independent test of the storage fixes, by a model.

**Symptom.** With 16 kB free, at a charger with 900 pending sales, the phone was debited and reported a storage error, at each retry too.

**Cause.** The fix in `receipted-entries.md` appends up to half of a window before the receipt. Its error ended the contact, and the partial append kept the space.

**Fix.** A failed append is undone. On a full disk the phone empties the files of its relay cache and tries again. If the entries do not fit, or leave no room for
the receipt, it stores the receipt without them. The entries of earlier receipts are never given up, and any other error still ends the contact.

**Rejected, on paper.** Reserving space before each payment writes up to 1 MB per sale, and refuses a driver whose receipt would fit.

**Test.** `full_phone.rs` in the harness.

**Cost.** None unless the disk is full. Entries that do not fit are only in memory and at the charger, until a save of the relay cache succeeds.
