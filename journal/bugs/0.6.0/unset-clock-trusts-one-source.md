# An unset clock trusted a single source

**Found by** an independent test of [an earlier fix](one-phone-sets-the-time.md), by a model. The first two failures were regressions of that fix.

**How it showed.** At a charger whose clock had fallen back before the founding:

1. After nine idle days and an immediate restart, its only member was billed at a price that had ended.
2. A sale was dated a year ahead, because the charger's or the office's clock had once been fast. After 70 public records, one was dated before its grant. The honest host's payout was withheld.
3. One member with two wallets chose the date, and so the price.

The earlier fix had also changed a correct test to use two members, which hid the first failure.

**Cause.** Only a contact stored the time. The supposed lower bound was the maximum of three dates, each from a single clock. The search for a dated record ended after 64 public ones. The median counted wallets.

**Fix.**

- The service stores the time every hour, also without contacts.
- That time moves only as far as two sources both require: the last visitor's clock, and the charger's clock or, if that is unset, a signed date. So a wrong clock of the charger, of the office or of a phone does not move it alone.
- The buyer's own grant needs no confirmation, since the buyer could withhold that. Nor does a signed date at a charger that has stored no time yet.
- The search skips public records.
- The median counts each member once, by the hash in the wallet's key record. A wallet without one counts alone.

**Tests.** `unset_clocks` in `office_service`, and `charger_time` in the harness. `charger_with_an_unset_clock_applies_a_scheduled_price_and_is_paid` has one member again, and one more line, which stands for the service's timer. No test waits for the timer's thread. The first failure's script passes on real processes if it waits for that.

**Cost.** One write of a register per hour, and one read of a key record per member's contact. A restart loses up to 70 minutes beyond the outage.

**Open.** After a power cut that spans a price change, the ended price applies until two members have visited, or a later private record or grant arrives. The phone shows that price and needs the driver's consent if it is higher. The alarm `misdated_sales` shows the sale if its driver has signed the date, but nothing refunds the difference. A buyer's grant that the office has dated ahead still misdates sales until two members have visited.

**Rejected.**

- Letting one member's clock advance the time, alone or with anonymous phones. The charger cannot tell an honest member after a long outage from one who claims a later date after a short one, to get a scheduled lower price. For that reason the test above cannot hold without the timer.
- Bounding the members' median by the stored time. Two members could then not correct a time that is too late.
