# A request after a withdrawal was not executed in time

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A stop was expected, all roads were open, and the driver got 0 of 40 kWh.

**Cause.** The request reused the nonce of a withdrawal, weeks later. A source executes a nonce that is over 3 days old only at a sale.

**Fix.** A withdrawal no longer counts as the last order. A request takes a new nonce if the abandoned one is withdrawn, or was for another destination that is stopped, or for another one over 21 days ago.

**Cost.** One flag per abandoned request. A request for another destination that arrives after 21 days no longer excludes the new one.

**Tests.** `later_request_does_not_reuse_the_nonce_of_a_withdrawn_or_executed_one`.
