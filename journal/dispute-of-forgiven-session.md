# A dispute returned a thief's session a second time

**Who found it.** A review of the code, by a model.

**How it showed.** A thief borrowed 90 kWh and a grant returned 60. Disputes could then return all 90.

**Cause.** A dispute subtracted only the forgiven debt that was still owed at its charger. A grant belongs to no session.

**Fix.** The disputes of advances that a decision limits share the part that is not forgiven. An advance is that of the last sessions under its key.

**Cost.** None. The [opposite order](forgiveness-after-dispute.md) needed a fix of its own.

**Tests.** `disputes_of_a_thiefs_sessions_return_at_most_what_the_member_bears`.
