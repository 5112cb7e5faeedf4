# An entry under a fast clock kept an idle valley from pruning

**Found by** an independent test of [an earlier fix](idle-valley-undoes-pruning.md), by a model. No release had it.

**How it showed.** A valley's last sale was dated a year ahead. After `activate-format`, its validators fetched every pruned record again, and pruned none.

**Cause.** The entry's age was computed with saturation, so it counted as recent until five weeks after its date.

**Fix.** An entry is recent if its date is within five weeks of the present, on either side. The validators prune again at their next step.

**Test.** `future_entry_undoes_pruning_of_idle_valley.py`, on real processes.

**Cost.** When the misdated entry's date comes, the validators hold the records for ten weeks. A valley whose chargers all run over five weeks ahead counts as idle, like one whose chargers all run behind.
