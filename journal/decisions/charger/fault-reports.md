# How a connector's fault reaches the office

**Decision.** A charger writes all its current faults as one operation in its own log, and the last one is part of the log's state. Commands to a station go through a Unix socket, and stop the paid sessions first.

**Problem.** A report had only a count of faults. A ground fault that lasted a week showed as the number 1, with no connector, cause or alarm.

## Where the faults go

None of the rejected options was built; their figures are estimates.

| Option | Cost | Result |
| --- | --- | --- |
| More fields in `ChargerReport` | It is `Copy`, and inside every decoded operation: 184 more bytes in each. Its encoding is part of the canonical state, which must never change | Rejected |
| An operation without state, for which the office searches the log | Nothing at other chargers. A search after each restart: 6,700 entries for a fault of 100 days at an average charger. The charger needs its own record of what it has reported, and that can disagree with its log after a recovery | Rejected |
| A new kind of gossip beside the logs | Not stored for good, but it needs its own summary, share of the window, signature and flood limit | Rejected |
| **An operation whose last value is in the state** | 8 bytes per log without faults. One fault with an 8-character code is an entry of 18 bytes. The canonical encoding of `Option<DatedReport>` gets a third tag, so no earlier state changes | Chosen |

The operation replaces the whole list. With differences, a reader would need every one since the founding, and a snapshot has only the state.

## Rate

The hourly limit of `ChargerReport` does not suit faults: a technician whose phone has just caused the report of a fault repairs it within the hour, and nobody may come for days. A leaky bucket allows four reports, then one in three hours. A flapping station so costs at most 8 reports of 200 units a day, which five sessions earn. A restart empties the bucket, and the write budget still bounds the total.

## What is not a repair

A station that is switched off after a ground fault is only offline, and a charger that restarts has forgotten the `NotifyEvent`, which OCPP 2.0.1 does not repeat. Both would have replaced the cause by a vaguer one, and restarted the alarm's delay. So the charger merges what it observes with what its log says, and stores nothing else.

That merge alone missed the likeliest case: the RCD cuts the station's power before any phone has come, so the log never gets the cause. The stations' tracker therefore keeps the error codes in memory while a connector is offline or faulted without a code. A successor log starts from the report of the abandoned one.

## Silence

The first version took the treasury's time of the last update, which is by the charger's clock. A charger whose clock is two years behind would have been listed as silent too. The list uses the office's own record of signatures.

## Commands on site

OCPP 1.6 ends the transaction before an unlock, 2.0.1 refuses the unlock, and a hard reset need not report a stop. One rule covers all: request a remote stop, wait for the close, then send the command. The wait ends after 30 s, because a hung station is the one that needs the reset; the usual rule then bills the last reading. The commands are not offered to phones, which would need a technician's key, its revocation, and a new message.
