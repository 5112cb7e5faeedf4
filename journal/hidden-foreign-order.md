# A wallet missed credit that another phone had moved

**Found by** random histories of two phones with one key.

**Symptom.** 700 Wh were shown for 900, until the office next answered.

**Cause.** A wallet searched all logs only after a nonce that was not its own. Its own later order at that source hid the other phone's.

**Fix.** It also searches while any shown nonce is unconfirmed. The charger that confirms the nonce holds both transfers, and lists the destination.

**Test.** `wallet_finds_the_account_of_an_order_that_precedes_its_own`.

**Cost.** A search of all logs at one or a few contacts after each transfer. Not measured.
