# "Change my password" did not limit wrong attempts

**Who found it.** An independent test of the console and plain use, by a model.

**How it showed.** It answered any number of wrong current passwords.

**Cause.** Only the login page had the throttle.

**Fix.** Both check passwords through one function and share its count.

**Cost.** None.

**Tests.** `test_password_change_throttles_wrong_passwords`.
