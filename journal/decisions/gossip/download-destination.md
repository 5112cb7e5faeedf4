# Downloads by destination

**Decision.** In a short window, an authenticated phone names the valley that it visits next. Its download omits the authorizations that this valley has no validator for, or that four fifths of its
validators claim to have echoed, and defers the valleys on its side. [The rules](../../../docs/reference/gossip.md#priorities).

**Problem.** In `full` at 250 kB, authorizations take 38 of the 150 kB of entries and statements in a download. They travel until a blocking set has accepted the entry, about two days after the
local validators have echoed it, and also towards valleys that discard them.

## Results

Hours at p50 / p99, one run each. The proxy is `full --chargers 300 --days 4 --drain-days 7 --window-bytes 70000`.

| Proxy | Before | After |
| --- | --- | --- |
| Seed 1 | 79.6 / 139 | 73.4 / 124 |
