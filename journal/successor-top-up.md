# A top-up avoided a replaced charger's successor

**Who found it.** An existing browser test, after the office's answers began to name retiring chargers.

**How it showed.** The top-up went to other chargers, and the replaced charger's credit stayed "Ready to use".

**Cause.** The wallet avoided the replaced charger as a retiring one. It learns of a successor only from a grant that the office redirects there, or from gossip.

**Fix.** The answer carries the records that name and enrol the successors of retiring chargers.

**Failed attempt.** The answer omitted a charger whose successor can hold credit. An independent test then saw a wallet move 87 kWh of a new top-up to the dead charger.

**Cost.** A third frame in the answer file, during a replacement's grace period.

**Tests.** "a top-up goes to the successor of a replaced charger, whose credit is not shown as ready", and `answer_without_a_grant_names_the_successor_of_a_replaced_charger`.
