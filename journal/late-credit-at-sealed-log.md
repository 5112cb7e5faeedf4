# Late credit at a sealed log waits for retired ratifiers

**Who found it.** An independent test of the core, by a model.

**How it showed.** A cut-off charger's transfer reached a retired charger two plans after its seal. Two validators of the first plan had
been retired without a warning, and the credit was never replaced.

**Cause.** Each amount needs statements of every ratifying plan, and no node stores statements. Those plans count as needed only while
credit is waiting.

**Fix.** None yet. To need them for every sealed log would hold their retirements up for good. The office would have to store that the
ratifiers have sealed a log. That is a new input to the bound on replaced credit, which the model checker does not cover.

**Tests.** `credit_that_reaches_a_sealed_log_is_replaced_after_its_ratifiers_are_retired` is expected to fail.
