# An interrupted plug-in paid twice

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** The link stalled after the receipt. `phone plug-in --kwh 20` had printed nothing, and its repetition
paid again. A plug-in without a purchase between a lost receipt and the retry had the same effect.

**Cause.** The wallet saved a payment as answered when it stored the receipt, on the assumption that the caller shows it
at once.

**Fix.** A stored receipt is *unseen* until the caller marks the outcome of a purchase as seen: the command after
printing, the bindings in `get_outcome`. The web app tracks its own screen. Printing the receipt earlier was rejected,
because `--json` prints one object.

**Cost.** Wallet format version 4, which 0.3.0 cannot open. The number of writes is unchanged.

**Tests.** `purchase_is_repeated_until_its_receipt_has_been_shown`,
`wallet_of_version_3_keeps_its_stops_and_usual_chargers`.
