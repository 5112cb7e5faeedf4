# A poll that overlapped a purchase made its retry pay twice

**Who found it.** An independent test of the clients, by a model.

**How it showed.** With the bindings, a poll's offer arrived after a purchase had sent its payment. The link broke, and
the retry paid again.

**Cause.** Any offer cleared the unanswered payment, also one that predated it. A receipt that two contacts delivered
was stored and counted twice.

**Fix.** A contact settles only the payment that it has sent or asked about. A purchase whose offer predates another
contact's payment is refused.

**Cost.** The later of two overlapping purchases at one charger must be repeated.

**Tests.** `offer_that_predates_a_payment_does_not_answer_it`, `receipt_that_two_contacts_deliver_is_counted_once`.
