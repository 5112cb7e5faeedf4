# A retirement overtook a sale behind a closure of 96 days

**Who found it.** An independent test of the known limits, by a model. One of plain use found that an idle valley counted as cut off.

**How it showed.** A phone delivered a sale to a neighbouring charger on the same day, and it was never booked. Conversely, a dead charger's credit in a valley without sales moved after 90 days instead of 30.

**Cause.** The wait for a cut-off valley ended after 60 days, and only entries counted as signs of life.

**Fix.** That wait has no limit, and raises the alarm `retirement_delayed`. Statements count too, each dated no later than its arrival. Stopped, retiring and unissued neighbours are ignored. Removing the limit alone was not enough on paper: the 60 days for pending entries would be over when the road opens, so the first update from the valley would release the retirement. They now start when the valley was last cut off, and at least four days pass.

**Cost.** An idle valley without validators cannot be told from a closed one, and waits for a sale or for the treasurer.

**Tests.** `retirement_waits_for_a_valley_that_is_cut_off_for_any_time`, `idle_valley_whose_validators_are_heard_delays_no_retirement`.
