# A recall at a retired charger inflated the wallet's reserve

**Who found it.** An independent test of long histories, by a model.

**How it showed.** The wallet showed 109 kWh for 79, for good.

**Cause.** A stopped log's row counted a recall that never became final, while the office replaced that credit.

**Fix.** The row of a stopped log returns such recalls to its escrow. Deriving this in the wallet from the replaced
amount was rejected: it cannot tell a recall from a payment that is not final.

**Cost.** A report reads a stopped log's entries that are not final, if the driver has a recall there.

**Tests.** `recall_that_a_retired_log_never_finalizes_is_no_reserve`.
