# A backlog's authorizations never crossed a quiet charger

**Who found it.** A review of the upload to quiet chargers, by a model.

**How it showed.** A low-traffic charger was the only route from a log to its validators. Of 6,000 entries, 1,728 became final, and no more, although each upload had room left.

**Cause.** An upload that exceeds the window gives such a charger its entries without authorizations. Once it held them all, the authorizations alone still exceeded the window, so the phone sent nothing.

**Fix.** Authorizations get half of what such an upload leaves.

**Cost.** The download of that contact has fewer spare bytes, until the charger has the authorizations that it requests.

**Test.** `backlog_crosses_a_low_traffic_charger_that_is_the_only_route_to_its_validators`.
