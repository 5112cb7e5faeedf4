# A restored office refused every manual plan for good

**Who found it.** A review of an [earlier fix](manual-plan-after-restore.md), by a model.

**How it showed.** The office was restored from its mirror, and the only charger with the booked entries was destroyed. Its successor
waited for a first plan, and `validators publish` always answered that the ledger was behind the books.

**Cause.** The command waited for every booked entry. It needs only to know that its validators run and consent, and the mirror has the
consents by now.

**Fix.** While the ledger is behind, the command accepts `--slices` if each set has a quorum of running chargers.

**Cost.** None. The other duties [still wait](lost-booked-entries.md) for those entries.

**Tests.** `manual_plan_starts_a_new_log_although_booked_entries_never_return`.
