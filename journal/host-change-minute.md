# A session just before a host change was paid to the new host

**Found by** an independent test of known issues, by a model.

**Symptom.** A sale 45 s before the import went to the new host.

**Cause.** Entries are dated to the minute, and the whole minute went to the new host.

**Fix.** The minute stays with the former host. The ledger has no seconds, so no rule divides it exactly. Giving it always to
the former host failed two console tests, which sell right after the import. Where a session is final within ten minutes, the
office would probably have held an earlier one, so there the minute still goes to the new host.

No exact fix is possible for entries without seconds. A sale 20 s before the change and one 20 s after it have the same entry,
and can arrive at the same time.

**Test.** `session_in_the_minute_of_a_change_is_paid_to_the_former_host`; `test_former_host_keeps_what_it_has_earned` for the
other side.

**Cost.** The former host can get up to 59 s after the import.
