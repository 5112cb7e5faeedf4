# Decisions that a restore loses

**Decision.** A restored office takes a fact only from a signed record or from the treasurer. Everything else that the
lost office may have decided is held or cancelled. There are two holds: credit, until `resume`, and payment files, until
`confirm-payouts`. A payment that the lost office provably cannot have credited is not held, and a grant that turns out
to be surplus is its member's debt. `docs/guides/office-recovery.md` has the table of all kinds of decision.

## Problem

Release 0.2.0 held only the payments that were uncollected in the backup. Five reproductions (M4) showed the rest: a
payout of 900 paid again, a closed period paid twice (30 to 60), a phone linked to the wrong member, a used invitation
valid again, and one written-off grant that stopped everyone's delivery. Going through the list of commands found more:

- A payment or make-good that was entered again was credited before its first grant came back.
- A refunded payment was credited as well.
- Disabled console accounts and revoked invitations came back.
- Statement numbers were issued twice.
- A payment whose record stayed lost was made good and also released.
- One late record stopped the delivery of all payments until the next `resume`.
- A rolled-back disk revived invitations, and could repeat a payment file after `resume`.

## Options

| Option | Outcome |
| --- | --- |
| Make the mirror mandatory | Not built. The program cannot supply a second disk, and a mirror on the same one dies with it. |
| Sign every decision as a record | Not built. Every charger would store them, and a record that no phone has taken yet is lost anyway, so the holds would still be needed. |
| Sign only the link between phone and member | Built: 8 bytes per key record. The member's own phone carries that record, so it comes back exactly when it is needed. |
| Infer that link from a grant's payment, as 0.2.0 did | Removed. A clerk may have moved the payment. The inference now runs the other way: the grant moves the payment. |
| Detect lost payment files from the bank's debits | Kept as a check only. A file that the bank executes next week has no debit yet. |
| One hold for everything | Rejected. Members wait for credit, so the treasurer ends that hold within days, and would release payouts without having looked at the bank's orders. |
| Mark the lost file's payables as paid | Not enough: those of a lost period do not exist. A negative payable per payee nets off whenever the period is closed again, with whatever amounts. |
| Hold payments in a stale copy too | Built, except where a clerk names the member. Without that exception two tests of the promise to go on serving members failed. Without the hold, the app and the delivery credited a voided payment of 500.00. Reports and the console show the hold. |
| Refuse an early `resume` | Rejected. No observation proves that the last grant is back: a phone may carry it for weeks. Instead the unattended delivery of old payments waits 7 days, because it credited every collected payment again in one run. A phone that collects brings its own grants, and one that matches no payment holds that member's old payments. |
| Hold every undated payment | Too wide: a new member's first payment waited for `resume`, at a new charger too. A grant needs an enrolled phone, so a member whose first phone is enrolled after the restore has none. That evidence says nothing about voids and moves, so it frees only payments that are in neither the backup nor a dated file. It fails if the member had another phone, so it counts only while no record is known to be missing. |
| Let a clerk's `collect --member` release any payment | Rejected. The clerk cannot see a grant that other phones carry. |
| Hold all old payments for 7 days after `resume` | Rejected. A payment of the day of the restore looks old too, so every restore would stop a week's credit. They wait only while the lease or a gap in the numbers shows missing records. |
| Count a payment that is imported after `resume` as new | Wrong for a dated one: the first bank file after an early `resume` was delivered again (30 kWh for 20), even while records were known to be missing. Its date now counts whenever it is imported, unless the lease shows that nothing is missing. |
| Count an undated payment that is entered after `resume` as new | Wrong: the treasurer enters the lost ones the same way, and a test credited 10 kWh twice. On a new machine it was also wrong for one entered before `resume`. Such a payment has no known age, so it waits for its grant, for `release-payments` or for 7 days. Three tests relied on the old rule, and now release the payment or date it. |
| Hold only what the lost office has had a day to deliver | Built, for 7 days and only where no lease shows the last record. A payment of that age whose phone brings no grant has probably been delivered. Those of the day of the restore were not held at first: see ["Payments after an early `resume`"](../../bugs/restore.md#payments-after-an-early-resume). |
| Book a second grant as a make-good | Removed. A signed grant cannot be withdrawn, but the books can charge it to its member as they do a chargeback, so each franc still buys energy once. |
| Match a late payment to a written-off grant of equal energy | Rejected: the member may have paid that amount twice. The payment waits for the treasurer. |
| Skip a fixed range of statement numbers | Not enough: two restores of one backup both issued 2,000,001. Only the clock tells them apart, so numbers continue from it. |
| Choose among copies by commit count alone | Wrong after an earlier restore. An abandoned mirror won over the current one, counted as complete, and lost a confirmed payment with no hold. Copies are now also compared by the time of their last restore. |
| Keep invitations, and check them against returned records | Rejected. A revocation leaves no record. |

## Costs

- A payment of an enrolled member without a date, or booked on the day of the restore, does not work at once. Two tests relied on that, and
  now use a later booking date or an early `resume`.
- Statement numbers have a gap, and 13 digits after a restore.
- Unused invitations have to be sent again.

## What still rests on the treasurer

A block whose record never left the office leaves no trace, and a lost price only in the energy of a returned grant, which
`resume` checks. Holding every payment or every phone for them would stop the cooperative, so they are the first step that
`restore` prints. After an early `resume` on a new machine, a phone can still collect a payment that the lost office had delivered
through other phones, if the treasurer releases it, or had delivered an undated one by hand on its last day. The member then has the energy twice and owes it once. A mirror that was stopped while unreachable looks complete unless a later backup is
named or a record shows otherwise.

## The model test

`bank_histories.rs` used to back up after every grant, so it never lost one. It now collects and delivers at any point, writes
grants off, and requires that no make-good is left and that each member's credit less debt equals their payments. Designing
it showed that a grant for a payment that had been reversed since could only be written off. Running it showed that a repaid
debt made `resume` report a lost price, because the same amount had bought less energy.

## Invitations and the account request (M11)

An invitation was checked against the account only when it was used, so a cancelled one stayed listed, and a second block,
which signs nothing, left it valid. Each key record, closure and block now deletes it. The member API returned 500 for any
refusal. A refused collection now leaves the payment uncollected and returns the account.
