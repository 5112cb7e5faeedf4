# A lagging charger made the wallet count a transfer twice

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** The balance was 150 kWh instead of 90.

**Cause.** The lagging report replaced the source's row but not the destination's, which had taken the transfer in.

**Fix.** If a report predates one of the wallet's transfers and is outdated at one of its ends, both rows stay.

**Cost.** None.

**Tests.** `lagging_charger_does_not_make_a_transfer_count_twice`.
