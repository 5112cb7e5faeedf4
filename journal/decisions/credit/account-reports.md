# Telling a wallet the state of its account

**Decision.** A charger reports one row per log, with the length of the prefix that it describes. The wallet shows a row at once, and signs orders only on rows that a
second charger has confirmed.

**Problem.** A 0.1.0 wallet kept one estimate per charger, and corrected it only by buying there. It showed 0 kWh for 32.7 after a short session, 200 for 77.7 after a restore, and 60 for 0 after two advances. It never learned of replacement grants, and a lost receipt stayed lost after a restore, a replacement or a block. Its one piece of second-hand data, the list of debts, made it sign orders on a single charger's word. The cause is common to all: a phone cannot read the ledger that it carries, and nothing read it for the phone.

## Options (on paper)

| Option | Verdict |
| --- | --- |
| Encrypt each driver's operations so that their own phone can read them | Changes every entry, and a phone holds only days of the ledger |
| Signed statements from the office | Days old, and out of reach for a driver without internet |
| The charger sends one balance | A charger that lags would undo the driver's own recent payments |
| **One row per log, with the length of the prefix that it describes** | Chosen. Rows from different chargers combine, and the wallet adds its own events beyond those prefixes |

## Decisions

- **"The longest prefix wins" is not enough.** One row with a length of 2³² − 1 would stay for good. So a row is only shown until a second charger repeats it, and yields to any report that is no older than the confirmed row.
- **"The last report wins" is not enough either.** The next charger has usually not heard of a close, and the balance would fall back. A charger's word on its own log therefore outranks older rows. The first version kept that rank for ever, and the test with an invented debt showed −900 kWh after an honest report. It now lasts 4 days.
- **Orders need both views.** The wallet runs its policy on the shown and on the confirmed view, and signs the intersection. On `roaming-fraud` with 60 chargers, seed 1, no allowance and the same placement policy, it served 78.4% against 78.3% for 0.1.0.
- **Finding a driver's grants.** A link in each grant would cost every charger about 3 B per top-up, and a list per driver tens of MB. Chosen: a 2-byte tag per record, for the last million records, scanned from the wallet's watermark on.
- **Finding a close.** A close names its payment only by an index into the open sessions. Reading the log backwards from its tip resolves that with no stored index, and also yields the receipts of a restored phone. The price is a bound of 65,536 entries per query.
- **Anonymity against freshness.** A report needs the driver's number. The phone asks only where it has an account already, after a restore, and while stranded credit awaits its replacement.
- **Guessed receipts.** Queries by entry hash alone would no longer expose a receipt that misstates its amount. So queries carry the signed receipt, 80 B more each, and the signature is checked before any comparison.

## Faults that later tests found

Random histories (`random_balances.rs`) compare the wallet with the office after one report. They found two faults that no written case had; seeds 0 to 999 pass since.

| Seed | Fault |
| --- | --- |
| 85 | Running totals did not start at the opening balances, so a settlement seemed to cancel those too |
| 175 | A payment whose receipt was lost, at a charger with neither credit nor debt, was not asked about |

A fault run (`roaming-fraud --faults`, 60 chargers, seed 1) left 241 of 1,314 wallets different from the office. One cause was a fault: phones cannot verify a conviction for an invalid entry, and went on counting that charger. With a flag in the row, 173 remain. Of these, 165 hold receipts that tampered chargers have kept out of the final ledger, and 7 differ only at one of those chargers. The last is 3.8 kWh too low at an honest charger; the cause was not traced. Without faulty chargers (seed 2), 0 of 1,327 differ.

The extra round trip also changed the coin flips of the adversary that strips authorizations, and it escaped conviction: chargers that take stripped entries refuse none, so no phone asked again. Phones now ask the origin in any case.

## Cost

A contact without a purchase takes one more round trip where the driver has an account. The sale's messages, reports included, average 360 B per contact on the 60-charger run above.
