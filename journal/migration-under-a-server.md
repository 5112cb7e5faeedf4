# A report migrated the treasury under an old server

**Who found it.** An independent test of upgrades, by a model.

**How it showed.** The server of 0.2.0 went on inserting rows of its own schema, and a payment counted twice.

**Cause.** Reports opened, and so migrated, the database without the office's lock.

**Fix.** A report takes the lock to migrate. It waits for another command, and fails with advice if a server holds it.

**Cost.** After an upgrade, reports fail until the server has been restarted.

**Tests.** `test_report_does_not_migrate_under_a_running_server`.
