# A new key voided a transfer that was shown as on its way

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** After "Lock out other phones", a trip's 40 kWh stayed "on its way" for days and never arrived.

**Cause.** The wallet kept a travelling order of the old key, which a source with the new key ignores.

**Fix.** It signs the open orders again, and repeats them at the next contact. Until then the app says so.

**Cost.** A source must [recognize an order that it has executed](order-executed-under-two-keys.md).

**Tests.** "a transfer that a new key has voided is sent again".
