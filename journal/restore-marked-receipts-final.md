# A restore showed pending receipts as final

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** After the loss of `wallet` and a restore into the same directory, a receipt that no validator had
seen was final.

**Cause.** A stored receipt that the wallet does not watch counts as final, and the file had outlived the watch list.

**Fix.** A wallet that takes on a driver watches all of that driver's stored receipts.

**Cost.** Old receipts are pending until chargers have answered for them.

**Tests.** `receipts_that_outlive_their_wallet_stay_pending`.
