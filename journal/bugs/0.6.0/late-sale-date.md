# A late sale kept its charger's impossible date

**Found by** an independent test of the fixes of the books, by a model.

**How it showed.** The sale of a retired charger was booked a week before its credit was granted, although the driver had signed the right date. Its payout was withheld, and then released at 50.00 instead of 60.00.

**Cause.** The check of a late sale computed the date, and only compared it with the charger's.

**Fix.** Final and late sales store the check's date and terms through one function. `office late-sales` still lists the charger's date.

**Tests.** `misdated_sales::signed_date_replaces_an_impossible_one_on_every_path`, `book_model::payout_histories`, and `late_sale_keeps_impossible_date.py`.

**Cost.** One column per late sale.
