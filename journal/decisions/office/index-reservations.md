# Two restores gave two chargers one index

**Who found it.** An independent test of the known bugs, by a model.

**How it showed.** Two restores of one backup each enrolled a charger, and drew the same index (1 in 240). In two valleys with different
validators, honest chargers finalized different entries at one position, for good. With one set of validators, both chargers were retired, and their receipted sales never booked.

**Cause.** Two equal copies without a channel cannot be sure to draw differently, and a log is named by its index alone.

**Fix.** An office that cannot exclude a copy signs a `ReserveIndex` record, and enrols only once two thirds of all validators have acknowledged it in their statements.
A validator acknowledges a reservation only while it knows no other for that index, so two such sets share a third of the validators, and one honest member suffices.
The reservation names the charger's key and the machine, so two copies that both hold an accepted one can only repeat one answer. The original office, which its lease or
mirror proves current, needs none, and takes its indexes from other blocks.

| Option | Verdict |
| --- | --- |
| Name a log by its key | Indexes are in every summary, statement, grant and transfer |
| Enrol at once, and let the charger wait for acceptance | Designed first. Every party needs a rule for a losing enrolment, grants can name an ambiguous index, and the loser needs a second visit |
| Let the final order of one charger's log decide | The only arbiter that is fixed for all copies must follow from the index. In a pilot it is not installed, and years later it is dead |
| Reserve a block of indexes at each boot, ahead of need | Nobody can reclaim the unused ones, and there are 8,192 |
| **Reserve for each machine, and repeat the command** | Chosen. No machine is installed at an index that can lose |

**Limits.** The validators are those that the office knows. An acknowledgement names its signer's newest plan, so an old backup first has to learn the current ones.
Two copies could still count disjoint sets if a whole change of validators completed while every phone withheld one public record. A validator that loses its data directory forgets
a rival, and counts as one of the faulty third. `--only-office` is the treasurer's word, for a cooperative with no running validators.

**Cost.** After a restore, or a reboot without a mirror, a charger outside the roster is installed one round trip to the validators later: about as long as finality takes. Statements have about
12 more bytes while a reservation is open, and at most 127. A new record kind, which 0.3.0 relays. Validators of 0.3.0 acknowledge nothing.

**Tests.** `validators_never_accept_two_reservations_of_one_index` and `original_office_takes_no_index_that_a_copy_can_reserve` in the harness;
`office_that_may_be_a_copy_enrols_only_at_an_index_that_the_validators_have_accepted` in the office service.

**A fault of the first fix.** An independent test of it, by a model, showed that a validator which had archived a reservation under 0.3.0 never acknowledged it after its upgrade. A new store version would make it
read its archive again, but 0.3.0 would refuse that build's writes in its trial. So the office signs a new reservation after a week (`reservation_that_a_week_has_not_accepted_is_signed_anew`).
