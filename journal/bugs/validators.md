# Bugs: validators and plans

## Liveness inferred from the wrong evidence

### A cut-off office reported all other validators as silent

**Found by** the author of the alarms, a model, as a known limit.

**How it showed.** With the office's own valley cut off, `validators_weakened` named every validator outside it. A due retirement of
one of them was no longer held back, because that of a silent charger never waits.

**Cause.** Silence was judged per validator, and the pattern of all of them was ignored.

**Fix.** If silent validators block a set while the office hears one valley of three or more, those outside that valley are listed as
`cut_off`, and one `no_updates` alarm names the valley. Retirements and key changes take them to be running.

**Test.** `office_that_hears_only_its_own_valley_blames_and_retires_no_validator` in
`crates/testing/harness/tests/harness/needed_validators.rs`.

**Cost.** If all other valleys really are destroyed, the retirements of their validators wait. With two valleys, or with two on the
office's side, nothing tells a closed road from failures, and the validators still count as silent.

### An empty connection hid the alarm `no_updates`

**Who found it.** An independent test of agreement, by a model.

**How it showed.** A daily health check of the office's port counted as an exchange of updates.

**Cause.** The end of any incomplete contact committed, and each commit at the office records a contact.

**Fix.** A contact that has not begun to gossip has delivered nothing, and commits nothing.

**Cost.** None.

**Tests.** `connection_without_a_handshake_is_no_exchange_of_updates`.

### A period without traffic made healthy validators silent

**Found by** an independent test of plain use, by a model.

**How it showed.** After ten days in which nobody drove, the office dropped the validators that had not been visited by the first morning,
for 28 days.

**Cause.** A lag counted all time since its start.

**Fix.** Lags stand still from four days after the last new signature of any charger. Contacts without news do not count as traffic.

**Test.** `time_without_traffic_makes_no_validator_silent` in `crates/testing/harness/tests/harness/liveness.rs`. Three older tests jumped
eight days at once and expected silence, which is this bug. They now take two steps of four days.

**Cost.** In a cooperative with hardly any sales, a dead validator is noticed later.

### Idle days made a feasible plan late

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** Six days after a purchase, a stop 12 days ahead could not be met.

**Cause.** The estimate of a transfer's duration used the present age of receipts whose status the wallet had not asked
for since.

**Fix.** It uses their age at the last report.

**Cost.** None.

**Tests.** `idle_days_do_not_make_a_stop_late`.

### Restarts under a wrong clock hid dead validators

**Found by** an independent test of the fixes, by a model.

**Symptom.** An office whose clock was 100 days ahead, and which restarted every second day, showed full slack with two dead validators.

**Cause.** A charger with misdated signatures counts as running once they have kept arriving for four days. That wait was in memory, so no charger counted, and none could be silent beside them.

**Fix.** The wait is stored.

**Test.** `office_with_a_wrong_clock_replaces_silent_validators_despite_daily_restarts` in `automatic_plans.rs`.

**Cost.** None.

### A validator that had never signed counted as running

**Found by** an independent test of the core, by a model.

**Symptom.** It failed before its first contact. The office showed slack, and retired another validator that a cut-off valley needed.

**Cause.** A charger without a row of activity was never overdue.

**Fix.** It is overdue four days after the first plan that names it, or after the founding, and justifies no retirement before its first signature.

**Test.** `validator_that_has_never_signed_justifies_no_retirement` in `needed_validators.rs`.

**Cost.** A validator that is installed late is no slack until it has been heard.

### A restored or upgraded office planned with dead chargers

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** After a restore from the mirror, or the upgrade from 0.2.0, the office published 5 of 7 with three chargers that had been
dead for weeks. No later sale became final. A late phone with their last entries did the same.

**Cause.** The monitor dated every signature by its arrival, and without a row "has ever signed" meant "running".

**Fix.** An office that starts over four days after its last contact gives every unknown charger an overdue row. An absent charger returns
only with a signature that is dated near its arrival. Under a wrong clock, it returns once signatures have kept arriving for four days with
a delay that does not fall. The delay falls in a download of history, and a late phone comes once.

