# `validators publish --slices` signed a blocked set

**Found by** an independent test with lying chargers, by a model.

**How it showed.** A file that named two stolen or uninstalled chargers in a set of 3 of 4 was published. Every log switched to it for good.

**Cause.** The command refused only convicted and retired validators.

**Fix.** It also refuses stolen ones, and any set of an installed valley that misses its quorum or its stop threshold without the
uninstalled, outdated, retiring and silent ones. The error names them.

**Test.** `manual_plan_is_refused_if_its_validators_cannot_decide` in `crates/office/office-service/tests/office_service/validators.rs`.

**Cost.** A set can be published for an installed valley only once enough of its keys are issued.
