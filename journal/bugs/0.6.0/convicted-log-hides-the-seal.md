# A validator never got the sealed head of a convicted log

**Who found it.** An independent reading of the seals, by a model. The harness reproduced it.

**How it showed.** An entry on both branches of a forked, abandoned log was final at one charger, and stayed pending at the others.

**Cause.** A validator ratifies only what it can trace to the seal. One that learned of the fork first took no further entries of that log, and only the office fetched sealed heads.

**Fix.** A charger fetches the sealed heads of a convicted, abandoned log by hash, or the cited head until there is a seal or a waiver.

**Test.** `validator_fetches_the_sealed_head_of_a_convicted_log`.

**Cost.** It keeps that branch in memory, and requests it for as long as nobody has it.
