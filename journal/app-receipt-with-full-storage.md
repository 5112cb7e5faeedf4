# With full storage the app lost a receipt, and could not stop its session

**Who found it.** An independent test of the clients found a fault with full storage, by a model. Its details were lost, so a review of each write by a model found these two.

**How it showed.** If storage filled up between a payment and its receipt, *Check payment* showed the receipt for a moment. It then vanished, and with it the button that stops the session. And a receipt that fitted was not stored if the entries that come with it did not.

**Cause.** The check keeps its writes [in memory](app-stop-with-full-storage.md). Marking the receipt as seen then failed, and any failed commit discarded the memory. The library lets the entries [yield to the receipt](full-phone-receipt.md), but in the app it writes to memory, and never sees a full disk.

**Fix.** A failed commit that has only changes of the profile keeps the memory. A receipt that is not stored is not shown, but its session is. If a commit fails without the relay cache, it is repeated without the entries, which wait for the next one.

**Cost.** Entries that do not fit are only in memory and at the charger. An answer from the office that cannot be stored still discards the memory, and the driver has to check the payment again.

**Tests.** "a receipt is stored if only the entries that come with it do not fit" and "a session whose receipt does not fit can be stopped, and the receipt is shown once it is stored".
