# The office's answer omitted a cancelled replacement

**Who found it.** An independent test of the clients, by a model.

**How it showed.** After `retire --cancel`, a wallet showed 100 kWh as stranded, and a top-up went to the abandoned successor.

**Cause.** An answer had the records of successors only for retiring chargers. After the cancellation the charger was none, so only gossip brought the withdrawal.

**Fix.** Every answer has the withdrawals of successors.

**Cost.** About 80 bytes in each answer per cancelled replacement. The wallet's usual chargers and plans stay at the successor until the driver changes them.

**Tests.** `answer_withdraws_a_replacement_that_an_earlier_one_has_named` in the harness's `office_answers.rs`.