**Test.** `restored_or_upgraded_office_does_not_plan_with_dead_chargers` and `late_phone_does_not_revive_dead_chargers` in
`crates/testing/harness/tests/harness/liveness.rs`.

**Cost.** A charger with a wrong clock waits four days before it is a candidate again. The monitor's file keeps its format.

**What failed.** Marking the chargers as overdue at the start is not enough: a restored ledger receives their old entries afterwards.
Trusting only dates would exclude a charger with a wrong clock for good.

### A valley without new entries hid dead validators

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** In two ways. A dead validator counted as running in a cut-off valley, so the office retired another that the valley needed, and its log stalled. And a destroyed validator was never retired, because a quiet valley seemed to need it.

**Cause.** The needed sets judged a validator only by its lag in one valley. Without new entries there, nobody lags.

**Fix.** They also use the arrival of its signatures. An overdue validator justifies no removal, and one that is unheard for a week is no slack. A retiring or retired one is then silent, provided that its own valley is heard.

**Cost.** A validator of release 0.3.0 signs nothing while it has nothing to vote on. In an idle valley it can therefore lower the slack and delay a retirement until the next sale, or its upgrade.

**Tests.** The two tests of a quiet valley in `needed_validators.rs`.

### A log that waits for its first plan counted against healthy validators

