# Waiting times that never ended

**Who found it.** Independent tests of agreement and of plain use, by models.

**How it showed.** No grace period or waiting time ended, and no period closed, in four situations.

| Situation | Cause | Fix |
| --- | --- | --- |
| A pilot valley | The validators' time was the median over all members of all committees, uninstalled ones included | Only installed validators count, of valleys with a charger in service |
| Two dead former validators | Their own logs kept the old plans in use | Only the newest plans count. Silent validators still do, or a cut-off office would end waiting times |
| Weeks without a sale | A validator signed nothing while its claims were unchanged | It signs again at the first contact after a day |
| A clock that was ten years ahead | A statement's counter never decreases, and was read as a time | A counter that advances at less than half the speed of the office's clock, over two days or more, counts as its arrival time. A waiting time that was dated in the future starts again once the clocks agree |

Limiting every counter to its arrival time is simpler. But an office whose clock is behind would then date a waiting time too early, and end it once the clock is set. `office_clock_that_is_behind_during_contacts_shortens_no_waiting_time` guards against that.

**Cost.** One statement and one write of the vote guard per idle validator and day. No format changes. Validators of 0.3.0 still sign nothing in idle weeks.

**Tests.** `waiting_times.rs` of the office service.
