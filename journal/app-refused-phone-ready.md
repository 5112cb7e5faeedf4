# A refused phone was told that its credit is ready

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** Offline, a blocked phone read "150 kWh ready here", and was then refused.

**Cause.** The form ignored that the charger had sent no report.

**Fix.** Without a report it names no amount, and says why.

**Cost.** None.

**Tests.** "a phone that the charger knows as blocked is promised no credit".
