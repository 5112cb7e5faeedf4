# A validator that refuses a plan counted as its slack

**Who found it.** An independent test of the core, by a model.

**How it showed.** One of four validators had `follow_plans = false`. The retirement of another gave no warning, and ended finality.

**Cause.** The needed sets ignored the declared consents, so that validator counted until it was silent.

**Fix.** A log needs each set of a published plan without its refusing validators too.

**Cost.** None. The planner may still name such a validator: one that is left out publishes no statement, so the office would never
learn of its consent.

**Tests.** `validator_that_refuses_a_plan_is_no_slack_in_it`.
