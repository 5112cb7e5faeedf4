# One phone set a charger's idea of the time

**Found by** an independent test of cheating drivers, by a model.

**How it showed.** A phone without an account, with its clock ten years ahead, made honest validators certify a snapshot of that date. The valley got no further snapshot, and nobody could prune it. At a charger with an unset clock, one phone chose an expired price, or dated sales into the next year.

**Cause.** The estimate was the median of the last nine contacts, and one phone can make all of them. It selected the rounds of checkpoints and snapshots, the dates of faults, and under an unset clock the dates and prices of sales. Snapshots were ordered by their round alone.

**Fix.**

- One estimate serves all those uses: the median of the charger's own clock and those of the last nine authenticated members, one per account. The charger's clock breaks a tie and outranks a single member. Guests and phones without an account do not count.
- An unset clock counts as the latest time that is certain: the last estimate, which is stored daily, plus the time since the start; the last own entry; or the newest office record.
- A snapshot that is dated ten weeks ahead of a checkpoint is due for replacement at once. Of two snapshots that far apart, the one with more entries is the newer. So a valley that release 0.5.0 has misdated recovers once a quorum of its validators is upgraded. No encoding has changed.

The visitors' median remains in the status and the report, where it only prompts a check of the clock.

**Tests.** `charger_time` in the harness. A [test of this fix](unset-clock-trusts-one-source.md) has changed the rule for unset clocks.

**Cost.** One write of a register per day. After a power cut at a charger without a clock battery, sales are dated early by up to the length of the outage, until two members have visited. They are never dated before the newest grant that the charger holds.

**Rejected.** Counting distinct anonymous phones: a phone can invent identities. Bounding the median by the own clock: validators with wrong clocks would then certify nothing. Ordering all snapshots by their entries: releases would disagree on which of two simultaneous ones to keep.
