# A payer kept the last authorizations from a charger that held the entries

**Who found it.** A review of the code, by a model.

**How it showed.** The seller was destroyed, and the payer's relay cache was lost. A charger of another valley held the entries without authorizations, and the sale never became final.

**Cause.** The phone restored a receipt's entries only for a peer that lacked them or requested their authorizations.

**Fix.** It also restores them wherever the upload gives authorizations unasked.

**Cost.** While the cache lacks earlier authorizations of that log, each such contact reads the receipt's entries again.

**Tests.** `payer_without_a_relay_cache_gives_authorizations_to_a_charger_that_holds_the_stripped_entries`.
