# Vouchers

**Decision.** A voucher is a 12-byte hash of a public key in an office record. One new operation, *redeem voucher*, adds its energy to any account on that key's signature, and can bind a guest's own key. Pages of ten vouchers fit into each voucher's QR code.

## The problem

A buyer without internet must turn a printed code into credit at one charger, once. A member must get it into their own account at once, and a guest must keep the rest. The charger holds the ledger key and may be tampered with, so nothing in the ledger may suffice to redeem a code.

## Options

The bytes of the rejected options are computed from the record layouts; none of them was built.

| Option | Record bytes per voucher | Why not |
| --- | --- | --- |
| An ordinary account per voucher, whose key derives from the code | About 75: a key record and a grant. A block is an urgent record of 256 | It needs no new rule, and was the first choice. But the code stays the account's key, so whoever finds the discarded paper spends the rest. A member's credit would reach their account only by a recall and a grant, days later, and the wallet would need a second identity until then |
| That, with an operation that moves escrow between two accounts | The same | It serves members. A guest's second voucher would go into an account whose key is printed on the first one |
| A hash of the code, revealed at the charger | 16 | The charger that is shown the code can credit any account |
| One Merkle root per batch | Almost 0 | A typed code cannot carry its proof |
| **A hash of a public key, and one new operation** | 18, of which 12 are the hash | Chosen |

## Details

- **Redeemed vouchers are a set of hashes, not a bitmap per record.** A bitmap is 12 bytes smaller per redemption in each log's state. But two copies of the office can each reissue a voucher to the same successor, in different records, and only the hash makes those one voucher.
- **A guest's number derives from their key.** With the number of their first voucher, a second charger could not check whose key it is until the office had signed a record, days later. With 31 bits of a hash, a colliding key takes about 2^31 key generations, so the number proves nothing: each log binds the whole key, and the claim signs it.
- **The office signs no key record for a guest until it grants them something.** Signing one after each first redemption would have been simpler. But an attacker whose colliding key became final first would get the record, and with it the victim's escrow. So an account with only a guest key takes no grant, and two keys for one number block the account at its first grant.
- **Binding a record with the guest's own key keeps the channel.** Any other change of key restarts the channel numbers, which would let a tampered charger replay the guest's old payments.
- **A block is policy, not validity.** A log cannot prove that it lacked a record. Revoking the credit of a voucher that was redeemed first would punish a buyer who may be honest, so the books hold it in doubt.
- **The secure directory keeps the blocked hashes, not the numbers of their records.** With numbers, a charger that has lost its data directory would refuse all vouchers until those records return.
- **Redemptions under a terminal head are booked.** With final entries only, an abandonment voided every voucher of the blocked weeks: it was neither credited nor reissued, and a new guest's sales were never paid to the host. Reissuing those vouchers instead is unsafe, because the lost validators may have made the entries final somewhere.
- **A redemption that a retirement overtakes is booked if its voucher is valid nowhere else.** It needs the code, so a stolen charger key gains nothing, and no clerk has to decide. It waits for the decisions on its driver's late sales: otherwise the whole voucher would be replaced first, and a guest would owe the sales. The treasury stores it, because a restore can lose entries that are not final. Booking a blocked or reissued voucher too was rejected: a thief with the charger's key could redeem each a second time.
- **No expiry.** No validity rule reads a clock, and other credit does not expire either.
- **A page has ten vouchers,** so that its record stays below the 255 bytes that travel without a signature, and its link fits a QR code of 69 modules. Pages of 64 would save 5 bytes per voucher, and need about 125 modules.
- **Codes derive from the office's secret, the batch and the number.** Stored random codes would be lost in a restore without a mirror, and would make every copy of the treasury worth their value.
- **The wallet counts a voucher as redeemed only with the charger's report.** Otherwise a contact that ends between the two would leave a redeemed voucher and no balance.
