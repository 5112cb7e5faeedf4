# Bugs: stations

## State lost in a restart

### An acknowledged stop was lost in a restart

**Who found it.** An independent test of the clients, by a model.

**How it showed.** The charger answered "stopping" and was killed. The cancelled payment later charged another car.

**Cause.** The request was in memory until the meter's next poll, and the wallet took the answer as final.

**Fix.** The charger saves the request before it answers, and the wallet repeats it until the session has ended. The
repetition alone was tried first: it needs another visit. A station that still holds the remote start after the restart
may deliver a few watt-hours before the stop reaches it, and those are billed.

**Cost.** One write per stop, to the new register `stop-requests`, which 0.3.0 ignores.

**Tests.** `acknowledged_stop_survives_a_restart_of_the_charger`.

### The checkpoint lacked a start reading that followed the start

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** After the loss of the `stations` file, 211 of 1,018 Wh were billed.

**Cause.** The checkpoint was written at the start, even if that event had no reading.

**Fix.** The first reading is a step of its own.

**Cost.** A third secure write for such a session.

**Tests.** `start_reading_that_follows_the_start_survives_the_loss_of_the_state_file` in `crates/charger/stations/tests/stations/restarts.rs`.

### A damaged `stations` register stopped a charger

**Found by** an independent test of storage, by a model.

**Symptom.** After one flipped bit every start failed, also after an import.

**Cause.** `State::load` passed the error on, although the data directory may be lost.

**Fix.** It starts with a new state, as it does without the file. The check of a candidate's writes still refuses an unreadable one.

**Test.** `damaged_state_is_replaced_at_the_start` in `crates/charger/stations/tests/stations/store.rs`.

