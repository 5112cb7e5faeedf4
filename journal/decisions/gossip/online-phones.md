# The office relays for online phones

**Decision.** The office asks for and passes on the authorizations of every valley. The app contacts it after a stop, and
otherwise every six hours while it is open. `sim`, `cluster` and the limit replay `online.csv`; no check relies on it.

## Problem

The app handed updates to the office only after a stop, so a driver who topped up at home carried nothing new to the next
charger. And the office, which is in no valley, relayed entries without authorizations, so no validator could vote for them.

## Measurements

`medium --seed 1 --online-interval-days 14`, one run each, p50 / p99. The limit is 26.6 / 42.8 h.

| The office relays | Time to finality | Ratio to the limit |
| --- | --- | --- |
| Entries and statements | 32.5 / 48.5 h | 1.22 / 1.13 |
| **Authorizations too** | 27.7 / 44.2 h | 1.04 / 1.03 |

Not measured: other seeds, and `full`. There a day of entries with all authorizations exceeds one window, so the office's
download may have to prefer the authorizations of the phone's own region. The six hours bound the driver's data use, and
were not tuned.

In the limit the office is an extra node. Counting an online contact as a visit to the first charger would have let that
charger vote while it is stopped or tampered with.
