# Phones kept a withdrawn version of the app

**Who found it.** An independent test of the clients, by a model.

**How it showed.** After the office went back to an earlier package, phones never switched.

**Cause.** The file server answered `If-Modified-Since` with 304 for any older file.

**Fix.** The member API ignores that header.

**Cost.** Each check for an update downloads the service worker's script, about 2 kB.

**Tests.** "phones download an earlier version whose files are older".
