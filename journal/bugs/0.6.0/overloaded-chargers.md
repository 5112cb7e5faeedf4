# A charger fell behind for good without noticing it

**Who found it.** Runs at full size. With windows of 250 kB, ten of 1,800 chargers ended behind, nine of them also in their certified heads, and none had given up a valley.

**How it showed.** A charger whose windows held less than the ledger's growth spent them on old entries, and learned neither the current heads nor its own drivers' transfers from other valleys.

**Cause.** It counted as overloaded only once it lacked six windows. That state was in memory, and a burst of visits reset it. Even then, a certificate got only a sixteenth of the window unless it added eight times its size in entries, and the transfer lists shared that sixteenth. So the last certificates of a drain came last. Evidence above an eighth of the window waited for spare bytes, which such a charger never has.

**Fix.**

- The charger compares its backlog with a day of its windows, at most once a day. It is overloaded once the backlog has exceeded that three times and has grown. The state and the rate of contacts are stored.
- It says so in its summary, and phones then send all certificates and their transfer lists ahead of the entries.
- A charger with a visit a week would need three weeks for that. So a phone does the same for a low-traffic charger whose certificates are more than a window of entries behind its own, if they fit into a quarter of the window. Without that limit, a charger with windows of 3 kB no longer caught up.
- Large evidence precedes the entries at both.

No order lets such a charger keep up with the entries while sales go on. It gets them once its windows have room.

**Tests.** `charger_with_a_growing_backlog_gets_every_certified_head_and_later_every_entry`, `charger_that_restarts_before_each_visit_notices_its_growing_backlog`, `charger_whose_visits_come_in_bursts_notices_its_growing_backlog` and `evidence_that_exceeds_its_share_precedes_the_entries`.

**Cost.** One small register, written about twice a day at a busy charger and at each contact of a quiet one. An overloaded charger spends up to three quarters of an upload on certificates. A restart loses the certificates, though not their heads, so the next visitor sends all again.
