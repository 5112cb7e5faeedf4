# A valley without new entries hid dead validators

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** In two ways. A dead validator counted as running in a cut-off valley, so the office retired another that the valley needed, and its log stalled. And a destroyed validator was never retired, because a quiet valley seemed to need it.

**Cause.** The needed sets judged a validator only by its lag in one valley. Without new entries there, nobody lags.

**Fix.** They also use the arrival of its signatures. An overdue validator justifies no removal, and one that is unheard for a week is no slack. A retiring or retired one is then silent, provided that its own valley is heard.

**Cost.** A validator of release 0.3.0 signs nothing while it has nothing to vote on. In an idle valley it can therefore lower the slack and delay a retirement until the next sale, or its upgrade.

**Tests.** The two tests of a quiet valley in `needed_validators.rs`.
