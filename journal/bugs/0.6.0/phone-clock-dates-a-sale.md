# One phone's clock set a sale's date

**Found by** an independent test of [the signed rate and date](signed-rate-and-date.md), by a model. No release had it.

**How it showed.** At an honest charger:

- A phone that was a week slow selected a former payout rate: 30.60 instead of 35.60, without an alarm.
- One purchase of 1 kWh with a clock that was an hour ahead withheld the host's whole period, about 46.00.
- A slow phone after a handover gave its sale to the former host, and `close-period` was refused.

**Cause.** That fix replaced the charger's word by the phone's. For one sale, the log of a wrong phone at an honest charger equals that of a right phone at a tampered one.

**Fix.** Only in the office. Neither party decides alone.

- The books use the charger's date, as release 0.5.0 did. The signed date replaces it only if the office's bounds or the rate rule it out.
- If the sale earns more at the charger's date than at the signed one, a payout correction deducts the difference from that sale's host. It shrinks when a close returns energy. So a tampered charger still gains no payout.
- Any difference in payout, price, VAT rate or host raises `misdated_sales`, once per charger and host. One `correct-payout` decides all of those sales.
- A signed date after the booking is the phone's error, and is ignored. One before the log's newest grant is not: the charger may have logged the payment late.
- An estimated handover stands if the charger's date gives the sale to the new host, who had no control of the charger before.

**Tests.** `signed_pricing` in the office's service. Six failed before the fix, and the one of an equal payout before the alarm covered prices. One of them had asserted that a phone five days slow withholds the payout, and now asserts that the host is paid.

**Cost.** One query of a small table per refresh. An honest host waits for the treasurer for the difference on a disputed sale: 5.00 and 0.01 in the first two cases. A disputed sale keeps the VAT rate of the charger's date.

**Still open.** If the charger's date gives a sale to the former host and the signed one to the new host, the close waits for `first_entry`. The former host's tampered charger would log exactly that.

**Rejected.** Paying by the charger's date and only raising an alarm: a tampered charger would gain by default. Booking the date with the lower payout: the signed rate stays, so a night rate by day still doubles the energy at a host's own rate. Withholding part of a payout: late closes and releases assume that a payout is withheld as a whole.
