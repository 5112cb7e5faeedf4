# An interrupted `phone init` could not be repeated

**Found by** an independent test of power cuts, by a model.

**Symptom.** A repeated `phone init` or `phone restore` failed with "is not empty". The bindings' `restore` could leave a wallet with a random key.

**Cause.** The wallet was saved first with a fresh key, then as configured, and the roster file last.

**Fix.** The wallet is built in memory, and saved once, after the roster file. A directory that has only the files before that write is accepted.

**Test.** `test_interrupted_wallet_creation_can_be_repeated` in `tests/power`.

**Cost.** None.
