# Letting the office settle advances

**Decision.** The office settles advances, by default from the driver's next top-up. The wallet signs no repayment.

**Problem.** In 0.1.0 the wallet repaid each advance by signed orders. They cost about 170 B per advance, so that `roaming-fraud` (seed 2) served 94.0% at 102 / 199 h with a growing backlog. A later order or a new key voided them, which lost the debt. And the wallet signed them on one charger's word.

**Method.** `cowbridge sim`, one run per figure. The gossip and the placement policy changed during this work, so figures compare only within a table. `docs/reference/allowance.md` has the current ones.

## Design

The reserve is one more index in a grant's totals, and a settlement is a grant that cancels as much there, as a replacement does at a stopped charger. A recall is a transfer to that index which an office record authorizes. So the books, the conservation check and the replacement of stranded credit needed no new term.

## What each step gained

`roaming-fraud`, seed 1, 1,400 kWh per charger.

| Step | Served | Finality over the limit, p50 / p99 |
| --- | --- | --- |
| No orders: the wallet declares its debts at the next top-up, and carries the allowance | 99.5% | 1.03 / 1.02 |
| Also the office's own repayments and recalls, single-use signatures, and the allowance in founding wallets (with regional quorum sets) | 99.8% | 1.02 / 1.04 |

On the workplace with 1,000 kWh per charger, the same two steps served 91.3% and 99.9%. Records need months there, so the founding wallets' copy of the allowance is the likely cause; the parts of the second step were not measured apart.

The first allowance is not in the genesis file. Wallets have to carry later ones anyway, and every wallet meets the office before its first purchase, so one mechanism covers both and the genesis format stays.

## Top-up or reserve

A reserve of 25% of each top-up against none. Bytes are those of final operations and records, per session.

| Workload | Served, top-up / reserve | Bytes, top-up / reserve |
| --- | --- | --- |
| `roaming-fraud`, seed 1, 1,400 kWh | 99.8% / 99.0% | 12.8 / 15.2 |
| The same with 60 chargers, seed 2, 3 days | 100.0% / 100.0% | 15.6 / 16.2 |
| The same without surplus transfers, seed 3 | 100.0% / 100.0% | 11.4 / 13.1 |
| The same, seed 4 | 100.0% / 100.0% | 11.5 / 13.4 |
| Workplace, 1,000 kWh | 99.9% / 98.8% | 11.4 / 11.5 |

The guess was that a reserve frees caps sooner. But these drivers top up about as often as an advance takes to become final, and a wallet can declare a debt before that. The reserve takes credit from the chargers, which caused 13% more advances, and needs records of its own. The top-up is the default. A reserve can only win where top-ups are much rarer than finality; no workload here is like that. On `closure` the comparison did not finish, so that a cut-off valley cannot spend a reserve remains an argument.

## Transfers under an allowance

The wallet still moved surplus credit, although an advance serves the same stop for a fraction of the bytes. `roaming-fraud` with 60 chargers and 67 kB, seed 2:

| Allowance | Surplus transfers | Served | Finality over the limit | Backlog, p99 |
| --- | --- | --- | --- | --- |
| 3 days | Yes | 100.0% | 1.28 / 1.79 | 1.50 |
| 3 days | **No** | 100.0% | 1.11 / 1.20 | 1.05 |
| 300 kWh per charger (0.7 days) | Yes | 96.9% | 1.27 / 1.91 | 1.45 |
| 300 kWh per charger | **No** | 95.2% | 1.09 / 1.08 | 0.98 |

With a small allowance this costs 1.7 points of service. It was kept, because a larger allowance buys them back and nothing buys back the backlog.

## Corrections on paper

- **The wallet's own limit was not enough.** A replacement phone has one witness for its debts, and does not let one charger's word stop a payment. So the charger also withholds escrow that known debts need.
- **Not collecting is not forgiving.** The office stopped at one driver limit under a revoked key, but chargers and the wallet still subtracted the rest from the member's credit and limit. A write-off record now tells them.
- **A cap of 0 is never cited by an advance,** so its exposure would never fall. Citing an allowance is now an operation of its own, which also takes the record number out of each advance.

## Limits

- A debt to a convicted or retired charger is lost, although the driver got the energy: that log can deposit nothing.
- The 10 days before a recall were chosen, not measured. A driver at the limit who has credit elsewhere and does not top up waits that long.
- A replay's office stops settling at the last sale, so that the ledger stops growing. Debts of honest drivers are therefore outstanding at its end, and the loss is what exceeds a driver's credit.
