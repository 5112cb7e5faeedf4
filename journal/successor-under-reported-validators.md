# A successor started under validators that were reported destroyed

**Who found it.** An independent test on real processes, by a model.

**How it showed.** No sale of a charger from `replace-charger` or `enroll-charger` ever became final.

**Cause.** There were five.

| Case | Why the set passed |
| --- | --- |
| The predecessor was needed for a quorum | `replace-charger` stored its notice, but chose the plan with the notices from before the command |
| Validators were reported lately, or in idle weeks | A retiring validator counted until it was silent, which takes a week of entries |
| One validator was stolen or retiring, and another silent | The two conditions were checked one at a time |
| The set was written by hand | It was not checked |
| The cooperative was founded before 0.3.0 | Its logs cannot wait for a first plan |

**Fix.** A new log starts only under a set with a quorum of validators that are neither retiring, stolen, stopped nor silent. Otherwise
it gets another valley's set, or waits. Where it cannot wait, the enrolment is refused until a plan is published. The rule takes
nobody for dead who merely signs nothing, as idle validators of 0.3.0 do.

Retiring validators may still run, and would hand every log over to the plan that the waiting log brings about. So the timeouts of that
plan count from the issue of the key, not from the rollout, and retiring chargers are not awaited.

**Cost.** A charger that is installed while retiring validators are needed for a quorum waits for the next plan, even if they run.

**Unreported losses.** To wait for a signature of each validator would make every successor depend on trips to the office. So only a set
that has lost half of its slack to reported destructions needs a quorum of signatures from after the issue. Validators of 0.3.0, which sign
nothing while idle, count without one.

**Tests.** `new_logs.rs` of the office service, and
`enrolment_that_cannot_wait_is_refused_until_a_plan_replaces_destroyed_validators`.
