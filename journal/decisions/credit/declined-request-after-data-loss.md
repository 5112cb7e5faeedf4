# A declined request was executed after the loss of the data directory

**Who found it.** The author of [an earlier fix](../../bugs/credit.md#a-declined-request-was-executed-after-a-restart), a model.

**How it showed.** A source without escrow declined a request. After a top-up it lost its data directory, received the request again, and moved 20 kWh that the driver no longer asked for.

**Cause.** The list of declined requests was in the data directory.

**Fix.** It is in the secure directory. Withdrawals stay in the data directory, because a driver can cause any number of their writes. A request that has arrived and met its withdrawal is in the first list.

**Cost.** One register of at most about 6 kB in the secure directory. A withdrawal that was handed to the source itself is still lost with the data directory, if its request has not arrived yet.

**Damage.** A damaged list once counted as empty, so that its requests were executed. Refusing to start would stop all sales. The charger now stores the minute at which it found the damage, and declines each request whose entry is no later. A cutoff by nonce was rejected, because a retry reuses its nonce. A forwarding charger whose clock runs ahead can still slip past it.

**Tests.** `declined_or_withdrawn_request_stays_void_after_the_loss_of_the_data_directory` in the harness's `credit.rs`. `withdrawal_that_overtakes_its_request_survives_the_loss_of_the_data_directory` is expected to fail.
