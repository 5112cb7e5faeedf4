# The upgrade of hosts' rates changed correct books

**Found by** an independent test of [the fix of hosts' rates](host-rates.md), by a model, before any release had it.

**How it showed.**

| Case | Paid | Due |
| --- | --- | --- |
| One charger gets its true host, and the former host later leaves the other one | 108.00, under the former host's VAT number | 90.00 |
| A host whose rate 0.5.0 had ended gets a charger again | 30.00 | 90.00 |
| One manual correction covers two chargers | 78.00 | 72.00 |
| A manual reference starts with `host-rate-`; `HOST-RATE-2` stopped every close | 84.00 | 72.00 |
| A renaming after the upgrade merges two schedules | 40.00 | 32.00 |
| A restore loses a first host, who is imported again | 30.00 | 36.00 |
| A renaming is reverted, or answered with `is_renamed=no` | 36.00 | 30.00 |
| The treasurer follows `doubtful_host_rate` after a handover | 6.00 to the new host | 6.00 to the former one |

A VAT number that had been removed with `none` came back. A review then showed that an office could hide an underpayment from both audits: it marked the sale as corrected and stated the booked rate, and the listed amount was 0.

**Cause.** The first conversion guessed which records of 0.5.0 were decisions, judged past imports by the hosts at the time of the upgrade, and booked whatever followed. A renaming could not be reverted, and a doubt had no payee.

**Fix.** The upgrade applies only what the records establish, and asks about the rest.

- It replays them in order under the definition of 0.5.0: a host's rate is the published one of the charger that they have held longest, and it ends with their last charger. It stays if that handover is in the open period, where it can still be reverted.
- A new name gets the former one's rates if 0.5.0 left them published, or if at that point of the replay it had taken all chargers that were not replaced within one period, for which 0.5.0 promised that. Any other possible renaming is an alarm, which `is_renamed` answers. No VAT number is copied without that answer.
- A closed difference is booked only if it is in the host's favour, the rate had not lapsed, the payout was not withheld, and none of the host's chargers has a later manual correction. Otherwise the alarm names a reference, under which `correct-payout` pays that host. A table identifies these references, and no prefix does.
- A renaming has a signed reversal, which is refused once a close has paid the new name.
- The audits list the stated rate's difference from the signed one, and the booked rate's from the stated one. The two add up to the whole difference.

**Tests.** `legacy_host_rates.rs`, and the audit and the two reversals in `host_identities.rs`. The stores that the 0.5.0 executable leaves in the five cases of the first fix get the same corrections as before.

**Cost.** One pass over the records of rates for each past handover, once, and one lookup for each imported first host. Not measured at full size. The treasurer gets a question for each past correction of a host that left a rate or VAT number behind, even if that was intended.

**Limits.** `is_renamed=no` does not take back a rate that the upgrade has left with a name; `set-host-rate` ends it. A sale whose difference is booked or listed is not compared again after a later renaming. The audits do not check that a correction follows a `corrected_rate`.

**Rejected.**
- Counting a replaced charger as one that the former name has kept. In 2 of 30 random histories a whole renaming then paid the base payout until the alarm was answered.
- Giving any `correct-payout` at a charger to the host of an open doubt. An unrelated correction for the new host would go to the former one, and end the alarm.
- Listing every difference. Most follow from a rate that was published for the same host at the same date.
