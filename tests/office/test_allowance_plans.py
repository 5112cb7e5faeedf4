"""The treasurer asks for a served share."""

from console_page import confirm_preview, log_in, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page

pytest_plugins = ["office_fixtures"]


def write_history(cooperative: Cooperative) -> str:
    """Write eight weeks in which each of 40 drivers buys every fourth day, and every fourth time away from home."""
    rows = []
    for index in range(56 * 10):
        round_index, driver = divmod(index, 40)
        offset = 1 + round_index // 4 % 3 if (round_index + driver) % 4 == 0 else 0
        rows.append(f"{index * 8640},D{driver},C{(driver + offset) % 4},18000\n")
    return cooperative.write_file("history.csv", "time,driver_id,charger_id,delivered_wh\n" + "".join(rows))


def test_hint_of_init_is_the_plan_for_the_same_traffic(cooperative: Cooperative) -> None:
    office, history = ["--directory=second"], f"--history={write_history(cooperative)}"
    hint = cooperative.run_command("office", *office, "init", "roster.csv", history)
    plan = cooperative.run_office(*office, "allowance", "plan", "--served-percent=99", history)
    assert plan["served_share_without"] < 0.99 <= plan["served_share_with"]
    assert f"serving 99% risks {plan['day_count']:g} days of sales ({plan['max_loss_wh'] // 1000} kWh)" in hint
    assert cooperative.run_office(*office, "allowance", "show")["budget_wh"] is None
    error = cooperative.get_office_error(*office, "allowance", "plan", "--driver-limit-kwh=0.1", history)
    assert "no allowance is expected to serve 99% of the demand" in error


def test_console_plans_for_a_served_share(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=50")
    cooperative.spread_updates()
    expected_plan = cooperative.run_office("allowance", "plan", "--served-percent=95")
    log_in(page, console, path="allowances/plan")
    submit_form(page, served_percent="95")
    confirm_preview(page, f"In days of sales {expected_plan['day_count']:g}")
    assert cooperative.run_office("allowance", "show")["budget_wh"] == expected_plan["max_loss_wh"]
