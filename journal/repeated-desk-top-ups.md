# A repeated desk top-up was credited twice, or at another price

**Who found it.** An independent test of restores, by a model.

**How it showed.** After a restore, the first of four top-ups was signed again. Another was booked at 60.00 although the member had paid 40.00.

**Cause.** A phone sends only its newest grants, and a reference without a grant counted as new. The lost payment was priced at the time of the repetition.

**Fix.** During the hold, a top-up waits while the member has at least as much credit whose record is missing. A lost payment takes the signing time of its grant.

**Cost.** A really new top-up of such a member waits too, until the record is back or `resume`.

**Tests.** `repeated_desk_top_up_waits_for_a_grant_that_the_phone_no_longer_sends`, `repeated_desk_top_up_has_the_price_of_its_grant`.
