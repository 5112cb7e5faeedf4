# A destroyed validator counted as one that can stay

**Who found it.** An independent test of recent fixes, by a model. It is a regression of `retirements-wait-for-each-other.md`.

**How it showed.** A needed validator behind a closed road was retired two days after another was reported destroyed. Finality stopped.

**Cause.** A retiring validator could stay instead if it was heard within four days. The office did not know the kind of its notice.

**Fix.** The office learns which notices name no last entry, and those chargers relieve nobody.

**Tests.** `unheard_validator_is_retired_before_a_running_one_that_can_take_its_part`.
