# A snapshot with memory reused record numbers

**Found by** a model's review of record epochs. **It is narrowed, and one case stays open.**

**How it showed.** The lease is in shared memory, so a resumed snapshot of a virtual machine has a valid one, and signs a second record under a used number.

| What lies outside the snapshot | Outcome |
| --- | --- |
| The mirror | Built. A new process already caught up from it. A resumed server did not: its connection trusted its exclusive lock and its page cache, and wrote over the newer mirror. It now reattaches if the file's modification time is not that of its own last commit. |
| True time | Built. The lease stores the kernel's boot time, which is the wall clock less the uptime. A guest agent or NTP steps the clock of a resumed machine, which ends the lease as a reboot does. |
| Randomness, as an epoch per batch | Rejected. Each epoch is a run in every summary for good, and a summary holds 4,096. The office signs that many batches in days. |
| An epoch per process | Rejected. It would pass the test, which restarts the service, and not help a resumed server. |
| Chargers keep two records per number | Rejected in `record-epochs.md`: every summary and citation would need a tag. |

**What stays open.** Without a mirror outside the snapshot, the office reuses numbers until its clock is stepped or a phone brings a later record. Until then its state and its inputs are those of a machine that was never
rolled back, so it must either use a fresh random number for every batch, or choose the number that the lost run chose.

**Tests.** In `snapshots.rs`: `running_office_that_is_rolled_back_with_its_memory_catches_up_from_its_mirror`, and `snapshot_with_memory_reuses_no_record_number_once_its_clock_is_corrected`, which edits the stored boot time. Neither ran on a real hypervisor.
`snapshot_that_includes_memory_reuses_no_record_number` is expected to fail.

**Cost.** Each use of the lease reads `/proc/stat`, about 75 µs on 32 cores. An office without a mirror treats any step of more than 2 s as a reboot.
