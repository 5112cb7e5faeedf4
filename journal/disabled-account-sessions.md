# A disabled account's sessions came back

**Who found it.** An independent test of the console, by a model.

**How it showed.** After `staff disable` and `set-role`, the old cookie worked again, with the new role.

**Cause.** A session was checked only against the present role and password.

**Fix.** The account counts how often it was disabled, and a session is valid only for the count at its login.

**Cost.** A column of the treasury.

**Tests.** `test_session_of_a_disabled_account_stays_ended_once_it_is_enabled`.
