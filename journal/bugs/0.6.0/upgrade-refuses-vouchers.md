# The upgrade made a charger refuse its vouchers

**Found by** an independent test of the fix for [a new valley's records](records-of-a-new-valley.md), by a model. It is fixed for a cooperative with one valley, and **open** for any other.

**How it showed.** A charger had started from a snapshot under 0.5.0, and redeemed vouchers. From its upgrade on it answered each older one with "recovering its history after a disk fault", until a phone came from the office. Its neighbours had pruned the records that it requested.

**Cause.** A snapshot of 0.5.0 may omit a voucher's block, and the charger distrusted every one.

**Fix.** 0.5.0 omitted a block only if another valley's snapshot had made the validators prune or skip it. So where the directory has one valley, any snapshot decides on vouchers (`collect_awaited_records` in `own_records.rs`). The charger still fetches the records, because a recall needs the top-ups that only a complete snapshot lists.

**Tests.** `incomplete_snapshot_of_the_only_valley_decides_on_vouchers_without_the_office` in the harness's `pruned_records.rs`. The case with two valleys is the expected failure `upgrade_refuses_vouchers_until_office_is_reached.py`.

**Cost.** None.

**Options that failed** for several valleys. Each can let a blocked voucher pay; we found that by reading the code of 0.5.0.

- Trusting a snapshot that lists the voucher's page. Validators fetched a pruned page again when an entry cited it, but not the later block.
- Trusting a valley that had entries before the page. A plan could give it validators that had pruned, or that had started from a neighbour's snapshot, before its first snapshot. No snapshot says when the first one was built, or by whom.

**Not tried.** The office could sign one record per charger that lists all its blocks. A charger would then wait for that record alone. It needs a new kind of record.
