# The preview of a replacement succeeded where the command failed

**Who found it.** An independent test of recent fixes, by a model, from the code.

**How it showed.** In a cooperative from before 0.3.0 with lost validators, `replace-charger --dry-run` announced a successor that the
command refuses.

**Cause.** Only the enrolment checked the validators, in a step that may sign a plan.

**Fix.** The choice of the first plan is apart from its signature, and the dry run makes the same check.

**Tests.** `enrolment_that_cannot_wait_is_refused_until_a_plan_replaces_destroyed_validators` compares the check with the enrolment.
