# A sample without a transaction billed the previous driver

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
