# After a stop on a full phone, a payment failed without a message

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The form showed no error, and replaced the typed 10 kWh by 100.

**Cause.** The failed payment discarded the unstored end of the session. The screen then asked about a second car, which unmounted the form.

**Fix.** A form stays once the driver has tapped its button.

**Cost.** The stopped session counts as running until the next poll, as it does after a reload.

**Tests.** "a payment that fails after a stop on a full phone shows its error".
