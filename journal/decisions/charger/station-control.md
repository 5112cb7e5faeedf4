# Holding a station to a prepaid amount

**Decision.** A station gets a relative cutoff that is renewed after each reading, and a remote stop that assumes its maximum power. Commands are derived from the stored
state.

Neither OCPP 1.6 nor 2.0.1 has an energy limit, and a station keeps charging when its central system dies. The figures
below are arithmetic for a 22 kW connector, 10 s samples and 5 s of stop latency. Nothing was measured on hardware.

## The fail-safe profile

| Option | Loss if the link fails | Effect on a 3.7 kW car |
| --- | --- | --- |
| No profile | The whole battery | None |
| One cutoff at payment / maximum power | None | It gets 17% of what it paid for. |
| An absolute cutoff, renewed | Depends on the station's clock, which may read 1970 | The same dependence |
| **A relative cutoff, renewed after readings** | 30 s of margin (183 Wh) | None while the link is up |

The renewed cutoff first counted from the remote start. A car that was plugged in 100 s later got 568 Wh for 200. It now
counts from the start's arrival, unless that start may have waited in an offline queue.

## The early stop

Measured power would stop a slow car closer to its payment, but a car may raise its power between samples, and not every
station samples power. The maximum power needs no such assumption. It leaves at most 92 Wh undelivered, which the close
returns.

## Commands are derived, not queued

Each poll derives the next call from the stored sessions and transactions, so a restart and a reconnection need no
recovery code. A remote start can therefore be sent twice. The tag binds one transaction only, and a rejected start
never closes a session, because its first copy may have succeeded.

## Timeouts

A plain start timeout would refund a driver whose station started and then lost its link. Once the remote start is sent,
the short timeout runs only while the station is connected.

One rule was wrong. A transaction expired when its connector's status was `Available` and no message had come for 180 s.
The test of a silent meter showed that a status from before the start satisfied this, so the session closed at 0 Wh and
no remote stop was sent. Now only a status that arrives during the transaction counts.

That rule was still too narrow: a reboot, an accepted stop and a departure each left a connector blocked. There is now one
rule. Once anything suggests that a transaction is over, only new energy restarts its timeout.

A call timed out after 30 s, and OCPP-J allows one call at a time. An unanswered profile therefore delayed a stop (5,310 Wh
for 3,600, now 3,420), and two unanswered settings a start (55 s, now under 1 s in the same probe, 2 s at most). Sending
without waiting would break that rule of OCPP-J, and a timeout of 2 s for every call would misjudge slow stations. The
short timeout applies only while a start or a stop waits.

## Parsing

Messages are read field by field from JSON values. A typed parser rejects a whole stop for one bad timestamp, and the
station discards that stop after its last retry. No OCPP crate was tried. The tests check outgoing frames against the
official schemas instead.
