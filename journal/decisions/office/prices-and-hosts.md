# Which price applies, and which host is paid

**Decision.** The latest instruction wins over everything that has taken effect since its date. A VAT rate that was not
given is inherited until the price takes effect. A session's earnings belong to the host at its start.

## Prices (M7)

The tariff with the latest start won, so a price "from today" (midnight) lost to one set "at once" that morning.
Moving "today" to "now" would have fixed that case only, and left today's bank payments, which are dated midnight or
noon, at the old price. Tariffs are cancelled instead. They are never deleted, because sessions name them. The same flag
withdraws a scheduled price, and replaces the special rule by which any started tariff beat the first one.

0.2.0 copied the VAT rate when a price was entered. Inheriting at every read would change closed statements, so the copy
is updated only while the price is scheduled. Migrated prices count as explicit: 0.2.0 did not store the difference.

## Hosts (M10)

A warning in the preview would have left the money with the wrong host, and refusing a change until the close would
block the correction of a typing error. So a change records the former host's share per tariff, and a view divides the
charger's payout. The payout itself is still rounded once per charger, and the journal is unchanged.

The first version divided only what was booked at the change. A model's review showed that the new host then got the
pending sessions and released payouts, and paid for the energy that a late close returned. A change now stores its time and
the held length of the log. The length alone misses entries that have not reached the office, and the time alone trusts
the charger's clock for entries that have. A session in the very minute of the change that is not held goes to the new host.

Refusing to close a period without hosts would let one charger stop 40,000 statements. Such a host's statement is
numbered when the host is set, which needed a table without the rule of one statement per payee and period.

A first version of the view doubled every payout: during the close, a period is in both `payouts` and `open_payouts`.
Four test files caught it.
