# An activation stopped finality where phones of 0.2.0 were the carriers

**Found by** an independent test of upgrades, by a model.

**Symptom.** After an unforced `activate-format`, sales stayed pending.

**Cause.** From then on chargers sign statements of version 3, which no phone of wire version 2 can carry. The command looked only at chargers.

**Fix.** The office stores the wire versions of its last nine contacts, and refuses while most are older. Signing version 2 for longer was rejected: the next step of the upgrade adds an echo rule, under which only version 3 counts. Chargers cannot report their phones either, because a report has no such field before format 3.

**Test.** `test_activation_waits_while_most_phones_would_carry_no_votes`.

**Cost.** A small write per contact at the office, while versions are mixed. The office sees only the phones that contact it, so one valley can still have only old phones.
