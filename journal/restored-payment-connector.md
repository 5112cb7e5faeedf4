# A restored payment gave its connector to another phone's session

**Who found it.** A review of the code, by a model.

**How it showed.** A session at connector 2 was shown at connector 1.

**Cause.** A receipt does not name its payment, and the wallet took the connector from the unanswered payment of its backup.

**Fix.** A recovering wallet takes the connector from the charger's report, unless it has sent the payment since it was opened.

**Cost.** Such a receipt has no connector if its session has ended. Within a day it can still get the unanswered payment's time, until the office has booked it.

**Tests.** `restored_unanswered_payment_does_not_give_its_connector_to_the_session_of_another_phone`.
