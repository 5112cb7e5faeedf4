# `check` skipped all certified heads if the first charger had no digest

**Who found it.** An independent test of the [stricter check](check-excused-missing-entries.md), by a model. No release had it.

**How it showed.** A record with a wrong `certified_digest` passed once the first charger's was removed.

**Cause.** That one field decided whether the record is of a release without such digests.

**Fix.** The check is skipped only if no survivor has a digest. Four tests that asserted "no failed check" now require a pass, because an inconclusive run met the former too.

**Test.** `wrong_certified_heads_fail_although_the_first_charger_has_no_digest`.

**Cost.** None.
