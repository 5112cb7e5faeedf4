# A replacement's preview did not show its allowance

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** The console signed the successor's cap, and so raised the possible loss, without showing it.

**Cause.** The dry run returned before the cap was computed, and the page never rendered it.

**Fix.** The cap is computed first, and is part of the preview.

**Cost.** None.

**Tests.** `test_replaces_a_charger_and_repeats_the_download` in `tests/office/test_console_installation.py`.
