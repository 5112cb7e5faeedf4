# A needed validator lost the key after ten days without a visitor

**Found by** an independent test of the core, by a model.

**Symptom.** A retiring validator was unheard for a week, so it was retired, and the key change excluded it. A valley behind a closed road then stalled for good.

**Cause.** The office spared a silent retired validator only if its set was blocked even with all other silent ones back. One of those was dead, but not retired.

**Fix.** It spares one whenever the validators that are heard do not satisfy a needed set. The notice says when the wait ends. Letting an orderly retirement wait without a limit was rejected: the credit at a charger that is switched off for good would wait with it.

**Test.** `key_change_spares_an_unheard_retired_validator_if_another_one_is_missing_too` in `needed_validators.rs`.

**Cost.** A key change after a retirement can wait for the end of a closure.
