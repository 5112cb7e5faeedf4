# One definition of a balance, a debt and a cost

**Decision.** `crates/core/balance` defines all three, and the wallet, the office and the books call it. An advance that the office will not collect is forgiven in the books too, by returning the credit that was spent last. `reconcile` compares the books with the ledger's accounts. The app runs the books' own code, as WebAssembly, on the sessions that the office has not booked.

## Problem

After fault runs, 78 of 695 phones differed from the office while `reconcile` passed. The reproductions and new tests showed five causes.

| Cause | Example |
| --- | --- |
| The books billed every advance, while the wallet dropped those at stopped chargers and those written off | A stolen phone's owner was refunded 20 instead of 140 |
| `reconcile` compared the books with the sessions from which they were made | It could not see the first cause |
| A report covered only the logs that the wallet knew of | 100 kWh shown for 70, after a second phone's advance |
| Credit in doubt was taken only from credit that was left, so it could cover a debt | The books had 0 for a balance of −10 kWh |
| A close that was booked after its payment was rounded twice | 0.41 or 0.40 for one session |

## Options (on paper)

| Question | Option | Verdict |
| --- | --- | --- |
| A debt to a stopped charger | Collect it: recall credit and cancel it | Needs a new kind of grant, which wallets of 0.2.0 would miscount. The caps already budget for this loss |
| | **Forgive it** | Chosen. Wallets, chargers and `allowance show` did so already |
| The value that is returned | Today's price | A member gains or loses by a change of price |
| | The cost of the forgiven sessions | A debt belongs to a charger, not to a session. It would depend on which chargers the office repays, and turn a gift into refundable credit |
| | **The credit that was spent last** | Chosen. The member is left with what they would have had without that energy. It is read from their payments, so old databases need no history |
| When a write-off counts | Once its record is signed | A refund would depend on whether the duties have run |
| | **Once it is due** | Chosen. The books follow a target, so a later close corrects it by a negative booking |
| Another phone's accounts | Every report searches every log | It scans all accounts at each contact |
| | **Debts always; a search after a foreign order; the office always searches** | Chosen. Debts are one lookup per log |
| Costs in the app | The mean price of the credit | 1.16 for a session that cost 0.78 |
| | The office values pending sessions | The phone knows a session days before the office does |
| | The same rules in TypeScript | Late closes, overdrafts and the merging of lots would be written twice |
| | **The office sends the lots, and the wallet's module continues them** | Chosen. Only the figure beside a typed or running amount is summed in TypeScript, because the module answers asynchronously |
| "Check for my payment" | Remember which payments the member has seen | Wrong on a new phone, and when the notice was missed |
| | **Name the latest payment** | Chosen. It is true without any state |

## Result

On release 0.2.0 the new fault run with an allowance (seed 1) left 11 of 17 phones different from the books. Now none differs, on seeds 1 to 4. The new check of `reconcile` holds after each step of 40 random histories.

## Limits

- [Superseded](../office/member-position.md): sessions took credit in the order of their finality at the office. Booking in the order of time would mean waiting for a closed road, or changing costs that were billed. So a pending cost can move where credit of two prices is shared, and the app says "about". At one price the order can still move the rounding by one minor unit.
- If a wallet's own order follows another phone's at the same charger before any report, it sees no foreign nonce. The office's next answer corrects it.
- A wallet counts a payment that an unconvicted charger keeps out of the ledger, and the office cannot.
