# Billing from a meter that cannot be trusted

Superseded in part by [the rule for doubt](station-doubt.md).

The bill counts only rises within a series of plausible readings, and errs low. The remote stop has its own estimate, which
errs high.

Release 0.1.0 billed the highest reading minus the start reading. Scripts that reconstruct public firmware bugs showed
20,000 Wh billed for none, 4,000 Wh delivered for 1,000 on a frozen register, and 450 Wh for 1,500 on samples that count
from zero. Nothing here was measured on hardware.

## Options

Only the first and the last were built. The others were rejected on the case given.

| Option | Result |
| --- | --- |
| Highest reading | 10,124 of 30,000 random faulty sessions overbilled, 245 more over the delivery bound |
| Stop minus start | Bills the lifetime register after a start reading of 0, and says nothing while the session runs |
| Clamp to power × time | Bills the maximum power for a car that draws none |
| One limit since the start | After an hour at 3.7 kW on 22 kW, a jump of 18 kWh is plausible |
| A limit per message, by arrival time | Rejects an offline queue, and a register that moves once a minute |
| The station's timestamps | They may read 1970, or jump when the clock is set |
| **Series with a limit since the last change, and separate estimates for the bill and the stop** | 0 and 0 of the same 30,000 |

One estimate cannot serve both purposes: doubt must lower the bill and advance the stop. Energy that the station reported
but the bill omits is unattributed, so the cooperative sees what its faulty meters cost.

## What each rule gains

One rule removed at a time; seeds 0 to 29,999 of `random_faults.rs`.

| Without | Overbilled | Over the bound |
| --- | --- | --- |
| Three readings to confirm a series (one instead) | 28 | 0 |
| 0 never starts a series | 52 | 1 |
| A large step after rejected readings needs confirmation | 6 | 0 |
| An isolated reading verifies no time, and any fall withdraws it | 9 | 9 |
| A series stuck near zero cannot catch up | 2 | 0 |
| A register slower than 0.2% of the power is frozen | 0 | 92 |
| The ceiling after an impossible jump | 0 | 0 |

The generator's lifetime registers are too large to need the ceiling. A test with a register of 3,000 Wh does.

## Wrong guesses

- The first model failed 145 of 3,000 seeds. Three zeros confirmed a series, and the next true value then added the
  session's energy a second time.
- Withdrawing an isolated reading at any fall let a foreign value withdraw a frozen one, whose repetition then counted as
  progress: 23 failures in 90,000, up from 16.
- A rule that a repeated value is never a spike gained nothing (19 failures in 300,000 with it, 18 without), and is gone.
- A `Started` event without `offline` was taken as current. A station that omits the field then had 3,000 Wh billed as 0.

## What no model can decide

Start 0, samples 100, 200, 300, stop 40 is a reset after 300 Wh, or 40 Wh with samples ten times too high. The driver
pays 40. In general a wrong value inside the plausible range is a correct meter's account of another session.

The generator was narrowed for this reason while the model was written, so the counts above are not all comparable. It
omits a small spike as the last value before a fall, offsets below 100 kWh, a factor of 1,000 on a register below 100 Wh,
and a session counter that survives a reset. Its bound also allows for the energy that a reset from a small value erases.
A [second generator](../../bugs/stations.md#wrong-readings-that-look-plausible) has the omitted cases.

## The 23 failing seeds of release 0.2.0

Of seeds 0 to 899,999, 22 overbilled and one exceeded the bound (K10). An earlier guess, that they were nearly all
coincidences, was wrong for 11.

| Seeds | Readings | Outcome |
| --- | --- | --- |
| 383668, 449293, 691159, 696136 | After a reset, the register in kWh reads 1, 1, 1. That confirmed a series, and the next true value added the earlier energy again | Fixed: no series starts there. Deriving the range from the active series missed 696136, where that series had an offset |
| 344433, 586650, 622431 | The register times 1,000 rests during a pause, and then rises by 10,000 | Fixed: such a series gains no headroom in a pause |
| 760183, 841547 | Start 0, then the lifetime register in kWh, then in Wh | Fixed: the step to the value in kWh is withdrawn |
| 534098, 719339 | Withdrawing a second spike restored the first as undisputed | Fixed |
| 48802, 461303, 506971, 811057, 821690, 836237 | Start 0, and a last reading in kWh that the connector could have delivered | Ambiguous |
| 62008, 161880, 295984, 528578, 712825 | A reset, and an offset that lands just above the start reading | Ambiguous |
| 726668 | A start reading in kWh, which the register passes after a reset | Ambiguous; over the bound |

*Ambiguous* is computed in `correct_meter.rs`, without the model: a register within the rating's tolerance, reset at most
once, connects the first reading with the last and measures at least the bill. Other samples count as faults, which
the model must tolerate anyway. 461303 has [since been fixed](../../bugs/stations.md#wrong-readings-that-look-plausible). The rules were written on these seeds, and no others have been run since.

## Samples that name a transaction

A sample with an unknown `transactionId` used to create a running transaction, and any sample revived an expired one (K9).
Ignoring such samples would let a transaction run on after the loss of the state file. So they go to the idle meter, and
the transaction is adopted once the status says so, or the register has gained 100 Wh and is rising at over 500 W. Energy
alone would not do: standby consumption reaches any threshold in the end.
