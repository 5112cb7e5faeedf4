# A restored phone that visited one charger got no receipts back

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** 0 of 80 receipts returned in six visits.

**Cause.** The wallet accepted none while it watched 64 of that charger, and only another charger's word ends the watch.

**Fix.** That limit counts only receipts that are not final. Those that are final on their issuer's word alone are
limited to 4,096.

**Cost.** A tampered charger can make a wallet store 4,096 false receipts instead of 64, at 64 per contact.

**Tests.** `one_charger_returns_all_receipts_to_a_restored_or_replaced_phone`.
