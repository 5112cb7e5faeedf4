# A charger discarded an accusation that it could not check yet

**Who found it.** A model that read the code behind a missing proof at full size, and a swarm seed with a false receipt in a distant valley.

**How it showed.** A charger never convicted a liar in four cases:

- The accusation and the entries before it came with different phones.
- Its visitors came more than 30 days after the conviction, when chargers had stopped relaying those entries. Phones evict the oldest blocks first.
- Several accusations each needed a replay, and a contact allowed one.
- The receipt was of a distant log, which has no totals to compare it with.

**Cause.** Only phones remembered an unconfirmed accusation, and only recent convictions moved entries ahead.

**Fix.**

- The charger stores up to 64 unchecked accusations in 80 kB, names their logs in its summary, and checks them again at each contact with replays of their own. A stored accusation convicts only by the same check as a new one, and is never passed on.
- After 30 days the prefix keeps a sixteenth of each download. Phones evict accused logs last, within a quarter of their cache.
- Beyond the 4,096 entries that travel unasked, phones put accused logs first in their requests and reports for a charger that lacks them. No test isolates this order.
- A false receipt of a distant log is checked by a replay.

**Tests.** `accusation_outlasts_restarts_and_moves_its_log_ahead_in_the_uploads_of_other_phones`, `accusations_that_each_cost_a_replay_convict_at_the_next_visit`, `prefix_of_an_old_accusation_has_only_a_small_share_after_a_restart`, `full_cache_keeps_the_prefix_of_an_old_accusation` and `invalid_entry_of_a_distant_valley_convicts_everywhere`.

**Cost.** A contact can cost two long replays instead of one, or 17 at a low-traffic charger. Each new phone downloads about 40 kB per accused log, for good.

**Rejected.** Convictions that validators certify: one fault too many would halt an honest charger. One stored accusation per log: the accused could fill that slot with a false one.
