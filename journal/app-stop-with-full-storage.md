# With full storage the app could not stop a session

**Who found it.** An independent test of the clients, by a model.

**How it showed.** "Stop charging" answered that storage is full, and the session went on.

**Cause.** The worker discards a step's output if its commit fails. That is needed only for payments and orders.

**Fix.** A stop or a poll that fails so is repeated without orders, and its writes wait in memory for the next commit. A full disk, which browsers report as any other failed write, counts like an exhausted quota.

**Cost.** What such a contact has learned is lost if the app closes before there is room. The next report has it again.

**Tests.** "with full storage the app follows and stops a session".
