# A dispute at a convicted charger was credited twice

**Found by** an independent test of the console, by a model.

**Symptom.** The whole payment was given back, the close became final after all, and its unused part was offered too. A
receipt's page likewise said "not billed" of a session that was then billed.

**Cause.** Both assumed that a stopped log gets no further final entry.

**Fix.** What a close returns after the decision counts as compensated, so it is neither offered, replaced nor refunded.
Waiting for the close instead could take forever. The page names the condition under which a session is still billed.

**Test.** `close_that_becomes_final_after_a_dispute_returns_no_credit_again`.

**Cost.** While such a session has no close, each round of duties refreshes the index twice.
