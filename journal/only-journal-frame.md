# One damaged frame held the only copy of a sale

**Found by** a reproduction of the admitted limits, by a model.

**Symptom.** After 700 sales that no phone had passed on, one flipped bit in the journal lost a sale, and no later one became final.

**Cause.** The guard holds the last 8 kB of pending entries. Older ones were only in the journal, until the next snapshot made a second copy.

**Fix.** A pending block that leaves the guard is journaled a second time.

**Test.** `pending_sales_survive_damage_to_any_part_of_the_journal` in `repairs.rs`.

**Cost.** The journal has the own entries twice while more than 8 kB of them are pending.
