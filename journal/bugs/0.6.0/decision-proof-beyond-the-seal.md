# A decision proof finalized the branch that the seal excludes

**Who found it.** An independent test of the [decision proofs](abandoned-logs-diverge.md), by a model. No release had it.

**How it showed.** A copied charger had sold 40 kWh on a branch that only lost validators and one cut-off charger knew. The office sealed the other branch, and reissued the credit. A phone that knew the abandonment but not the seal then reached the cut-off charger. Chargers that had held the seal for days ended with 136 kWh of final debits on a cap of 100. The office stayed at 96.

**Cause.** The cut-off charger built a proof, with the accept that the forker had signed under the closed plan. The receivers counted it under every plan, so two old accepts were a blocking set of the new one. Only the builder applied the seal.

**Fix.** A receiver counts a proof's claims only as far as its seal covers their branch, or without a seal the head that the successor log cites. That only discards input. A blocking set that signs such accepts anew is still followed, as in 0.5.0. [A limit on accepts](accept-beyond-the-seal.md) has since replaced this rule.

**Test.** `excluded_branch_stays_pending_after_seal.py`, on real processes.

**Cost.** A charger that lacks the sealed entries counts the proof once they have arrived.
