# A charger that had lost its carried build never sold again

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** A charger with the package of 0.4.0 had installed a later release by phone, sold at a tariff, and lost its data directory. The package could not read its own log, so it refused every sale and wrote no report. The treasurer published the release again, and the office withdrew it in its next round of duties.

**Cause.** Two mistakes, of which the first hid the second.

1. The office ended a publication once every charger's last report named its version. Those reports can be older than the loss.
2. A trial writes the fallback's ledger format, so it quotes the base price, which phones refuse under a lower tariff. Without a sale it fails. It also fails at its first snapshot if a log has an operation that the fallback cannot read.

**Fix.** A publication lasts until its end, or until `withdraw-release`. If the fallback lacks the active format, a trial needs an available connector and a complete contact, but no sale; the self-test still sells. A build that has passed on this charger before then serves nothing and writes nothing: it reports its earlier pass until the supervisor's hour is over. The candidate decides that, because the supervisors of 0.4.0 and 0.5.0 cannot be changed.

**Rejected.** Withdrawing only on reports that are newer than the publication: chargers report only changes, and the lost one cannot report at all. Serving during the repeated trial: each of the fallback's write checks is one more way to fail for good.

**Repair.** Publish the release again.

**Tests.** `tests/upgrade/test_lost_build.py`, with the real package of 0.4.0; both tests fail with 0.5.0. `office_withdraws_a_release_only_at_its_end_whatever_the_chargers_have_reported` replaces a test that asserted the early withdrawal.

**Cost.** Phones carry a finished release in their spare bytes until its end, 60 days by default, and chargers store it that long. A charger that gets its build back serves nothing for `trial_duration_s`, an hour.
