# An abandoned request and its retry both moved credit

**Found by** a model that reproduced a documented limit.

**Symptom.** A stop of 30 kWh got 60: the road to the first source was closed for a week, and the wallet used another.

**Cause.** A shared nonce makes two requests exclusive only at one source.

**Fix.** With the retry, the wallet signs a withdrawal: an order with a limit of 0 and the next nonce. It travels like a request. The source stores it in `void-requests`, and
handles it before any request. A request that is over 3 days old waits for a purchase, which gives the withdrawal time to arrive. Earlier releases forward it, and as sources decline it.

**What cannot be fixed.** A source that executed the request and was then cut off looks, to the wallet, exactly like one that never got it. A wallet that funds
the stop in the second case therefore moves the credit twice in the first. The surplus stays the driver's. Never retrying elsewhere would strand a driver for a dead source.
Letting requests expire has the same gap, and fails valleys where every request takes weeks.

**Test.** `daily_contacts_during_an_overdue_transfer_send_the_credit_once`, which used to expect 60 kWh on one route, and `withdrawal_that_overtakes_its_request_voids_only_that_one_also_across_a_restart`. `source_that_executes_a_request_and_is_cut_off_causes_no_second_transfer` is expected to fail.

**Cost.** One more entry per such retry, and one more file at the charger.
