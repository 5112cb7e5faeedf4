# A retirement lost the sales that arrived after it

**Who found it.** An independent test of the known limits, by a model.

**How it showed.** In three ways. A phone returned six days after the retirement. A phone reached one validator two days before it, and no other phone came by in time. A charger that was retired by its last entry went on selling behind a closed road, so that its driver got 190 kWh for a top-up of 100. Each time the host was not paid, the books showed nothing, and the receipt said `pending` for good.

**Cause.** The office booked only final entries, and no validator echoes a retired log.

**Fix.** The office lists the held payments of a retired log that are not final as *late sales*. They show in `late-sales`, `stranded`, an alarm and `reconcile`, and no period closes until the treasurer has decided them. An accepted one is booked like a final one, and counts as spending at that charger. It first uses credit that is still there or in doubt; the rest is [surplus credit](surplus-credit.md), which the member owes. A phone shows the receipt as `late` once it holds the retirement.

| Option | Verdict |
| --- | --- |
| Let the validators echo again | The credit is replaced and may be spent, so finality would exceed the cap |
| Book by itself | The key may be stolen, and the entry's date proves nothing |
| Treat the accepted prefix as final in the books | Its transfers would count as arrived, although no charger takes them in |
| List a sale as soon as the log is retired | Another branch could still take its sequence number, which is the key of its session. So it is listed once a quorum has stopped on the held branch |

A sale that some validators had echoed can become final after its acceptance. The index then skips its payment and close, and the office stops adding them.

**Cost.** A table, a command, an alarm and a fourth status of receipts. An undecided sale holds up `close-period`. The receipt stays `late` after the decision. Convicted and contested logs have no late sales, and a late close of a final payment needs a dispute unless an accepted sale [follows it](late-sale-after-close.md).

**Tests.** `late_sales.rs` of the office service, and `tests/office/test_late_sales.py`.
