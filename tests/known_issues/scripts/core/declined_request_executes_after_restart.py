"""A transfer request that its source has declined is executed weeks later, after a restart, on a new top-up.

Promises: W3 (a grant is spendable at once), W8 and docs/credit.md#plans (a cancelled stop orders nothing).
Steps: the driver plans a stop at c2, and c1 forwards the request to the source c0. The driver cancels the plan and
spends all credit at c0, which declines the request. Three weeks later the driver buys 30 kWh for c0. c0 restarts, and
another driver buys there. The first driver then asks c0 for the 30 kWh.
Cause: `execute_requests` (crates/charger/charger/src/deferred.rs) removes a declined request's notice only in memory, and
a declined order does not consume its nonce. The journal's replay creates the notice again.
`--control` omits the restart.
"""

import time
from datetime import datetime, timezone

from cluster import DAY_S, require_success
from scenario import run_scenario


def execute_steps(scenario, is_control):
    scenario.found_cooperative({"v": ["c0", "c1", "c2", "c3"]})
    for phone in ["driver", "other"]:
        scenario.enroll_driver(phone)
        scenario.top_up(phone, 30, "c0")
        scenario.require_purchase(phone, "c0", 1)
    scenario.carry_updates("other")
    scenario.carry_updates("driver", 1)
    stop_date = datetime.fromtimestamp(time.time() + 10 * DAY_S, timezone.utc).date()
    require_success(scenario.run_phone("driver", "plan", "c2", "--kwh=29", f"--date={stop_date}", "--json"))
    require_success(scenario.plug_in("driver", "c1"))
    require_success(scenario.run_phone("driver", "plan", "c2", "--cancel"))
    scenario.require_purchase("driver", "c0", 29)
    for _ in range(7):
        scenario.carry_updates("other", 1, step_s=2 * DAY_S)
        scenario.carry_updates("driver", 1, step_s=DAY_S)
    scenario.top_up("driver", 30, "c0")
    scenario.carry_updates("driver", 1)
    if not is_control:
        scenario.restart_server("c0")
    scenario.require_purchase("other", "c0", 1)
    shown = scenario.get_balance("driver")["available"]
    result = scenario.buy_energy("driver", "c0", 30)
    paid_wh = result["paid_wh"] if isinstance(result, dict) else 0
    return (
        paid_wh == 30_000,
        f"paid_wh=30000 at c0, where the wallet shows {shown}",
        f"paid_wh={paid_wh}, result={result}",
    )


run_scenario(execute_steps)
