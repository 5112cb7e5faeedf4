# A first plan for a cooperative that is not installed yet

**Decision.** The genesis file leaves every log without a plan (`DeferFirstPlans`). A record *starts* each log once, and only the secure directory that issued
the log's key signs it. That happens at the issue if the valley has a published plan, if another valley has one to copy, or if a quorum of its founding set is
issued. Otherwise the log waits until the office has heard which chargers run. A start is in its charger's genesis file and spreads from there, so a
cooperative that installs everything at once needs no contact with its office.

**Problem (P2).** With 1,800 chargers in the roster and 40 installed, 57 of the pilot's 69 validators did not exist. No plan could help, because the old
validators decide each switch. With real processes and one phone that tours all 40 and the office, a payment was pending after 20 tours. With annulments
(below) it was final after 6; the steps between the first sale and the first plan are still the same.

## The first design was unsafe

It let every log begin under the founding set, and annulled that set once the office saw an entry while it held the keys of a blocking set. Three harness tests
(`first_plans.rs`) finalize both branches of a fork on that code, with one liar and sets of 3 of 4:

| Case | Cause |
| --- | --- |
| A restored office starts a log again | It cannot tell a start that it has lost from one that was never signed |
| 27 to 42 of 69 keys are issued, and liars are installed later | With the chargers that lack the annulment they are a founding quorum |
| Any number is issued, and honest founding validators are installed later | A claim does not name its plan. What they echo under the new plan counts under the founding set at a charger that lacks the annulment |

We had known the first two, and had "proved" the third impossible: a later charger has the annulment, so it "does not vote under the founding set". The common
cause of the last two is that safety needed a record to *arrive*. Now a missing record only delays.

## Options

| Option | Outcome |
| --- | --- |
| The office replaces founding validators that it has not heard of | Unsafe: a cooperative that runs without reaching its office looks the same. Kept as the treasurer's command `validators start` |
| Each issued key gets a plan of the keys issued so far | The first charger decides alone even if all are installed on one day, and a key that is issued and never used blocks a plan for good |
| Found on the first issued charger's valley | Fails for half a valley, or for one charger in each |
| A log's first entry chooses its plan | A fork there picks two committees |
| Annul on the evidence of unissued keys | Built, and unsafe |
| Annul only up to 26 issued keys, or after the earlier chargers have acknowledged it | The first stalls pilots and leaves the third case. In the second, echoes from before the acknowledgement still count |
| Give later chargers new keys that only a holder of the annulment accepts | Safe, but phones of 0.2.0 could not trade with them |
| One record that starts all logs of a valley, the unissued ones too | Fewer records. But a restored office could then start no log at its key's issue, even in a cooperative with no charger yet |
| **No plan until a start, per log** | First rejected because "no cooperative would finalize without its office". That was wrong: the start can travel with the key. It costs one public record per charger, and a late charger no longer starts under a founding set that may be gone |

## Copies of the office

The guard lists the issued logs that still wait. A restored office has a new guard, and a plain copy sees that its secure directory has another inode and creation
time. Neither starts those logs, and both start the logs whose keys they issue. A restore from the mirror takes the list over, unless the treasury has ever been on hold.

So a log stalls, with an alarm, if the office is lost without a mirror between that key's issue and the first plan: a few days of a pilot. No rule can do better.
Let the backup know one charger, L. The lost office may have issued a set A, and finalized L's log with it; the restored one issues a set B. If only L has met both, and
lies, the restored office sees exactly what it would if A did not exist. It must either wait or risk a second decision. We chose to wait, and the treasurer, who knows
whether A exists, can override that. Ordering the two starts by acknowledgements in the chargers' logs would spare the treasurer the phones, but not A. It is not built.

Two things remain the treasurer's word, as they must: `validators start`, and that no key is issued twice. A reboot without a mirror counts as a
[rollback](../../bugs/validators.md#a-rolled-back-office-signed-a-second-first-plan). After two starts the lowest plan stands, so all chargers end with the same terms.

Validity does not depend on these records: a log may cite any plan after the one in its enrolment. Only its terms do.

## Checks

The model checker lets each node hold any subset of the starts at each step (`crates/core/fba/tests/fba/first_plans.rs`). A fork under either first plan has 3,307
states, and a log whose founding validators never run has 90,150. With `Defect::UndeferredFoundingSet`, which is the annulment, or `Defect::RepeatedStart` it finds
conflicting finality. The random runs of all events include starts too. The [swarm](../testing/rare-event-swarm.md#rollouts) runs the real office, and catches both.

## What a review found

No order of installation gave a log two starts. But a start is irrevocable, and four ways led to a set that could never hand the log over. Each has a test in `first_plans.rs`.

| Case | Now |
| --- | --- |
| A late valley started under its founding set as soon as a bare quorum of it was issued, retired keys included | Retired keys do not count, and a running set with twice the slack is preferred |
| `validators publish` gave plans to valleys without a charger, and nothing kept those fit until their installation | The same rule |
| A new valley copied the newest plan of any valley, and a new charger took its valley's, even if blocked | The copy is of the set with the most running slack |
| After two days the one charger that had reached the office became the only validator of all issued ones. The two days counted from the last *dated* record, so they could be over at the first entry | They count from that entry's arrival. Less than a third of the issued chargers waits two weeks |

A retirement looked only at the plan that each log was under. It could block a later plan that a log had yet to pass through, and now looks at those too.

`random_rollouts.rs` then ran the office's own planner through random installations, retirements, lost disks and restores, and demanded that every running log becomes final.
Seed 14 of 60 stalled. A validator that had lost its data took the log's citation of its first plan for a switch entry, concluded that its longer echo lay on another branch,
and stopped an honest log for good. It is the second fault of that kind, so the rule that omits the citation is now in one place, `Log::get_terms`.
Two more of 900 seeds stalled because the test was wrong: in a set of 2 of 3, a lost disk and a destroyed charger left an accepted entry only on a phone that never came back.

## A wrong guess

The full-size pilot stayed pending for 20 tours after the first fix too. Statements seemed to be lost. In fact a charger with 1,800 logs defers its commit when it has
learned little, and the tours took three seconds each. The figures above have an hour between tours.
