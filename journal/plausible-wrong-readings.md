# Wrong readings that look plausible

Superseded in part by [the rule for doubt](decisions/charger/station-doubt.md).

**Who found it.** The random test of meter faults, and a review of its generator, by a model.

**How it showed.** 11 of 900,000 faulty sessions overbilled, with a generator that had been [narrowed](decisions/charger/metering.md#what-no-model-can-decide). A falsely reported pause was never stopped.

**Cause of one kind.** After a start reading of 0, the lifetime register in kWh passed for the energy, although a rejected sample had shown that register in Wh.

**Fix.** A count from zero remembers its last 16 rejected registers, and accepts no rise to one of them in kWh. That fixes seed 461303 and the constructed case; 10 seeds remain.
Two versions failed. Remembering them in any count broke seed 95609, and ignoring a fall as well broke 603122: in both, the ignored value would have contradicted a spike.

**Cost.** The list is volatile, so the stored format is unchanged and a restart forgets it.

**Tests.** `stop_reading_in_kwh_after_a_start_reading_of_zero_does_not_overbill`, `rejected_register_does_not_hide_a_spike` and `small_errors_bill_no_more_than_a_correct_register_could_show`.

## The omitted cases have no fix

Readings of 5,000, 5,100 and 5,200 come from a correct register that delivers 200 Wh, and from one that delivers 150 Wh and gains an offset of 50.
The messages are equal, so every rule bills both the same. Offsets of any size can turn a session of 0 Wh into any readings, so the only rule that never overbills bills nothing.

The new test generates all four omitted kinds. It accepts a bill above the delivery only if `find_longest_count_wh`, which shares no code with the model, finds a correct register that explains as much.
20,107 of 900,000 sessions overbill, and each has that witness. The test does not check the delivery bound, which a register that loses counts can exceed in the same way.
Its first witness was too narrow, and failed 28 of 30,000 seeds. It lacked two documented tolerances, which it now has: a message may be two sampling intervals late, and a stalled register may catch up.

## A false pause has no fix

A rising register is stopped at the payment, whatever the status. With a frozen one, the station sends `SuspendedEV` and equal readings, exactly as in a true pause.
`suspended_car_keeps_its_session` requires no stop for 4,100 s of those, and `station_that_falsely_reports_a_pause_is_stopped` requires one within 3,600 s.

| Option | Verdict (on paper) |
| --- | --- |
| Stop when the pause could have used up the payment | Ends every session that waits for a night tariff |
| Leave the cutoff where it is during a pause | At a limit of zero the car cannot resume, and the station that reports this gets a new cutoff whether it lies or not |
| Sample the power too | It comes from the same frozen meter |
