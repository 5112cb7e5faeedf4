# Hosts were paid another host's rate, or none

**Found by** an independent test of the money, by a model.

**How it showed.**

| Case | Paid | Due |
| --- | --- | --- |
| A name is corrected one charger at a time | 120.00 | 144.00 |
| A host gets a charger back | 10.00 | 30.00 |
| A clock that was ahead is set at a handover | 40.00 | 72.00 |
| `takes_earnings` after one sale with an early date; each later audit failed | 40.00 | 72.00 |
| The first host is imported after the sales | 30.00 | 36.00 |

Two sales of one minute could not have different hosts' rates, and a corrected name lost its VAT number.

**Cause.** Rates belonged to chargers and dates, and tenures to log entries. Each change of hosts signed backdated rates to keep the two in step, which needs dates that rise with the sequence number, and a second charger from which to copy the rate.

**Fix.** A host owns a schedule of rates. The log and the sequence number select the host, and the date selects within that schedule (`HostRates`). Rates and renamings are events in the office data of `ChangeHost` records, so a restore gets them back and no ledger format changes. The public records only publish each charger's rates from now on. The close notes each sale whose host has another rate, and both audits list its difference as `host_rate`. Without that note, or if the signed total disagrees, it is still `wrong_rate`.

Whether `takes_earnings` is a renaming follows from the state after the import, so a split import ends like a whole one. An ambiguous one is refused until `is_renamed` decides it.

**Repair.** See [the upgrade of hosts' rates](host-rate-upgrade.md), which replaced the first attempt. A closed statement without its VAT number stays as it is.

**Tests.** `host_rate_histories.rs` compares random handovers, renamings and clock errors with a model of each sale. `host_identities.rs` has the single cases and the repairs.

**Cost.** With hosts' rates: one more lookup per sale, one more pass over the period's sessions at the close, one over all closed sessions after the upgrade, and one record more per change of rates. A host's file that has such notes is of version 2, which the audit of 0.5.0 refuses.

**Rejected.**
- Public records of rates by sequence range. They need a new ledger format, and an audit would fail until phones have carried them. The office could sign any range, so they prove no more than the signed total.
- Refusing every `takes_earnings` for one of several chargers. It is also how one charger gets its true host.
- Copying the bank account to a corrected name. If that is another host after all, the money goes to the wrong one.
