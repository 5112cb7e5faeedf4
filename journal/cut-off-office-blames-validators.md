# A cut-off office reported all other validators as silent

**Found by** the author of the alarms, a model, as a known limit.

**How it showed.** With the office's own valley cut off, `validators_weakened` named every validator outside it. A due retirement of
one of them was no longer held back, because that of a silent charger never waits.

**Cause.** Silence was judged per validator, and the pattern of all of them was ignored.

**Fix.** If silent validators block a set while the office hears one valley of three or more, those outside that valley are listed as
`cut_off`, and one `no_updates` alarm names the valley. Retirements and key changes take them to be running.

**Test.** `office_that_hears_only_its_own_valley_blames_and_retires_no_validator` in
`crates/testing/harness/tests/harness/needed_validators.rs`.

**Cost.** If all other valleys really are destroyed, the retirements of their validators wait. With two valleys, or with two on the
office's side, nothing tells a closed road from failures, and the validators still count as silent.
