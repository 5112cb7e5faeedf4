# Several phones per member

**Decision.** Each phone is a driver. The member's bank payments fund a shared balance in money, and a phone draws its share as an ordinary top-up that names no payment. A limit bounds the draws of a calendar month. Chargers, wallets and the wire format are unchanged. [The manual](../../../docs/reference/accounts.md) has the rules.

## Problem

Three vans had to share one key. Their channels and nonces collided, none could be blocked alone, and the statement could not tell them apart.

## Options, all on paper

| Question | Option | Verdict |
| --- | --- | --- |
| Ledger account | One per member, with several keys | Rejected. Every charger would need channels per key and the limit, and no charger knows the spending at the others |
| | **One per phone** | Chosen. Blocks, replacements, advances, reserves and recalls work as they are |
| Money | The first phone that is online collects the payment | Rejected. The others would get nothing |
| | Split each payment into one payment per phone | Rejected. A limit leaves a rest, so a payment has any number of parts. After a restore each part's grant must find its row again, and a chargeback must reverse them all |
| | **A balance: payments less draws** | Chosen. Both are sums, so the order in which a restore brings them back does not matter |
| Shares | Equal parts | Rejected. An idle van collects credit that a busy one lacks |
| | Grant half, and the rest as it is used | Rejected. The office sees sessions days late, so a busy van that is offline would run out while its money waits |
| | **Level the credit** | Chosen. A draw leaves the other shares unchanged, so it does not matter which phone is online first |
| First phone | Detach it from `members.driver` | Rejected. Its earlier refunds, disputes and repayments are keyed by the member, and its position would book them again |
| | **It keeps that column** | Chosen. A further phone is a driver without a member to the position, which needed two new inputs |

## What a restore needs

A draw's reference is the keyed hash of its own record number, so any copy of the office recognizes it with one hash, and its annex states its value. A tag and a counter in the 8 bytes of the reference would have misread one ordinary grant in 2^32.

Every key record of a further phone repeats its name and limit under the office's key. Otherwise a block that came back before the enrolment would have made the phone its member's first. A change of the limit is not signed: that needs a new kind of record, and other decisions such as prices are entered again too.

## Debts of a closed phone

A closed account's debt is the cooperative's loss. With several phones, a member could have added a phone, borrowed with it and removed it, again and again. So the overdraft and the receivable of a closed phone are paid from the shared balance.
