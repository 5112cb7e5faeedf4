# A repeated change of host paid the former host

**Superseded** by [tenures as ranges of log positions](decisions/office/host-tenures.md).

**Found by** an independent test of restores, by a model.

**How it showed.** After a restore the treasurer imported the hosts again. The former host got 18.00 in place of 3.00, and the new one nothing.

**Cause.** A change is dated by its import, and nothing outside the database knew the first one.

**Fix.** The office signs each change, with a keyed hash of the payee. When that record is back and the change has been entered again, in either order, the change gets the record's time, and the open period's sales are attributed again.
A date column in the file was the alternative. It would be right only if the treasurer knew that it was needed.

**Tests.** `host_change_that_is_repeated_after_a_restore_keeps_its_time` and `later_host_change_takes_no_time_from_a_lost_one`.

**Cost.** One small record per change, at every charger. If no phone has carried that record away, the change still counts from its import. A sale that became final at the office
between the two imports is then paid to the former host, but the contact that brought it normally takes the record along.
