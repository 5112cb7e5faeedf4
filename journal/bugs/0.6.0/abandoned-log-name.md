# An abandoned log was paid to the host of a charger with its name

**Found by** an independent test of outages, by a model.

**How it showed.** A roster had `dairy`, with index 2, and `dairy#2`. After the log of `dairy` was abandoned, the host of `dairy#2` was owed its earnings.

**Cause.** An abandoned log is listed as `NAME#INDEX`, which a roster may already have. The treasury finds a host by name, and parsed that suffix.

**Fix.** The suffix is repeated until the name is free, and the treasury gets a log's original name from the directory.

**Repair.** The open period goes to the right host after the upgrade. If a closed period has paid such a log, `doubtful_host_rate` asks the treasurer for a correction.

**Test.** `abandoned_log_keeps_its_host_beside_a_charger_with_its_name`.

**Cost.** Once a log is abandoned, each enrolment reads the chargers' names.

**Rejected.** Refusing such names at the founding leaves existing rosters wrong.
