# A split batch was credited again

**Found by** an independent test of bank files, by a model.

**Symptom.** A clerk assigned 70 of a batch of 100. A file then itemized it as 30, 40 and 30, and 170 were credited.

**Cause.** Items were held only if the batch's own row was allocated, and the negative remainder was replaced by the reported
one.

**Fix.** Unless each part is one of the items, all items are doubtful. Only separating one reduces the remainder, and never
below zero. Crediting the items that fit into the remainder was rejected: the first 30 fits, and is the wrong one.

**Test.** `test_holds_the_items_of_a_batch_that_a_clerk_has_split`.

**Cost.** A clerk decides about every item of such a batch.
