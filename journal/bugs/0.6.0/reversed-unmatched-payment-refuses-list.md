# A reversed payment without a member made the office refuse a whole list

**Found by** seed 52 of `bank_histories`, whose default run has six seeds. The code is that of release 0.5.0.

**How it showed.** The bank reversed a payment that matched no member. A later payment list named its member, and `import-payments` refused the file: "already recorded as bank transaction". No money was wrong.

**Cause.** The import took the missing member for another one.

**Fix.** Such a row counts as unchanged, and credits nobody.

**Test.** `bank_histories::list_with_a_payment_that_was_reversed_while_unmatched_is_accepted`.

**Cost.** None.
