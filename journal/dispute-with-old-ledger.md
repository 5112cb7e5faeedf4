# A restored office returned a forgiven advance in a dispute

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After a restore from the mirror, and before the ledger had caught up, a dispute gave back 20 kWh that a retirement had forgiven.

**Cause.** The session came from the treasury, and its forgiveness from the older ledger.

**Fix.** A decision that gives credit refreshes the books first, which fails while the ledger is behind.

**Cost.** Such a decision waits for the ledger, as a refund does.

**Tests.** `restored_office_with_an_old_ledger_returns_no_forgiven_advance`.
