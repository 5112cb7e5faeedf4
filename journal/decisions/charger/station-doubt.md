# Doubt about a station ends the session, at the cooperative's cost

**Decision.** The driver pays only for consistent readings of the payment's own transaction. In doubt the charger stops, and
the rest returns. The charger no longer infers a reading's unit, the length of a downtime that no clock shows, or when an
unreported pause began. Billing assumes a correct meter and a commissioned station. Nothing here was measured on hardware.

**Problem.** Six known issues had one cause: a correct and a faulty station send the same messages. Each inference that chose
between them exposed the next bug, and two [gave energy away](../../bugs/stations.md#a-car-that-paused-in-an-outage-was-stopped-as-frozen).

## Units

Release 0.4.0 recognized the lifetime register in kWh, and kept rejected registers in a file for it. Counts are of the
seeds 0 to 899,999 of `no_driver_pays`, which were also used to write the rule, unless stated.

| Option | Result |
| --- | --- |
| Recognize values in kWh (0.4.0) | 11 ambiguous sessions |
| Bill only what continues the start reading (on paper) | A station that resets its register at each start gives all energy away |
| Stop at the first inconsistent reading (on paper) | A car gets one sample's energy at a station whose samples count from zero |
| Bill a count from zero one rise behind | 4 ambiguous and 2 over the delivery bound, of 300,000 |
| The same, and a stall restarts an unconfirmed count | 8 ambiguous, 2 over the bound |
| The same for every series below the start reading | Of 300,000 seeds from 1,000,000, one over the bound, and one overbilled by a foreign value that was consistent |
| **The same, and a rise of 1 Wh ends no stall** | That seed is within the bound |

On 600,000 unused seeds from 2,000,000, the last option has 5 ambiguous sessions and 2 violations, and 0.4.0 has 7 and 3.
Seeds 1152264, 2041213 and 2128966 fail in both: a wrong value continues the start reading, and the test's witness needs a
correct first and last reading. They are expected failures. Billing a reading that follows rejected ones only once another
confirms it fixes 1152264 alone, and leaves a correct last reading unbilled, so it was not kept.

It costs the cooperative the last rise of such a session. A slow car is stopped earlier if the samples both count from zero
and are coarse.

## Time

| Case | 0.4.0 | Now |
| --- | --- | --- |
| Silent outage, then a pause | Deducted, so a frozen register got its payment after each outage | Counts as charging unless the register has risen |
| Restart that no clock measures | A day of energy was plausible | The jump is not billed, and stops the transaction |
| Late start, wrong clock, undated statuses | Billed unless a status showed a new car | Refused |
| Pause with an unchanged register | Unlimited | `maximum_pause_s` |

No maximum pause both bounds a false pause by the payment and lets a car wait. The first default was two hours. That stops every
car on an overnight timer at a correct station, which 0.4.0 charged, and it cannot be raised before the upgrade. The default is
now twelve hours. That exceeds any battery, so a false pause costs the cooperative up to one battery, and ends with a flag.

A wrong guess: that the status `Suspended` need never take back a downtime. A correct car whose queue precedes its status was
then stopped. The pause now dates from the queue's last rise, if there is one.

## Profiles at a station with a wrong clock

| Option (on paper, except the last) | Verdict |
| --- | --- |
| Absolute, by the station's timestamps | A station that writes local time as UTC cuts the power at once, or hours late |
| Absolute, by the earlier clock | A station whose clock is ahead delivers nothing |
| Relative, with a cap on the age | Stalls slow cars at stations that count from the start |
| **Relative, with a lower limit for the time that has passed** | Exact from the start. From the receipt it allows one more payment, at no less than the car's mean power |

## Forms of a reading

`reading_forms.rs` draws a form per session. It failed 105 of 3,000 seeds on the first parser: a sum of the first phases passed
for the start reading, and overbilled a small register. Large messages have [their own entry](large-station-messages.md).

`numberPhases` cannot be sent always: libocpp rejects it on a DC EVSE, and takes its absence for 3 on an AC one. Tripling the
limit in watts would have needed no setting, but lifts a limit on which a site may rely. A default of 1 up to 7,680 W at first left a small DC connector
without any profile, and let a station that cannot switch phases deliver three times its rating. A session now drops that
default on a rejection, or on a reading above the rating.

## The stored format is unchanged

The old build approves each write of a trial, and the checkpoint in the secure directory shares the types. The enums of a
transaction's status are therefore stored as the four booleans of 0.4.0, and `pause_exceeded` is not stored.
