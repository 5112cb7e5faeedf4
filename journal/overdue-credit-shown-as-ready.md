# Credit that had not arrived was "Ready to use"

**Who found it.** An independent test of the app in a browser, by a model.

**How it showed.** Six days after an order that no phone had carried, the app listed the credit at its destination,
which refused the sale.

**Cause.** The balance counted a transfer as arrived once it was due.

**Fix.** Only a report of its finality makes a transfer available. The app and `phone balance` say that an overdue one
is not confirmed.

**Cost.** Credit that has arrived is shown as in transit until the next report.

**Tests.** `overdue_credit_stays_in_transit_in_the_balance`; in the browser, "overdue credit is not shown as ready".
