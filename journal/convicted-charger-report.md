# A convicted charger's report undid its conviction in the wallet

**Who found it.** A model that repeated the fault run of [account reports](decisions/credit/account-reports.md).

**How it showed.** Of 1,314 wallets, one was 6.4 kWh too high: it counted a transfer from a convicted charger that the office had replaced.
Another was 974 Wh too low, because its last report preceded the close of its last session, and it then met only chargers without its account. The earlier 3.8 kWh did not show again.

**Cause.** The phone cannot verify a conviction for an invalid entry, and its last report came from that charger. A charger's own row replaces the shown one.

**Fix.** A log also counts as stopped if its confirmed row says so.

**Cost.** A false conviction by two colluding chargers is shown until two honest ones or the office correct it.

**Tests.** `charger_cannot_deny_its_conviction_that_two_others_have_reported`.