**Who found it.** An independent test of recent fixes, by a model. Both are regressions of ["A successor started under validators that were reported destroyed"](validators.md#a-successor-started-under-validators-that-were-reported-destroyed).

**How it showed.** Two of four founders had orderly notices and kept running, so a new charger's log waited for a plan.

- With automatic plans off, its sales made all four founders silent. The office retired two that the set needed, and finality stopped.
- While the other two founders were behind a closed road, the office handed the valley to the new charger alone.

**Cause.** The lags counted entries that nobody can back. And the rule for lost sets, which skips those for closed roads, took every
retiring validator for lost.

**Fix.** A waiting log has no entry to back, and the stall alarm names its missing plan instead of validators. A validator with an
orderly notice is lost only once its retirement would no longer wait. A waiting log shows that its valley is reachable only if no other
charger is to remain there, and never for validators before 0.4.0, which sign nothing while idle.

**Cost.** If validators with orderly notices are switched off early, a new log waits up to a week for its plan. If they ran 0.3.0 and no
other charger is heard, it waits for `office retire --destroyed` or `office validators publish`.

**Tests.** `entries_of_a_waiting_log_make_no_validator_silent`, `waiting_log_brings_no_plan_while_the_remaining_validators_are_cut_off`,
`waiting_log_replaces_unheard_retiring_validators_only_if_no_other_charger_remains`.

## Plans that named unusable validators

### A destroyed validator counted as one that can stay

**Who found it.** An independent test of recent fixes, by a model. It is a regression of ["Two orderly retirements waited for each other"](validators.md#two-orderly-retirements-waited-for-each-other).

**How it showed.** A needed validator behind a closed road was retired two days after another was reported destroyed. Finality stopped.

**Cause.** A retiring validator could stay instead if it was heard within four days. The office did not know the kind of its notice.

**Fix.** The office learns which notices name no last entry, and those chargers relieve nobody.

**Tests.** `unheard_validator_is_retired_before_a_running_one_that_can_take_its_part`.

### A destroyed validator that was alone in its valley was never retired

**Found by** an independent test of the core, by a model.

**Symptom.** Its credit still waited after 180 days.

**Cause.** Silence counted only if another charger of its valley was heard, since a closed road could otherwise explain it.

**Fix.** For a charger that is reported destroyed or stolen, a week of silence is enough.

**Test.** `destroyed_validator_that_is_alone_in_its_valley_delays_its_retirement_for_a_week_only` in `needed_validators.rs`.

**Cost.** None.

### `validators publish --slices` signed a blocked set

**Found by** an independent test with lying chargers, by a model.

**How it showed.** A file that named two stolen or uninstalled chargers in a set of 3 of 4 was published. Every log switched to it for good.

**Cause.** The command refused only convicted and retired validators.

**Fix.** It also refuses stolen ones, and any set of an installed valley that misses its quorum or its stop threshold without the
uninstalled, outdated, retiring and silent ones. The error names them.

**Test.** `manual_plan_is_refused_if_its_validators_cannot_decide` in `crates/office/office-service/tests/office_service/validators.rs`.

**Cost.** A set can be published for an installed valley only once enough of its keys are issued.

### A new valley started under a destroyed set

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** The only validator of a pilot was destroyed and reported. Four chargers in another valley got a copy of that set, and
none of their sales became final.

**Cause.** `choose_first_plan` counted only signed retirements and convictions. It also fell back to the valley's own plan if that was
blocked.

**Fix.** A set is copied only if a quorum of it can vote and is neither retiring nor silent. If every set is blocked, the log waits, and
gets a first plan of running chargers.

**Test.** `new_log_does_not_start_under_destroyed_validators` in `crates/testing/harness/tests/harness/needed_validators.rs`.

**Cost.** A charger that is installed while its valley's validators are silent gets another valley's set, or waits for their return.

**What failed.** Counting every charger that is not running as lost would block each installation after a restore or an idle week.

### An automatic plan named chargers that could not read the ledger

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** After `activate-format --force`, three chargers on 0.2.0 sold, and the office planned 5 of 7 with them. All finality
stopped.

**Cause.** The choice of candidates ignored the chargers' reports.

**Fix.** A charger that reports an older format than the active one is no candidate and no slack. One that has written entries without any
report, as 0.1.0 does, is no candidate.

**Test.** `charger_that_cannot_read_the_active_format_is_no_candidate` in `crates/testing/harness/tests/harness/liveness.rs`.

**Cost.** None.

**What failed.** The first rule for missing reports also excluded idle current chargers, whose only entry selects a ledger key.

### A validator that refuses a plan counted as its slack

**Who found it.** An independent test of the core, by a model.

**How it showed.** One of four validators had `follow_plans = false`. The retirement of another gave no warning, and ended finality.

**Cause.** The needed sets ignored the declared consents, so that validator counted until it was silent.

**Fix.** A log needs each set of a published plan without its refusing validators too.

**Cost.** None. The planner may still name such a validator: one that is left out publishes no statement, so the office would never
learn of its consent.

**Tests.** `validator_that_refuses_a_plan_is_no_slack_in_it`.

### A plan of one validator stayed although more chargers ran

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** Two months after a replacement in a pilot of three, the plan was still 1 of 1, and one failure stopped all finality.
After the loss of two of four founders it stayed although four chargers ran.

**Cause.** Sets were compared by liars and valleys only, and 2 of 3 tolerates none of either. And logs that are blocked for good counted
as a switch in progress.

**Fix.** A set that tolerates a crash is better than one that does not. A log whose validators are destroyed or stopped delays no plan.
The plan of one validator is still published in between, and stands until three chargers are heard.

**Tests.** `only_validator_is_replaced_once_three_chargers_run`, `blocked_logs_do_not_delay_a_plan_with_more_tolerance`.

### The slack counted validators that were no reserve

**Found by** independent tests with lying chargers and of agreement, by models.

**How it showed.** The status showed a slack of 1 of 1 with a stolen validator, and one more fault stopped finality. It showed 3 for a set
of 6 of 9, but after three losses their credit was never replaced.

**Cause.** The slack covered only the quorum of the newest plan, and ignored thefts. Under an echo rule a replacement needs 7 of 9 stopped
validators, which [cannot be lowered](../decisions/agreement/echo-rule.md).

**Fix.** The slack is the least over all sets that a log needs, at both thresholds, without stolen, retiring and outdated validators. An
alarm names each stopped charger whose credit waits for too few validators.

**Test.** `stolen_and_retiring_validators_are_no_slack` and `credit_is_replaced_after_as_many_losses_as_the_slack_shows` in
`crates/testing/harness/tests/harness/needed_validators.rs`.

**Cost.** A set of 43 of 69 shows 18 instead of 26. Losses between the two still leave credit waiting until enough validators return.

### A successor started under validators that were reported destroyed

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

## Consents and refusals that the office lacked

### A restarted office published a plan that its validators refuse

**Found by** an independent test of the fixes, by a model.

**Symptom.** `validators publish` succeeded right after a restart, and finality ended.

**Cause.** The [consents](#the-office-published-a-plan-that-its-validators-refuse) were read from statements, which a restart drops.

**Fix.** The office stores the latest one of each validator.

**Test.** `plan_that_its_own_validators_would_block_waits_for_their_consent` in `automatic_plans.rs`.

**Cost.** One more small register at the office.

### A restore from the mirror lost the validators' consents

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** `validators publish` succeeded right after a restore from the mirror, and finality ended.

**Cause.** The [consents](#a-restarted-office-published-a-plan-that-its-validators-refuse) were only in the data directory, which the mirror does not follow.

**Fix.** Each refresh stores them in the treasury, like convictions. [Waiting for the ledger](#a-restored-office-published-a-plan-that-its-validators-refuse) does not cover a consent that has arrived without any new final entry.

**Cost.** The table `plan_consents`. A consent that is newer than the restored treasury's last refresh is unknown until a phone brings it again.

**Tests.** `office_restored_from_the_mirror_publishes_no_plan_that_its_validators_refuse`.

### A restored office published a plan that its validators refuse

**Found by** an independent test of the fixes, by a model.

**Symptom.** `validators publish` succeeded right after a restore from the mirror, and finality ended.

**Cause.** The mirror does not hold the [consents](#a-restarted-office-published-a-plan-that-its-validators-refuse). Automatic plans waited for the ledger to catch up, and manual ones did not.

**Fix.** Both wait. The statements that make the ledger final again carry the consents.

**Test.** `manual_plan_waits_for_the_ledger_after_a_restore_from_the_mirror` in `lost_decisions.rs`.

**Cost.** A manual plan needs some phones' visits after such a restore.

### The office published a plan that its validators refuse

**Found by** an independent test of agreement, by a model.

**Symptom.** Three of six validators had `min_plan_tolerance = 2`. An automatic plan tolerated one liar, every log switched to it, and no later plan could be decided.

**Cause.** No message carried `follow_plans` or `min_plan_tolerance`.

**Fix.** Statements carry them, in an extension that 0.3.0 relays and ignores. The office withholds an automatic plan, and refuses a manual one, if the validators that refuse it would block it. For an automatic plan, a running validator whose statement is not back after a restart counts as refusing. A single refusal is no veto, or one liar could stop all planning.

Still open: a charger that validates nothing publishes no statement, so its settings are unknown until a plan names it. A field in its report would need a new ledger format, and asking each candidate for a statement would delay every plan by days.

**Test.** `plan_that_its_own_validators_would_block_waits_for_their_consent` in `automatic_plans.rs`. The open part is `automatic_plan_names_no_new_validators_that_refuse_it`.

**Cost.** About 15 bytes per statement of a validator with other than the default settings.

### An office that was killed after a contact forgot a refusal

**Found by** an independent test of the fixes, by a model.

**Symptom.** It then published a plan that its validators refuse.

**Cause.** The [consents](#a-restarted-office-published-a-plan-that-its-validators-refuse) were saved once an hour, or after the next duties.

**Fix.** A changed consent is saved with the commit of its contact.

**Test.** `new_consent_survives_a_kill_of_the_office_right_after_its_contact` in `automatic_plans.rs`.

**Cost.** One more write per changed consent.

## Planner state lost in a restart or a restore

### A restored office refused every manual plan for good

**Who found it.** A review of an [earlier fix](#a-restored-office-published-a-plan-that-its-validators-refuse), by a model.

**How it showed.** The office was restored from its mirror, and the only charger with the booked entries was destroyed. Its successor
waited for a first plan, and `validators publish` always answered that the ledger was behind the books.

**Cause.** The command waited for every booked entry. It needs only to know that its validators run and consent, and the mirror has the
consents by now.

**Fix.** While the ledger is behind, the command accepts `--slices` if each set has a quorum of running chargers.

**Cost.** None. The other duties [still wait](books.md#books-wait-for-good-for-entries-that-never-return-open) for those entries.

**Tests.** `manual_plan_starts_a_new_log_although_booked_entries_never_return`.

### A restart ended the pause of automatic plans

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** Three of four owners had their own sets. Right after a restart the office published a plan, and the valley stalled.

**Cause.** The share of such owners was taken over the statements in memory. After a start there are none, and `3 * 0 <= 0` holds. A signer
with two scopes also counted twice.

**Fix.** Each signer counts once, and a running validator without a statement counts as one that does not follow.

**Test.** `restart_does_not_end_the_pause_of_automatic_plans` in `crates/testing/harness/tests/harness/liveness.rs`.

**Cost.** After a restart, a plan waits until phones have brought the statements of two thirds of the running validators.

**What failed.** Requiring the statements of a quorum is too weak: four followers and one of three owners would pass in a set of 5 of 7.

### A rolled-back office signed a second first plan

**Found by** a model's review of the rollout.

**How it showed.** The office started the waiting logs under one set, returned to a file system snapshot across a reboot, and started them under another.
A tampered charger then had a different branch final under each set.

**Cause.** The guard lists the logs that this directory may start. A snapshot keeps that list and the directory's inode, and a reboot removes the lease that would have shown the rollback.

**Fix.** Whenever the office has neither its lease nor a mirror, it gives up the list, as a restored office does. It checks that before each command, because a running office can lose its lease too.
A copy that leaves its owner's mirror gives up the list even with the lease.

**Test.** `rolled_back_office_gives_no_log_a_second_first_plan` in the harness's `first_plans.rs`.

**Cost.** If an office without a mirror reboots between a key's issue and that log's first plan, the log waits for `validators start`, and an alarm says so. So does a charger that such an office retires unissued.
No rule avoids that: the disks after a reboot and after a rollback are equal, and [`first-plans.md`](../decisions/validators/first-plans.md) shows that what the chargers report can be too. With a mirror nothing changes.

### After a restore, one field of the validator policy reset the other

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** `validators automatic on` reset a lost valley tolerance of 2 to 1. `publish --slices` signed no policy, and a lost record turned automatic plans on again.

**Cause.** One record held both fields, so a command copied the other from incomplete records. Only `automatic` signed a redundant policy.

**Fix.** A `ChangeValidatorPolicy` record has only the fields that the command sets. Both commands sign it even if it looks redundant, while records may be lost.

**Cost.** A new sealed record kind, which only the office reads.

**Tests.** `automatic_plans_that_are_turned_on_during_the_hold_keep_the_lost_valley_tolerance`, `manual_plan_after_an_early_resume_overrides_lost_automatic_plans`.

### A restart of the office began the wait for new validators again

**Found by** an independent test of agreement, by a model, from reading.

**How it showed.** An office that restarted daily never replaced silent validators whose set had to wait two weeks first.

**Cause.** The start of that wait was only in memory.

**Fix.** It is in the office's guard. A restored office begins the wait again, which only delays a plan.

**Test.** `daily_restart_of_the_office_does_not_postpone_a_replacement`. **Cost.** A field in version 4 of the guard.

## Retirement of validators that were still needed

### Idle validators of 0.3.0 were retired while needed

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** With automatic plans off, two of four founders had orderly notices, and no founder sold for two weeks. The office retired both, and finality stopped once they were switched off.

**Cause.** Release 0.3.0 signs nothing while it is idle, but any other charger's signatures made such a validator count as absent.

**Fix.** A charger in good standing that has reported an earlier release is not absent for being unheard. It must be silent on real entries, or reported destroyed. It still counts as no slack while it is unheard.

**Cost.** The orderly retirement of a dead validator of 0.3.0 in an idle valley waits for sales, or for `retire --destroyed`.

**Tests.** `unheard_validator_of_an_earlier_release_is_not_retired_first`. The path through a reachable valley was checked only with the real 0.3.0, outside the test suite.

### A key change silenced a retired validator that a log needed

**Found by** a known issue of release 0.3.0, reproduced by a model.

**How it showed.** A retired validator of a set of 3 of 4 kept running. The key change excluded it, another validator failed, and the logs
that had not switched never finalized again.

**Cause.** Every key change excluded every retired charger, and no node carried a key for one.

**Fix.** No change excludes a retired validator while a needed set has no slack without it, and nodes carry its key. Release 0.3.0 does not,
so a batched change waits until format 4 is active. A change after a theft never waits.

**Test.** `key_change_spares_a_retired_validator_while_a_log_needs_it` in `crates/testing/harness/tests/harness/needed_validators.rs`. The
lifecycle swarm now changes keys in every run.

**Cost.** Such a charger can read the ledger for longer: until the logs have switched, or for a week of traffic after it is switched off.

### A retired validator that was alone in its valley delayed every key change

**Who found it.** An independent test of the core, by a model.

**How it showed.** With automatic plans off, the ledger key had not changed 100 days after two retirements.

**Cause.** Its silence counted only if its valley was heard, and no charger was left there.

**Fix.** In a valley without a charger in good standing, a week of silence is enough. A key change still spares the validator if the
others are no quorum.

**Cost.** None.

**Tests.** `key_change_excludes_an_unheard_retired_validator_that_was_alone_in_its_valley`.

### Old validators were retired before the new ones had learned their last decisions

**Who found it.** An independent test of the core, by a model.

**How it showed.** Four founders were replaced, and each ran until its retirement. After a restart of the office, no entry became final.

**Cause.** A log stopped needing a plan once its switch was final at the office. The new validators learn that from the old ones'
statements, which no node stores.

**Fix.** Every open plan is needed until a quorum of the newest one has accepted the switches.

**Cost.** Such a retirement waits for one more trip, and after a restart of the office for the new validators' statements.

**Tests.** `retirement_waits_until_the_new_validators_have_accepted_the_switches`.

### Retirements removed validators that a log still needed

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** The office approved retirements after which a log behind a closed road never finalized, the credit at a destroyed charger
was never replaced, or a roster charger of a cooperative from 0.2.0 started under a blocked founding set.

**Cause.** `list_dependent_valleys` skipped the logs of silent, retiring and unissued chargers. It also knew of the silence of a dropped
validator only in memory, and not at all if a plan had dropped it within a week.

**Fix.** `NeededSets` derives the sets from every log that is not sealed. The monitor keeps the lags of all plans in use, in its file. A silent charger's retirement never waits, or it and that of a running one would wait for each other. A validator that owes a vote and is
overdue justifies no removal.

**Test.** The three `retirement_waits_*` tests in `crates/testing/harness/tests/harness/needed_validators.rs`.

`random_lifecycles.rs` overlaps losses, retirements, closed roads, idle weeks, restarts and restores. Its seed 15 broke the first fix: a
restored ledger showed the logs under a founding set that was long blocked, and a blocked log needed no later plan. The office now draws
that conclusion only with a quorum's statements and all entries that they claim. Seed 165 found two more. The notice for a silent
validator gave no warning, although its return would have freed a log. And a retirement ended the silence of other validators, because
the entries of a stopped log count as backed: a lag now lasts while its validator is overdue.

**Cost.** A retirement can wait until a cut-off charger returns or is retired itself. In a cooperative from 0.2.0, an uninstalled roster
charger holds the founding set until it is installed or retired.

**What failed.** Starting that charger under a newer plan is unsafe: a party without the record takes the founding set for its first plan.
Judging old validators by their signatures alone takes idle ones for dead.

### Two orderly retirements waited for each other

**Who found it.** An independent test of the core, by a model.

**How it showed.** A validator that was alone in its valley was switched off after its notice. Then a second one got a notice. After 190
days neither was retired.

**Cause.** A closed road could explain the first one's silence, so it counted as needed. The second was needed until the first one's
log was sealed.

**Fix.** A validator that is unheard for a week is retired first, if its sets can do without it while the other retiring ones stay.

**Cost.** None.

**What failed.** Treating every unheard validator like a destroyed one would retire one behind a closed road that a set cannot do without.

**Tests.** `unheard_validator_is_retired_before_a_running_one_that_can_take_its_part`.

### A needed validator lost the key after ten days without a visitor

**Found by** an independent test of the core, by a model.

**Symptom.** A retiring validator was unheard for a week, so it was retired, and the key change excluded it. A valley behind a closed road then stalled for good.

**Cause.** The office spared a silent retired validator only if its set was blocked even with all other silent ones back. One of those was dead, but not retired.

**Fix.** It spares one whenever the validators that are heard do not satisfy a needed set. The notice says when the wait ends. Letting an orderly retirement wait without a limit was rejected: the credit at a charger that is switched off for good would wait with it.

**Test.** `key_change_spares_an_unheard_retired_validator_if_another_one_is_missing_too` in `needed_validators.rs`.

**Cost.** A key change after a retirement can wait for the end of a closure.

## Missing or wrong alarms and status

### A retirement waited for a needed validator without an alarm

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The grace period ended, and nothing said why the charger was not retired.

**Cause.** `retirement_delayed` covered only two of the three waits without a limit.

**Fix.** It covers that one too.

**Cost.** None.

**Tests.** `validators_change_before_a_retirement_that_they_cannot_spare`.

### A restored office told the treasurer to wait for validators of 0.3.0

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** `replace-charger` failed for 12 days with "0 of the required 3 validators have acknowledged", and advised repeating it.

**Cause.** Validators of 0.3.0 acknowledge no [reservation](../decisions/office/index-reservations.md).

**Fix.** The error and the manual name that cause, and both remedies: the upgrade, or `--only-office`. Enrolling at once while validators are outdated would keep the steps of 0.3.0 working, and bring back its conflicting finality.
A statement of 0.3.0 says nothing about the records that its signer holds, so the office cannot infer an acknowledgement. The error lists no validators, because a charger's report has the same version and format under both builds.

**Cost.** None.

**Test.** `unacknowledged_reservation_names_outdated_validators_and_both_remedies`.

### `finality_stalled` named healthy validators under a closed plan

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** An entry under a closed plan waited for two old validators. The alarm named four healthy new ones.

**Cause.** The list of awaited validators always used the first open plan.

**Fix.** It follows the entry's own steps: the votes of its plan, the ratification of each plan that has closed it, and the accept.

**Test.** `stall_under_a_closed_plan_names_the_validators_that_are_down` in `crates/testing/harness/tests/harness/needed_validators.rs`.

**Cost.** None.

### A lag in one valley hid a stall in another

**Found by** a reproduction of the admitted limits, by a model.

**Symptom.** A charger that lacked some entry at every daily check never followed the non-core members that its quorum needed.

**Cause.** A check did not count while any log lagged, although statements are verified valley by valley.

**Fix.** Only a lag in the valley of the missed entry excuses it.

**Test.** `charger_that_lags_at_every_daily_check_follows_the_non_core_members` in `wide_quorum_sets.rs`.

**Cost.** None.

### The status showed the old slack right after a retirement notice

**Who found it.** An independent test of the core, by a model.

**How it showed.** For some seconds after `retire`, `validators status` listed no retiring validator.

**Cause.** The office loaded the notices before each transaction, and a read starts none.

**Fix.** It loads them after a transaction too.

**Cost.** Three small queries per transaction.

**Tests.** `status_shows_a_retirement_notice_at_once`.

### `tolerance_reduced` stayed on after a retirement

**Who found it.** An independent test of the console and plain use, by a model.

**How it showed.** Six remaining chargers raised it for good, because seven had tolerated two Byzantine nodes.

**Cause.** The expected tolerance was the highest of all earlier sets.

**Fix.** It is at most what the unretired chargers allow. A tolerance of 0 still raises the alarm.

**Cost.** None.

**Tests.** `deliberate_retirement_leaves_no_permanent_alarm`.

### A retirement that a later sale had voided raised no alarm

**Who found it.** An independent test of the core, by a model.

**How it showed.** A validator kept running after its `--last-entry` notice, as told, and sold once. After 130 days it was not retired,
its credit was not replaced, and only the charger's page in the console said why.

**Cause.** The alarms covered every other wait without a limit, but not this one.

**Fix.** `retirement_delayed` asks for a new notice. The office cannot choose the last entry itself, because the charger may still sell.

**Cost.** None.

**Tests.** `sale_after_the_last_entry_raises_an_alarm_until_a_new_notice`.
