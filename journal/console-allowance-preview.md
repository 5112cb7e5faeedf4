# The preview of allowances accepted what the confirmation refused

**Who found it.** An independent test of the console and plain use, by a model.

**How it showed.** A retired charger or an excessive cap passed the preview.

**Cause.** The checks were in the function that signs.

**Fix.** Both run `check_caps` before anything is signed.

**Cost.** None.

**Tests.** `test_allowance_preview_refuses_what_the_confirmation_refuses`.
