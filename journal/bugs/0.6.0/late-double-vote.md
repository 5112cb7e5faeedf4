# A double vote convicted nobody if one claim came late

**Who found it.** A review of the evidence for double votes, by a model.

**How it showed.** A validator echoed one branch, waited until that was final, and echoed another. No charger convicted it.

**Cause.** Witnesses within the final prefix were dropped, and so were claims that leave it, without a comparison. A claim that a later statement superseded before its branch had been fetched was dropped too.

**Fix.** Finality ends no witness; only a verified claim that covers it does. A claim off the followed branch that no rule counts any more is kept per member, log and phase, and compared once with each different claim of its signer, earlier or later. If the longer claim is the followed one, the replica gives a proof. Otherwise the pair takes the way of an accusation, which fetches the entries between them. Disagreeing with the final branch convicts nobody: honest validators echo losing branches.

A member pins at most eight older statements for claims within final prefixes. Each charger ranks the logs differently, so a liar cannot make all of them evict the same claim.

**A second bug that this exposed.** Seed 11 of `random_forks` then replaced no credit. The office replays each head of a seal, and held the blocks of a liar's head only as long as a stale witness pinned them. It now keeps and requests the heads of every seal, not only those of abandoned logs.

**What still escapes.** Each needs a claim that no charger has counted, or that cannot be opened.

- A claim under a digest that covers only final entries when it arrives, and is superseded before the other claim arrives. No charger verifies such a digest.
- After finality, a later digest that lists the log with a false accept digest or with the stop flag ends the first claim's witness. Keeping it would cost a disk read per statement for every retired log.
- Two claims whose longer one is on a branch that nobody releases.
- A charger forgets its witnesses at a restart. The others still have theirs.

**Tests.** `late_double_votes.rs`: 187 pairs of claims on three branches, before and after finality, convict exactly if they conflict. `double_vote_convicts_after_the_first_claim_has_become_final` was an expected failure.

**Cost.** One more decoding of a section's accepts per verified echo digest. A repeated claim on a stopped log costs a comparison in memory. An honest validator of a losing branch can cost one search for that branch.
