# A charger that held the seal followed a blocking set to the excluded branch

**Who found it.** An independent reading of [the first fix](decision-proof-beyond-the-seal.md), by a model. 0.5.0 has the same gap.

**How it showed.** In the harness, a validator without the seal and the successor log accepted a forked branch on the word of the forker and of one honest witness. Chargers that held the seal followed, and finalized 9 kWh of reissued credit.

**Cause.** The seal and the cited head limited ratifications, and the claims in proofs, but not accepts. An accept from before the closure looks like any other, and reaches a node in a proof, in an old statement, or through an uninformed validator. In 3 of 4, two such validators also make a certificate.

**Fix** (`seals.rs`).

| A charger that holds | Accepts or finalizes beyond it |
| --- | --- |
| The cited head, or a seal that it cannot trace, and the closure | Only what it has ratified before, or what is final without its accept |
| The seal and its entries | Nothing, by votes or by a certificate |

The validators that have echoed the successor hold the cited head, and every quorum has an honest one of them. So the other branch gets no quorum unless one loses its data, or a later plan replaces them. The limit on a proof's claims is gone, because these rules cover it.

**Model.** With `AcceptBeyondCitedHead`, a copy of the office without the seal books reissued credit. Without the defect that is unreachable, also in random runs with a forking origin and a Byzantine validator, which were exempt before.

**Tests.** `terminal_seals.rs`: `validators_that_hold_the_cited_head_follow_no_blocking_set_to_the_other_branch`, and `charger_that_holds_the_seal_follows_no_uninformed_validators_to_the_other_branch`.

**Cost.** A few hash lookups per abandoned log and tally. If uninformed validators do finalize the other branch, the holders of the seal keep the cap, and their ledgers differ from those validators'.

## Options that fail

| Option | Why |
| --- | --- |
| Count a proof's claims only for ratification | The same accepts arrive in ordinary statements |
| Accept nothing beyond the cited head | A branch that became final before the validators heard of the successor would not spread |
| Accept nothing until the sealed entries are held | A lagging or new charger would wait for pending entries that nobody needs to send |
| Limit only the votes | The harness finalized the branch by a certificate |
