# New seeds on release 0.5.0

These ran on commit 99e065ea, after the last change of the product. None of the failures has been traced or fixed.

| Run | Result |
| --- | --- |
| The recorded checks `test_ledger.py` and `test_money.py`, seeds 101 to 104 | All eight pass |
| `test_robustness.py`, the same seeds | Seed 102 ended with `C5 does not start: error: file own-guard is corrupt`, at the start after a damaged register. Six repetitions passed. The run's files were not kept |
| All swarms, seeds 95000 to 95039 | 72 of 77 tests pass |

| Swarm | Seeds | Failure |
| --- | --- | --- |
| Tariffs | 95015 | `credit_conserved`: 223,400 Wh granted in the balances, and 200,000 in the recorded grants. The run has a restore and convictions, so a replacement that the testbed did not record is one guess |
| Vouchers | 95004, 95022 | An entry is final at one charger, and not at another by the end |
| Lifecycle, rollout | 95030 | An honest log stalls at 67 of 69 entries |
| Restores without ballots | 95030 | The same script and stall |
| Flood of requests | 95008, 95032 | The known further valley |

The first three rows fail in the same way at commit 42580adb, and have expected failures.
