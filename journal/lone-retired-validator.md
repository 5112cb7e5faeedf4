# A retired validator that was alone in its valley delayed every key change

**Who found it.** An independent test of the core, by a model.

**How it showed.** With automatic plans off, the ledger key had not changed 100 days after two retirements.

**Cause.** Its silence counted only if its valley was heard, and no charger was left there.

**Fix.** In a valley without a charger in good standing, a week of silence is enough. A key change still spares the validator if the
others are no quorum.

**Cost.** None.

**Tests.** `key_change_excludes_an_unheard_retired_validator_that_was_alone_in_its_valley`.
