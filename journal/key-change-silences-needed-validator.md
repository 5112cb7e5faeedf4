# A key change silenced a retired validator that a log needed

**Found by** a known issue of release 0.3.0, reproduced by a model.

**How it showed.** A retired validator of a set of 3 of 4 kept running. The key change excluded it, another validator failed, and the logs
that had not switched never finalized again.

**Cause.** Every key change excluded every retired charger, and no node carried a key for one.

**Fix.** No change excludes a retired validator while a needed set has no slack without it, and nodes carry its key. Release 0.3.0 does not,
so a batched change waits until format 4 is active. A change after a theft never waits.

**Test.** `key_change_spares_a_retired_validator_while_a_log_needs_it` in `crates/testing/harness/tests/harness/needed_validators.rs`. The
lifecycle swarm now changes keys in every run.

**Cost.** Such a charger can read the ledger for longer: until the logs have switched, or for a week of traffic after it is switched off.
