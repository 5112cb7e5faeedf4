# Polls out of range used up the browser's connections

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** After 500 failed polls, stopping and paying failed until a reload.

**Cause.** Each poll made an `RTCPeerConnection`. Chromium allows 500, and counts a closed one until it is collected.

**Fix.** After a failed poll, the app probes the address by restarting ICE on one connection, which it replaces after 50 probes. A contact follows only an answered probe. A longer interval would only have postponed the limit.

**Cost.** A reading resumes up to 3 s later. The limit is now about 25,000 probes, or six days on screen and out of range without a reload.

**Tests.** "the app follows and stops a session after 520 polls out of range", and "follows a session again after leaving its Wi-Fi" in Chromium and Firefox.
