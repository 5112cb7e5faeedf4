# A return with a date after its ID could not be paid again

**Found by** an independent test of the fixes, by a model.

**Symptom.** `bank return` refused a credit with charges whose message was `...-1 09.01.2027`, and no command could name its transfer.

**Cause.** Whitespace was removed to join wrapped lines, so the message also had the ID `...-10`.

**Fix.** An ID ends neither within a number nor in the start of a date. For what stays ambiguous, `bank link` takes a credit and
its transfer.

**Test.** `test_return_less_charges_may_have_a_date_after_its_id` and `test_clerk_links_a_return_that_matches_several_transfers`.

**Cost.** None.
