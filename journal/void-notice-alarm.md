# A retirement that a later sale had voided raised no alarm

**Who found it.** An independent test of the core, by a model.

**How it showed.** A validator kept running after its `--last-entry` notice, as told, and sold once. After 130 days it was not retired,
its credit was not replaced, and only the charger's page in the console said why.

**Cause.** The alarms covered every other wait without a limit, but not this one.

**Fix.** `retirement_delayed` asks for a new notice. The office cannot choose the last entry itself, because the charger may still sell.

**Cost.** None.

**Tests.** `sale_after_the_last_entry_raises_an_alarm_until_a_new_notice`.