**Cost.** The totals are lost, as with an empty data directory. Open sessions [have a second copy](#a-lost-or-older-stations-file-gave-energy-away).

### A healthy car was stopped as frozen after a restart

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** An OCPP 1.6 car had paused during the downtime, and the station sent its queue before its status. With a register in steps of 100 Wh, a later step of the station's clock did the same.

**Cause.** The [downtime fix](#a-clock-step-across-a-restart-gave-energy-away-or-lifted-the-cutoff) counts the time that a sample without new energy shows as charging time.

**Fix.** A status that shows a pause takes that time back, and the stop waits for the end of the queue. Once messages arrive at the pace of real time, a jump is a step of the clock and is not counted.

**Cost.** A frozen register whose station reports a pause after the queue gains that downtime, as it already did with the status first.

**Tests.** `pause_in_a_downtime_is_no_frozen_register_if_the_queue_precedes_the_status` and `later_step_of_the_stations_clock_makes_no_coarse_register_look_frozen` in `crates/charger/stations/tests/stations/restarts.rs`.

### A lost or older `stations` file gave energy away

**Who found it.** A review of the documents, and an independent test of the connectors, by models.

**How it showed.** A running session was billed 0 of 600 Wh. With an older file, a closed session was started again.

**Cause.** Only that file had the start reading, and its sessions were never compared with the ledger's.

**Fix.** The open sessions and their transactions are copied to the secure directory at the remote start and at the start. A restart completes the state from that copy, and drops the sessions that the ledger has closed.

**Cost.** Two small writes per session, to the new secure register `meter-checkpoint`, which 0.3.0 ignores.

**Tests.** `session_is_billed_in_full_after_the_loss_of_the_state_file` and `older_state_file_reopens_no_closed_session` in `crates/charger/stations/tests/stations/restarts.rs`.

### A restart forgot a rejected register

Superseded in part by [the rule for doubt](../decisions/charger/station-doubt.md).

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** After a start reading of 0, one true sample and a restart, a stop reading in kWh was billed as 1,234 Wh.

**Cause.** The rejected readings were not stored, so that release 0.3.0 can read the `stations` file.

**Fix.** They have a file of their own, which that release ignores.

**Cost.** A second write per message, only in a session with such readings.

**Tests.** `register_that_was_rejected_before_a_restart_still_exposes_a_stop_reading_in_kwh` in `crates/charger/stations/tests/stations/restarts.rs`.

### A station that rejects absolute profiles stalled after a restart

**Found by** an independent test of the fixes, by a model.

**Symptom.** A slow car got 533 of 1,200 Wh. Release 0.3.0 served it.

**Cause.** The rejection was honoured only where an absolute profile was preferred, and not where the transaction's age is uncertain.

**Fix.** After a rejection every profile is relative.

**Test.** `station_that_rejects_absolute_profiles_gets_relative_ones_after_a_restart` in `profiles.rs`.

**Cost.** Such a station's cutoff rests on the charger's estimate of the transaction's age.

### A restart made a day of energy plausible

Superseded in part by [the rule for doubt](../decisions/charger/station-doubt.md).

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** With correct clocks, a start reading of 0 and the true register in the same second, 30,000 Wh were billed for 10.

**Cause.** The [downtime fix](#a-clock-step-across-a-restart-gave-energy-away-or-lifted-the-cutoff) allows `offline_timeout_s` of energy if the station's clock stands still, and took an age of 0 s for that.

**Fix.** The allowance now needs the charger's clock to have stood still or gone back too. It does not apply to a message from the second of the start, or to a register of 0, before any energy has flowed.

**Cost.** If the charger's clock shows a part of the downtime and the station's none, the rest is not billed. If neither shows any, a wrong reading is still believed up to the payment, since it looks like a long downtime.

**Tests.** `event_in_the_second_of_a_queued_start_shows_no_stopped_clock` and `downtime_that_the_charger_measures_makes_no_large_step_plausible_without_timestamps` in `crates/charger/stations/tests/stations/restarts.rs`.

### A restored payment gave its connector to another phone's session

**Who found it.** A review of the code, by a model.

**How it showed.** A session at connector 2 was shown at connector 1.

**Cause.** A receipt does not name its payment, and the wallet took the connector from the unanswered payment of its backup.

**Fix.** A recovering wallet takes the connector from the charger's report, unless it has sent the payment since it was opened.

**Cost.** Such a receipt has no connector if its session has ended. Within a day it can still get the unanswered payment's time, until the office has booked it.

**Tests.** `restored_unanswered_payment_does_not_give_its_connector_to_the_session_of_another_phone`.

## Messages attributed to the wrong session

### A car that left without energy paid for the next one

**Who found it.** An independent test of the clients, by a model.

**How it showed.** An OCPP 2.0.1 station reported a paused car's departure as `Idle`, and kept the transaction open. After an outage, the next car's 512 Wh were billed.

**Cause.** `Idle` with 0 Wh was always taken for a car that has yet to arrive. The departure stayed unconfirmed, so queued events counted as the first car's.

**Fix.** `Idle` is a departure if the transaction's previous charging state showed a car. Confirming every departure with any `Idle` was rejected: a queue can begin with `Idle` events from before the arrival.

**Cost.** The flag is not stored, so that the file's format stays. After a restart it is derived from the stored flags. A driver who unplugs before any energy flows gets the payment back and pays again, as already with the status `Available`.

**Tests.** `car_that_leaves_without_energy_does_not_pay_for_the_next` in `crates/charger/stations/tests/stations/outages.rs`.

### A lapsed payment still started the next car

**Who found it.** Independent tests of the clients and of earlier fixes, by models.

**How it showed.** In three ways. A reconnection in the status `Preparing` repeated the remote start. So did a power cut on a board without a clock. A payment that was cancelled just before a restart was billed for the next car's first watt-hours.

**Cause.** `Preparing` also means that a remote start waits for a cable. A downtime can look like none. After an outage a session stays open for a queued start, and accepted a new one too.

**Fix.** `Preparing` shows a car only if the station can hold no remote start. None is repeated after a restart, and the deadline of the first counts from the payment. Once the queue is empty, a cancelled or expired payment refuses a start that is newer than the connector's idle status.
Closing it as soon as the queue looks empty was rejected, because a station may wait before it sends its queue.

**Cost.** If the charger restarts while a station rejects the remote start, the payment returns and the driver pays again. A [status without a timestamp](#a-status-without-a-timestamp-let-a-lapsed-payment-start-the-next-car) needed a rule of its own.

**Tests.** `preparing_shows_a_car_only_if_the_station_holds_no_remote_start` and `lapsed_payment_bills_a_queued_start_and_refuses_a_later_car` in `crates/charger/stations/tests/stations/delays.rs`, and `no_remote_start_follows_a_power_cut_that_stops_the_clock` in `restarts.rs`.

### A reused transaction ID with the same start reading was taken for a replay

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** After a boot, a paying car got nothing, or a local card charged without being stopped or counted.

**Cause.** A start after a stop counted as new only with another reading. A card's tag also marked it as a copy, although only a payment's tag is used once.

**Fix.** Another timestamp suffices, unless the tag is that of the payment.

**Cost.** A station that replays an ended transaction with new timestamps and without that tag has its energy counted as unattributed. Nobody is billed twice.

**Tests.** `reused_id_with_an_equal_or_missing_start_reading_is_refused_and_counted` in `crates/charger/stations/tests/stations/broken_stations.rs`.

### A reused transaction ID charged for free

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** An OCPP 2.0.1 station counted its IDs from 1 after each boot. 1,080 Wh were neither billed, stopped nor counted.

**Cause.** Every event with a known ID was taken for a replay.

**Fix.** An event begins a new transaction if it names a session that has not started, and cannot continue the known one. So does a `Started` event that is no copy of the stored one, after a stop or a boot.

**Cost.** None. The first event is stored in the field that held only the start of OCPP 1.6.

**Tests.** `reused_transaction_id_is_billed_and_stopped` and `unpaid_transaction_with_a_reused_id_is_refused_and_counted` in `crates/charger/stations/tests/stations/broken_stations.rs`.

### An old payment started another driver's car

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A driver paid and left during an outage. When the station returned, a new remote start charged whichever car was plugged in.

**Cause.** A session stays open through an outage, so that a queued start can arrive. Each new link also sent the remote start again, however old the first was.

**Fix.** A remote start is sent only if the car would begin within `report_timeout_s` of the first: at once if it is plugged in, and otherwise within the station's own plug timeout.
The same mistake was in a payment that had no remote start yet when the charger went down. It is now dated by the wall clock at the first poll.
A board that resumes at its last saved time cannot see a downtime, which needed [another fix](#a-lapsed-payment-still-started-the-next-car).

**Cost.** A station that accepts no start before the cable is in gets none from 60 s on, until it reports the cable.

**Tests.** `no_reconnection_repeats_a_start_that_could_begin_after_its_timeout` and `payment_from_before_a_long_downtime_is_returned_without_a_start`, in `crates/charger/stations/tests/stations/outages.rs`.

### A status without a timestamp let a lapsed payment start the next car

Superseded in part by [the rule for doubt](../decisions/charger/station-doubt.md).

**Who found it.** The author of an earlier fix, a model.

**How it showed.** After an outage, a cancelled or expired payment was billed for a car that arrived later.

**Cause.** A late start was told from a queued one only by the timestamp of the connector's idle status, which is optional in OCPP 1.6.

**Fix.** Without it, the charger's clock dates the start, since heartbeats set the station's. If the result is before the remote start or in the future, the start is late if a status has shown a car after `Available`.

**Cost.** A station with neither a timestamp, a correct clock nor a status before its start gives no evidence, and the start counts as queued.

**Tests.** `lapsed_payment_refuses_a_later_car_without_a_timestamp_in_the_status` in `crates/charger/stations/tests/stations/delays.rs`. `lapsed_payment_refuses_a_later_car_at_a_station_with_a_wrong_clock_and_undated_statuses` is expected to fail.

### A sample without a transaction billed the previous driver

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** After a lost stop, the first driver paid for the next car, or for the station's own consumption, which also kept the session open.

**Cause.** A sample that named no transaction went to any running one, even after a boot, `Available` or a whole later transaction.

**Fix.** Such a sample counts only for a transaction that is not in doubt and has no successor. After an outage it must also wait until the station's queue has been quiet for two
sampling intervals, because it can overtake another car's start. A new transaction puts its predecessor in doubt, and statuses that show a car no longer apply to that one.
Ending the predecessor at once was rejected: its stop may still be retried, and has the exact reading.

**Cost.** A station that never names its transaction is not metered for two sampling intervals after an outage. The next sample includes that energy.

**Tests.** `lost_stop_does_not_bill_the_next_car` and `idle_consumption_after_a_reboot_neither_extends_nor_bills_the_session`, in `crates/charger/stations/tests/stations/outages.rs`.

**A fault of the first fix.** An independent test of it, by a model, showed that the wait for the queue used up the time that a new connection gets for a sample, so a slow car was stopped as frozen.
That time is now twice as long after an outage (`slow_car_with_unnamed_samples_is_not_stopped_after_a_long_outage`).

## Outages and delayed messages

### A delayed start message gave energy away

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The charger was paused for 50 s around a start. 5,578 Wh were delivered, and 2,418 billed.

**Cause.** Only a reconnection made a start older than its arrival.

**Fix.** A paid transaction may have drawn energy since its remote start. Its timestamps move the cutoff, at most by that time.

**Cost.** The first step of a car that is plugged in late has a wider plausible range.

**Tests.** `energy_before_a_delayed_start_message_is_billed_and_moves_the_cutoff` in `crates/charger/stations/tests/stations/delays.rs`.

### Another connector's messages got a slow car stopped

**Who found it.** An independent test of the clients, by a model.

**How it showed.** With samples that name no transaction, a start and a stop on another connector just after an outage ended a session as `meter_frozen`.

**Cause.** Such samples count only once the station's queue is quiet. The remote stop waited a fixed time from the connection, while every start or stop of the station prolonged the other wait, even hours later.

**Fix.** A queue that a sample has found quiet stays so for that connection. Until then, a discarded sample postpones the stop, for at most twice `report_timeout_s`.

**Cost.** In that time only the profile bounds a frozen register.

**Tests.** `messages_of_another_connector_stop_no_slow_car_after_an_outage` in `crates/charger/stations/tests/stations/outages.rs`.

### A car that paused across an outage got no more power

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** At a station that sends no samples in a pause, 204 of 1,000 Wh were delivered, and the session stayed open. It took a restart in OCPP 2.0.1, and only a reconnection in 1.6.

**Cause.** An absolute profile was dated by the last message, even a queued one, so it ended in the past. That was a regression of the [downtime fix](#a-clock-step-across-a-restart-gave-energy-away-or-lifted-the-cutoff). In 1.6 no profile was renewed before a reading on the new connection.

**Fix.** A paused car's profile is dated by the highest timestamp, including those of statuses, until messages arrive at the pace of real time. Once the queue is empty, a paused transaction is asked for a sample, and gets profiles without one. A charging car's profile is still dated by its latest reading, which keeps the bound while a queue is sent.

A random test with such stations then showed false stops as `meter_frozen`, in 1 of 2,000 sessions and after a first fix in 8 of 30,000: the outage had counted as charging time, or the pause was lost with the state file. That time is now taken back if the queue has no sample or dates the pause, and a silent transaction is asked for an event.

**Cost.** Three more calls per connection with a paused car, whose cutoff moves only after two sampling intervals.

**Tests.** `cutoff_of_a_car_that_pauses_without_samples_moves_on_after_an_outage` in `crates/charger/stations/tests/stations/profiles.rs`, and `car_that_pauses_without_samples_gets_its_energy` in `random_outages.rs`.

### Queued OCPP 2.0.1 events ended their own session

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** If the car left during an outage, the energy of the outage was not billed. A paused session was lost at a reconnection with a boot.

**Cause.** The status `Available` overtakes the queue, and the first queued `Charging` was then taken for a second car. After a boot, only new energy or a `chargingState` kept a transaction open.

**Fix.** A departure that only a status has shown leaves the transaction in doubt, and queued events are then about the first car. A departure in the events themselves still ends the session at the next car.
An event with a new `seqNo` restarts the timeout if it was queued, or if a car is plugged in and no stop is due.

**Cost.** None. The stored state keeps its format.

**Tests.** `queued_events_are_billed_after_the_status_that_shows_the_departure`, `queued_departure_still_keeps_a_second_car_off_the_payment` and `paused_transaction_that_sends_events_survives_a_boot`, in `crates/charger/stations/tests/stations/outages.rs`.

**A fault of the first fix.** An independent test of it, by a model, showed that a later status or boot put a confirmed departure in doubt again, so the next car was billed.
Nothing does once the car has departed (`no_later_status_or_boot_unconfirms_a_departure`).

### A car that paused in an outage was stopped as frozen

Superseded in part by [the rule for doubt](../decisions/charger/station-doubt.md).

**Who found it.** An independent test of outages, by a model.

**How it showed.** The register counted in steps of 100 Wh, and the car paused before the next step. The station queued no samples, but sent them in the pause. The session ended as `meter_frozen` after 142 of 1,000 Wh.

**Cause.** An outage without samples [does not count as charging time](#a-car-that-paused-across-an-outage-got-no-more-power), but the silence was measured from the latest reading, which was already one of the new connection.

**Fix.** None. An attempt deducted the longest part of the outage without a reading, by the timestamps of the new connection's readings. An independent test of it, by a model, showed that a car on a frozen register then got its payment again after each outage: 3,941 Wh for 2,000. That car sends the same messages as one that has paused, whichever status follows, so the attempt was undone.

**Cost.** The paused car is stopped early, and the rest of its payment returns. One sample that is repeated after the outage has the same effect. At a station that sends samples neither in an outage nor in a pause, the outage is still deducted, also for a frozen register.

**Tests.** `frozen_register_gains_no_time_from_an_outage_at_a_station_that_sends_samples_in_a_pause` in `crates/charger/stations/tests/stations/profiles.rs`. In `known_issues.rs`, the three tests `car_that_pauses_before_the_next_step_of_its_register_*` and `frozen_register_gains_no_time_from_an_outage_at_a_station_that_sends_no_samples_in_a_pause` are expected to fail.

## Station clocks and charging profiles

### A step of the station's clock ended the power

**Who found it.** An independent test of outages, by a model.

**How it showed.** An OCPP 1.6 station's clock was set forward by an hour in a session. Its statuses had no timestamp, and it sent samples only while power flowed. The car got no more energy, and no flag was set. Release 0.3.0 served it.

**Cause.** [Absolute profiles](#a-profile-that-is-counted-from-its-receipt-did-not-bound-the-loss) expire with such a step. The renewals were dated by the old clock, because no later message had a timestamp.

**Fix.** A paused transaction with an absolute profile is asked for a sample after two sampling intervals without a timestamp, unless a renewal is due or such a request has timed out on this connection.

An independent test of the first fix, by a model, found two regressions:

- At a station that left the request unanswered, with a sampling interval of 4 s or less, the next request was due at each timeout and preceded all renewals. A paused car stayed at 142 of 1,500 Wh. Hence the two conditions above.
- The profile became relative if no timestamp followed an undated `SuspendedEVSE`. Load management sends the same messages, and a station that counts a relative profile from its receipt then delivered 4,655 Wh for 1,500 in an outage. That fallback is removed. A shorter relative profile is no alternative: it has already expired at a station that counts it from the transaction's start.

**Cost.** One more call per 20 s of a pause without samples. An unanswered request delays the renewals by 10 s, once per connection.

**Still open.** If the station neither dates its statuses nor sends a sample in a pause, even on request, a step of its clock ends the power. The rest of the payment returns when the session ends.

**Tests.** `power_returns_after_a_step_of_the_stations_clock_that_no_status_shows`, `profile_stays_absolute_in_a_pause_that_no_step_of_the_clock_has_caused`, `request_for_a_timestamp_is_not_repeated_after_a_timeout` and `renewal_precedes_a_request_for_a_timestamp` in `crates/charger/stations/tests/stations/profiles.rs`. The two tests `power_returns_after_*_at_a_station_that_sends_no_timestamp_in_a_pause` in `known_issues.rs` are expected to fail.

### One unanswered request for a sample ends the checks of the station's clock

Fixed since: requests are repeated after 80 s, doubling up to 640 s.

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** An OCPP 1.6 station with undated statuses left one `TriggerMessage` unanswered, and answered all others. A later step of its clock ended the power at 402 of 2,000 Wh, without a flag.

**Cause.** A timeout sets `ignores_sample_requests` for the rest of the connection, so no timestamp shows a [step of the clock](#a-step-of-the-stations-clock-ended-the-power).

**Fix.** None: the bug is open. Not tried: after a timeout, back off for about ten times `CALL_TIMEOUT_S`. Renewals already precede the request.

**Tests.** `power_returns_after_a_clock_step_that_follows_one_unanswered_sample_request` in the stations' `profiles.rs`, which is expected to fail.

### A profile that is counted from its receipt did not bound the loss

**Who found it.** An independent test of stations, by a model, after a public feature request for a station library.

**How it showed.** With a link loss, such a station delivered 4,690 Wh for 3,000.

**Cause.** OCPP lets the station choose the origin of a relative profile. Each renewal counted from the start of the transaction, so such a station added the transaction's age to the cutoff.

**Fix.** A renewal is absolute while the station's timestamps are within a sampling interval of the charger's clock. A station that rejects one gets relative profiles again. Absolute profiles for every station were rejected: one that writes local time as UTC could cut the power at once, or never.

**Cost.** A station that counts from the receipt and also ignores the time in heartbeats, or rejects absolute profiles, is still bounded only by the payment plus the transaction's age at full power.

**Tests.** `crates/charger/stations/tests/stations/profiles.rs`, and `profile_bounds_a_station_that_counts_from_its_receipt` in `random_outages.rs`.

### The profile cut the power early if the transaction began at plug-in

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A driver who paid some time after plugging in lost that time at full power. A second purchase could get nothing.

**Cause.** The cutoff was counted from the authorization, and the station counted it from the start of the transaction.

**Fix.** Counting from the transaction's start would only move the fault: later editions of OCPP 2.0.1 start a relative profile when the power path closes, and there the profile would bound nothing.
So a transaction that is older than its payment gets an absolute profile. It starts with the transaction, by the clock in the station's last event, so a wrong station clock cancels out.

**Cost.** If the station's clock is set back during such a session, its cutoff is late until the next event.

**Tests.** `profile_of_a_transaction_that_began_at_plug_in_ends_with_the_payment_by_the_stations_clock`, in `crates/charger/stations/tests/stations/outages.rs`.

### One rejected profile made all later ones relative

**Who found it.** An independent test of the clients, by a model.

**How it showed.** A car left during a renewal. In the next driver's outage, a station that counts a relative profile from its receipt delivered 4,700 Wh for 1,500.

**Cause.** A station must reject a profile for a transaction that has ended. The charger concluded that it supports no absolute profiles, for the rest of the connection.

**Fix.** A rejection counts only for its own transaction.

**Cost.** One rejected call per session at a station without absolute profiles.

**Tests.** `rejected_profile_of_one_transaction_leaves_those_of_the_next_absolute` in `crates/charger/stations/tests/stations/profiles.rs`.

### A clock step across a restart gave energy away, or lifted the cutoff

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** After the clock was set back once, a downtime's energy was not billed and the car stalled. After a step forward, the profile bounded nothing.

**Cause.** The wall clock's difference was taken for the downtime, both in the plausible range and in the cutoff.

**Fix.** The cutoff counts no downtime until the station's timestamps show it, as the transaction's age. The plausible range takes the longer of the two clocks' downtimes.
The station's clock follows our heartbeats, and so can step too. After a restart the profile is therefore absolute, where an error in the age cancels out, and missed time counts as charging time only if the register has not risen.

| Option | Verdict (on paper) |
| --- | --- |
| No downtime for the cutoff | A slow car stalls for good after any long downtime |
| A downtime of 24 h for the plausible range | After any restart, an offset in the register bills the whole payment. Used only if the station's clock does not run |
| The kernel's boot clock | Says nothing after a power cut |

**Cost.** None in the format: the new fields are volatile. A station whose clock stands still gets an early cutoff after a downtime.

**Tests.** `downtime_is_billed_and_moves_the_cutoff_whatever_the_clock_shows` and its neighbours in `crates/charger/stations/tests/stations/restarts.rs`. `random_outages.rs` failed 575 of 2,000 seeds before the fixes of the stations, and none of 60,000 after them.

**A fault of the first fix.** The random test showed that a step forward also expired a waiting payment early. That deadline now counts from the restart.

## Faulty meters and connectors

### A broken station used up the write budget

**Who found it.** A review of the known issues, by a model.

**How it showed.** After 776 sessions of 0 Wh every regular driver was refused, also after the repair.

**Cause.** The connector went on selling, and each empty session added to its driver's deficit.

**Fix.** After 8 empty sessions in a row with a car, the connector reports `faulted` for a time that doubles up to a day, which the office sees as a station fault. The same case now ends after 64 sessions on 8 connectors.
Forgiving the deficits was rejected: [any limit that time resets](../decisions/agreement/write-budget.md) lets two accounts drain a log. A suspension until a technician ends it was rejected too: 8 cancellations would close a remote site for days.

**Cost.** A repaired station that is not rebooted waits for up to a day. A connector that stays broken still costs one empty session a day, and about 20 after each restart of the charger. Existing deficits stay, until other sales or a top-up.

**Tests.** `connector_that_delivers_nothing_sells_once_a_day` and `repaired_connector_sells_again` in `crates/charger/stations/tests/stations/broken_stations.rs`.

### Wrong readings that look plausible

Superseded in part by [the rule for doubt](../decisions/charger/station-doubt.md).

**Who found it.** The random test of meter faults, and a review of its generator, by a model.

**How it showed.** 11 of 900,000 faulty sessions overbilled, with a generator that had been [narrowed](../decisions/charger/metering.md#what-no-model-can-decide). A falsely reported pause was never stopped.

**Cause of one kind.** After a start reading of 0, the lifetime register in kWh passed for the energy, although a rejected sample had shown that register in Wh.

**Fix.** A count from zero remembers its last 16 rejected registers, and accepts no rise to one of them in kWh. That fixes seed 461303 and the constructed case; 10 seeds remain.
Two versions failed. Remembering them in any count broke seed 95609, and ignoring a fall as well broke 603122: in both, the ignored value would have contradicted a spike.

**Cost.** The list is volatile, so the stored format is unchanged and a restart forgets it.

**Tests.** `stop_reading_in_kwh_after_a_start_reading_of_zero_does_not_overbill`, `rejected_register_does_not_hide_a_spike` and `small_errors_bill_no_more_than_a_correct_register_could_show`.

#### The omitted cases have no fix

Readings of 5,000, 5,100 and 5,200 come from a correct register that delivers 200 Wh, and from one that delivers 150 Wh and gains an offset of 50.
The messages are equal, so every rule bills both the same. Offsets of any size can turn a session of 0 Wh into any readings, so the only rule that never overbills bills nothing.

The new test generates all four omitted kinds. It accepts a bill above the delivery only if `find_longest_count_wh`, which shares no code with the model, finds a correct register that explains as much.
20,107 of 900,000 sessions overbill, and each has that witness. The test does not check the delivery bound, which a register that loses counts can exceed in the same way.
Its first witness was too narrow, and failed 28 of 30,000 seeds. It lacked two documented tolerances, which it now has: a message may be two sampling intervals late, and a stalled register may catch up.

#### A false pause has no fix

A rising register is stopped at the payment, whatever the status. With a frozen one, the station sends `SuspendedEV` and equal readings, exactly as in a true pause.
`suspended_car_keeps_its_session` requires no stop for 4,100 s of those, and `station_that_falsely_reports_a_pause_is_stopped` requires one within 3,600 s.

| Option | Verdict (on paper) |
| --- | --- |
| Stop when the pause could have used up the payment | Ends every session that waits for a night tariff |
| Leave the cutoff where it is during a pause | At a limit of zero the car cannot resume, and the station that reports this gets a new cutoff whether it lies or not |
| Sample the power too | It comes from the same frozen meter |

### Three wrong states of a connector

**Who found it.** Leads of independent tests of the connectors and the clients, by models.

**How it showed.** A station that reconnected every 40 s kept a finished session open for a day. A pause of 24 h without samples closed its session despite heartbeats. A socket of a replaced station hid a fault.

**Cause.** Each connection restarted the report timeout. Only samples restarted the offline timeout. Sockets were never removed.

**Fix.** The report timeout also ends after twice its length of connected time. Any message keeps a paused transaction alive. A boot clears the sockets of an idle EVSE that has several.

**Cost.** None.

**Tests.** `station_that_keeps_reconnecting_releases_its_connector`, `heartbeats_keep_a_paused_session_open` and `socket_of_a_replaced_station_hides_no_fault`.

## The simulated station

### It rejected a reset and an unlock

**Cause.** It rejected every call that it did not know.

**Fix.** Both stop the affected transactions. After a reset the station reconnects and boots, with the same registers.

**Test.** `sells_again_after_an_unlock_and_after_a_reset`.
