# A returned grant changed closed statements

**Who found it.** An independent test of restores, by a model.

**How it showed.** A payment left one member's numbered statement and appeared in another's.

**Cause.** The payment's row was updated in place.

**Fix.** A row of a closed period is voided and replaced in the open one, as `bank assign` does.

**Cost.** None.

**Tests.** `returned_grant_of_a_moved_payment_changes_no_closed_statement`.
