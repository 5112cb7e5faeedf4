# Two equal purchases shared one receipt

**Who found it.** Independent tests of the clients and of the core, by models.

**How it showed.** A wallet and its restored copy bought 20 kWh at two connectors at once. Both got the same receipt,
and one connector never started.

**Cause.** Both payments had the same channel position, so the charger took the second for a repetition.

**Fix.** A payment voids the driver's other open offers, whose payments are refused with `InvalidPayment`.

**Cost.** None.

**Tests.** `equal_purchases_of_two_phones_do_not_share_a_receipt`.
