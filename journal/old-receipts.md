# A restored phone got no receipts beyond 65,536 entries

**Found by** a model that reproduced a documented limit.

**Symptom.** Older receipts never came back.

**Cause.** A query reads that many entries backwards from the tip, and then told the wallet that it had all receipts.

**Fix.** The charger keeps the state of the search, for up to 256 wallets, and each query continues it. It sends receipts as it finds them, and advances the wallet's
position only once the search is complete. A lost report or a restart therefore only repeats work.

**Test.** `restored_phone_gets_a_receipt_from_before_the_last_65536_entries`.

**Cost.** One visit per 65,536 entries, without a restart of the charger in between. A query reads no more than before.
