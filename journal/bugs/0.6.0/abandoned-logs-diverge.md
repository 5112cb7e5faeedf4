# Honest ledgers differ for good after an abandonment

**Found by** `sim` of `lost-valleys`. We took it for a limit, and exempted abandoned logs from promise 6 and from `check`. A review of the
known issues, by a model, found the causes.

**How it showed.** 38 of 97 abandoned logs ended unequal on seed 2, and 10 of 104 on seed 7, without a liar. A log that had taken in
a transfer from such an end stalled.

**Causes.**

1. Chargers finalize on a fast quorum of echoes, but ratification counted only votes and accepts. Validators that were lost
   between their echo and their vote left an entry that nobody could ratify.
2. The deciding signatures did not survive. A restart dropped all statements and certificates. A relay keeps only a signer's last
   statement, and a lost validator's may cover entries that were destroyed with it, so that nobody can open its digest.

**Fix.**

- A node also ratifies what `m + f` validators of the closed plan have echoed or accepted (`Federation::tally_decisions`). Either an
  honest one has accepted the entry, or an honest majority has echoed it, so no other branch can be final. Seals limit it as before.
- Each node stores the statements and certificates that it counts, before it reports finality (`counted_signatures.rs`).
- For an abandoned log whose final entries a quorum of the newest plan has not accepted, it sends them as a decision proof, with the
  hashes that open the digests (`decision_proofs.rs`). Receivers count those claims on the branch that they name, under the usual rules.

A store of 0.5.0 has no statements. Logs that diverged under it converge only as far as running chargers still relay them.

**Model.** `crates/core/fba/tests/fba/lost_validators.rs` was written first. Two of three honest validators are destroyed at any step, with a
Byzantine one, a fork, stops and replacements.

| Variant | Violates |
| --- | --- |
| Without the first rule (`UnratifiedFastQuorum`) | Convergence |
| Without proofs (`UnrelayedDecision`) | Convergence |
| Ratifies on one echo fewer | Agreement |
| Neither is removed | Nothing, in 135,689 states with a fork, and in 2,474,912 with stops, a seal and a replacement |

**Tests.** `crates/testing/harness/tests/harness/decision_proofs.rs`. `check` and the lifecycle swarm now compare abandoned logs.

**Runs.** `lost-valleys` 2 ends with all 97 abandoned logs equal; seed 7 was not repeated at that size. With
`--chargers 80 --days 6 --drain-days 12` both seeds end equal, where 0.5.0 leaves two abandoned logs
unequal on seed 2. That run's median finality went from 60.7 to 63.3 h, and the simulator's memory from 0.9 to 1.2 GB, together with other fixes. The
lifecycle swarm passed 599 of 600 new seeds around abandonments. In seed 83150 the script enrols a charger under a set with one retired and one convicted
member of four, which the office rightly refuses; its shrunk form has no abandonment. Once it compared tampered logs too, an existing case showed that validators who have lost
their accepts of a forked log need a proof as well.

**Cost.** A commit that has counted new signatures appends them, coded as a flight, with one more sync. A node keeps about three
statements per signer. Proofs take up to a quarter of a window, but only until an abandoned log is settled. A charger keeps the closed
plans of an abandoned log for good. We have not repeated the benchmark of one charger.

## Options that fail

| Option | Why |
| --- | --- |
| Ratify on a majority of echoes, or on the survivors' | The other branch may be final beyond the cut, as the third variant shows |
| Store and relay each signer's last statement | Its digest may cover destroyed entries, and a liar's may retract |
| Let the office declare the end | Finality would rest on one key |

## What stays

- A forking charger can cite one branch in its successor log, while the lost validators have finalized another. The credit is
  reissued by the first, so nobody ratifies the second, unless the office [waives the first](cited-head-blocks-ratification.md). All final prefixes still extend one another.
- The proof is gone if every charger that has finalized the entry loses its data directory, or has since left the branch of another
  log under the same digests. A claim on a branch that the charger does not hold is in no proof, not even for the shared prefix.
- A node presumes that it can open a digest once it holds those lengths, because checking them all would read the archive. So a
  liar can displace its own stored statement. That matters only if the honest signers of a fast quorum are too few without it.
