# The fixes of severity 1 after 0.5.0: costs, tests and open leads

Each fix has [its own file](../bugs/0.6.0). This one has what concerns them together.

## Cost

d73ef92a against 5a5758be, alternately, three runs each, as release builds on an otherwise idle 32-core AMD EPYC. The two commands ran at the same time. Figures are medians with their ranges. The later fixes of clocks, host rates and idle valleys are not included, and the office was not measured.

```sh
cowbridge sim SCENARIO --threads 24   # medium-faults, seed 104
RAYON_NUM_THREADS=4 cowbridge-benchmark --days 3 --daily-contacts 400 --voter
```

| | 0.5.0 | With the fixes |
| --- | --- | --- |
| Finality, p50 / p99 | 45.2 / 68.6 h | 45.2 / 68.3 h |
| Bytes per session until final | 6.24 | 6.26 |
| `sim`, user CPU seconds | 1,937 (1,852 to 2,004) | 2,058 (1,875 to 2,266) |
| Validator, CPU seconds per day | 6.91 (6.75 to 7.05) | 7.43 (7.05 to 7.76) |
| Validator, peak memory | 90 MB (89 to 90) | 93 MB (93 to 94) |
| Validator, bytes written / learned | 1.64 | 1.98 |
| Receipt latency, p50 / p99 | 206 / 223 ms | 206 / 223 ms |

That workload has an echo rule and no tariff. [Fast quorums](../bugs/0.6.0/fast-path-and-stricter-owners.md) and [signed rates](../bugs/0.6.0/signed-rate-and-date.md) have the two larger costs.

## Independent tests

Three tests of 0.5.0, by models, found 25 new bugs, two of them of severity 1. Four further ones took the fixes, and found 22 regressions or incomplete fixes, three of severity 1. Two more took the repairs of those. The one of the books found seven bugs of severity 2, which are fixed: [four of disputed sales](../bugs/0.6.0/stored-deduction.md), [a late sale's date](../bugs/0.6.0/late-sale-date.md), [a renaming](../bugs/0.6.0/partly-reverted-renaming.md) and [a moved correction](../bugs/0.6.0/moved-closed-correction.md).

The one of the charger found four, which are open too. The second and the last are regressions against 0.5.0.

| Script | Cause, by reading |
| --- | --- |
| `lost_entries_block_ratification` | `seals.rs` allows no ratification while the cited head cannot be traced. [Fixed](../bugs/0.6.0/cited-head-blocks-ratification.md) |
| `clock_step_misdates_sales_after_power_cut` | `clock.rs` takes a step of under 90 days for elapsed time |
| `desk_enrolled_member_sets_unset_clock` | Such a phone's key record names no member |
| `future_entry_undoes_pruning_of_idle_valley` | `coverage.rs` takes that entry for a recent one |

The tests also read the changed tests. Four were weaker than before, and [are strict again](../bugs/0.6.0/weakened-checks-of-agreement.md). These still are:

- `concurrent_key_changes` no longer covers joint keys under format 4.

The test of a reading's rates expects `wrong_rate` again, unless the office states exactly the booked rate. With that statement the audit still passes, and lists the amount as `host_rate`: no signed record shows which entries are whose.

## New seeds

After the last change to voting, 150 new seeds each of the main swarm and of three themes of the lifecycle swarm passed, as did 300 each of `split_validators`, `random_forks` and `honest_claims`. These failed earlier, and [their tests are repaired](../bugs/0.6.0/weakened-checks-of-agreement.md):

| Swarm, seed | Failure | Cause |
| --- | --- | --- |
| Main, 610055 | `proofs_everywhere` | The test's: the first charger finds the fork 23 hours before the trace ends, and eight of nine have the proof by then. The trace should continue, as after a late entry |
| Lifecycle with abandonments, 83150 | A refused enrolment | The test's: the set has one retired and one convicted member of four, so the refusal is right |

## Leads, from reading

- False accusations can cost a low-traffic charger 17 replays in one step.
- Any change in the first charger's last progress row makes some failures of `check` inconclusive.
- A correction of a charger's clock by under 90 days counts as elapsed time. A snapshot under ten weeks ahead is not replaced.
- Without the file `last-time`, or through the buyer's own grant, one record of a fast office clock sets an unset clock's time.
- A reverted build waits in its slot while a published file does not apply to the running build, which now lasts until the publication's end. Above an outdated package, a build that was reverted for crashing passes again, even if it is withdrawn.
- Seen once under load, and not traced: a wallet 39.6 kWh too low after 31 idle days, and eight refusals after twelve abandonments.
