# A lost relay cache showed good credit as stranded

**Who found it.** Independent tests of the wallet and of long histories, by models.

**How it showed.** After a device restore without `relay`, 80 kWh at a charger that had joined later was "out of
service".

**Cause.** Later enrolments were stored only in the relay register, and an unknown charger counts as stopped.

**Fix.** The public records have a second copy, `public-records`, which is written when they change.

**Cost.** One more file on the phone.

**Tests.** `phone_knows_a_late_charger_without_its_relay_cache`.
