# A blocked account's backup showed no address of the office

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** A new phone said "can no longer pay", and named no one to ask.

**Cause.** Only a successful reply held the address.

**Fix.** A refused app fetches `GET cooperative`.

**Cost.** The contact and the chargers' addresses are public. Every member and every label had them.

**Tests.** "a restored backup of a blocked account shows the office's address".
