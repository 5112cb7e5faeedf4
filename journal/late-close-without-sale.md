# A late close of a final payment needed a dispute

**Who found it.** A review of the code, by a model.

**How it showed.** A payment of 80 kWh stayed billed in full, although the office held a close with 1 kWh. Nothing told the treasurer.

**Cause.** Only payments were listed, and a close was booked only before an accepted sale.

**Fix.** `late-sales` lists such a close under its payment's number. It is not booked by itself, because the charger's key alone can write it.

**Cost.** One column. An undecided close delays `close-period`.

**Tests.** `late_close_without_a_later_sale_waits_for_the_treasurer`.
