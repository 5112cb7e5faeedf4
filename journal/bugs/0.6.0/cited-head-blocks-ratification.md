# A cited head that is never sealed blocked ratification for good

**Who found it.** An independent test of the [decision proofs](abandoned-logs-diverge.md), by a model.

**How it showed.** An honest charger lost its last entries, and its successor cited their head. An earlier sale of 40 kWh was final at one charger, and stayed pending at the others. So did a forked branch whose charger was convicted before any credit was reissued.

**Cause.** Validators ratify only prefixes of the cited head, because the office may reissue the rest. Nobody could trace that head, and nothing said that the office had given up.

**Fix.** The office signs `WaiveTerminalHead` for an unsealed log whose ending is unknown, and then never reissues by that head. Validators drop the limit; a seal still binds them. It signs in two cases:

- It lacks the cited head, and no longer waits for it.
- The charger is convicted or has forked, and no other copy of the office can have signed since the decision. Such a copy may have reissued the credit, so after a restore the branch stays unratified, which is a known issue.

**Model.** The exemption from convergence now covers only entries beyond a seal. `UnwaivedTerminalHead` violates convergence, and `ReissueAfterWaiver` single booking. The model has no second copy that lacks the waiver.

**Tests.** `lost_entries_block_ratification.py`, `decision_spreads_although_the_cited_head_is_lost`, `other_branch_becomes_final_everywhere_if_the_conviction_precedes_the_reissue`.

**Cost.** One public record of format 5. If the lost entries come back after it, their credit stays in doubt, for the treasurer.

## Options that fail

| Option | Why |
| --- | --- |
| Validators drop the limit once the successor is abandoned too | A forker could show the cited head to the office alone, which would reissue while they ratify the other branch |
| Waive only if more is decided than is final at the office | An independent test, by a model, showed that the office itself may have finalized the entry, while cut-off validators wait (`decision_that_is_final_at_the_office_spreads_although_the_cited_head_is_lost`) |
| A charger without its entries cites none | It misses a terminal entry that is lost after the move, and the entries of 0.5.0 |
| The office seals the decided head | A seal claims to list all that can be final, and makes the office replace the rest |

## Leads, from an independent reading

- The waiver of a lost head does not ask whether another copy of the office holds that head, and has reissued by it. A seal still binds every party that has it.
- `books.rs` counts vouchers under `find_terminal_head`, which ignores the waiver, if a terminal entry comes back.
- A validator takes at most 4,096 entries that it cannot check, and fetches a sealed head only for a convicted log. So it may never trace a longer one.
- No test has a charger that has pruned, or started from a snapshot, beside a seal, apart from the swarm's few such seeds.
