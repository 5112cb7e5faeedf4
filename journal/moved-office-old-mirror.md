# A moved office left its mirror current without a warning

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** An office of 0.3.0 was moved by `cp`, upgraded, and given a new mirror. The old one later restored without a hold.

**Cause.** The files' times made the office a copy, which leaves a mirror to its original and reports nothing.

**Fix.** It still must not mark that mirror, but reports it like an unreachable one.

**Cost.** A real copy gets the warning too. A mirror of 0.3.0 names no owner, so nothing tells the two apart.

**Tests.** `moved_office_of_0_3_0_reports_the_mirror_that_it_leaves_unmarked`.
