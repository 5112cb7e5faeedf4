# The app joined without its offline copy

**Who found it.** An independent test of the clients, by a model.

**How it showed.** With 1 MB of quota it showed credit as ready, and then did not open without internet.

**Cause.** Nothing checked that the service worker was installed, and nothing repeated a failed installation.

**Fix.** The app repeats the installation, and Home says that it does not open offline until that has succeeded. No code can store an app that does not fit. Joining is not refused, because the account is intact and works once there is room.

**Cost.** None.

**Tests.** "the app says that it has no offline copy, until it has stored one".
