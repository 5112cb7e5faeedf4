# The types of the office and the treasury

**Decision.** `Treasury` is the SQLite connection, and `Office` owns the node and signs records. Every other topic is a type
with one private field that borrows one of them: `Payments::new(&treasury)`, `Settlements::new(&mut office)`. The treasury's
crate never changes the office. Whatever changes both is in `office-service/src/bookkeeper/`.

## Problem

Small files hid two large types. Any method could call any other, so a file's imports showed none of its dependencies.
`Bookkeeper` was in the database's crate and signed grants there. A top-up therefore began in the service, was decided in
the treasury, was signed in the office, and was booked in the treasury again.

| Type | Methods before | After | New types |
| --- | --- | --- | --- |
| `Treasury` | 217 | 27 | 39, in `db/`, `accounting/`, `index/`, `reports/`, `recovery/` and `parties/` |
| `Office` | 167 | 32 | 27. A topic that both reads and signs has one for each |
| `Bookkeeper` | 35 | 30, with no SQL | `TopUps` |

`TopUps` now has the whole sequence: the treasury lists what is due, the office signs, and the treasury books the record.
A refresh is split in the same way. The index used to receive the queue of other threads' reads, and now the service decides
when [they run](open-apps.md).

## Options

| Option | Outcome |
| --- | --- |
| **Types that borrow the connection or the office** | Chosen. `banking/` already had this form. Calls are longer, and each names its topic |
| Extension traits per topic | Rejected. No call would change, and neither would anything else: all methods stay on one value |
| A connection per topic | Impossible. One transaction spans payments, grants and the journal, and so does its copy on the mirror |
| One type per topic, generic over `&Office` and `&mut Office` | Rejected. Fields cannot be borrowed separately through `DerefMut`, and a name would no longer show whether a call can sign |
| Parts of `Office` that own their state | Only `SigningState`. A signature changes the node, the guard and the registry together, and nearly every duty reads the books and then signs |

A script moved the methods, and rewrote the callers from the compiler's errors. The move changed no table, file format or
assertion of a test.

## What remains

- The other fields of `Office` are visible in its crate, and any type of the treasury can run SQL on any table.
- `accounting/` and `recovery/` call each other, because booking a grant depends on a restore. Both take `&Office` to hash references.
- `TreasuryError` still has the variants that only the bookkeeper returns.
