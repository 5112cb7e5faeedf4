# A member erased their own debts with "Lock out other phones"

**Found by** an independent test of the wallet, by a model.

**Symptom.** After advances of 90 kWh, one `POST key` had 60 kWh forgiven.

**Cause.** Every key record counted as a theft.

**Fix.** The record of a key that the wallet asks for says so (`lost-lock-out-record.md`), and such a key forgives nothing. A clerk's block or replacement covers all keys since the previous one, with one limit. `replace-phone` with the current key confirms the change. The app says to report a theft.

Rejected: marking the clerk's replacement by a block before it. Replacements that earlier releases have signed would then have stopped counting.

**Test.** `own_key_change_forgives_nothing_until_a_clerk_confirms_it` and `thiefs_key_changes_share_one_driver_limit` in `forgiveness.rs` of the office service.

**Cost.** One record per key change, of a kind that older chargers ignore. Key changes of earlier releases still count as decisions. A member who changes keys while owing more than one limit looks like a thief, and a clerk's decision within 30 days forgives the excess.
