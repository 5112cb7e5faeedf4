"""A charger with a wrong clock, and a stale copy of the office's directory."""

import json
import shutil

import pytest
from cooperative import CHARGERS, Cooperative
from fake_clock import shift_clock

pytest_plugins = ["office_fixtures"]

DAY_S = 86_400


@pytest.mark.parametrize(("offset_days", "expected"), [(-730, "730 days behind"), (3, "3 days ahead")])
def test_status_and_office_name_a_wrong_clock(cooperative: Cooperative, offset_days: int, expected: str) -> None:
    cooperative.fund_phone()
    with pytest.MonkeyPatch.context() as monkeypatch:
        shift_clock(monkeypatch, offset_days * DAY_S)
        cooperative.start_charger("C0")
    for name in CHARGERS[1:]:
        cooperative.start_charger(name)
    cooperative.start_office()
    cooperative.plug_in("phone", "C0", "--kwh=5")
    assert f"Clock:      {expected}" in cooperative.run_command("charger", "status", "--config=C0/charger.toml")
    cooperative.spread_updates()

    assert "Clock:" not in cooperative.run_command("charger", "status", "--config=C1/charger.toml")
    rows = cooperative.run_command("office", "fleet").splitlines()
    assert [row.split()[0] for row in rows if expected in row] == ["C0"]


def test_stale_copy_of_the_office_sells_credit_and_books_the_lost_grant(cooperative: Cooperative) -> None:
    office, copy = cooperative.directory / "office", cooperative.directory / "copy"
    cooperative.import_payments("reference,member_id,amount\nBANK-1,M1,20.00\nBANK-2,M2,8.00\n")
    shutil.copytree(office, copy)
    cooperative.create_phone("first")
    cooperative.answer_request("first", "collect", "--member=M1")
    shutil.rmtree(office)
    copy.rename(office)
    cooperative.create_phone("second")
    # The original may have credited that payment too.
    collection = cooperative.answer_request("second", "collect", "--member=M2")
    assert (collection["amount_wh"], collection["held_payment_count"]) == (0, 1)
    cooperative.run_office("release-payments", "BANK-2")
    options = ["--kwh=1", "--charger=C0", "--output=second.request"]
    cooperative.run_command("phone", "-d", "second", "top-up", "request", *options)
    assert cooperative.answer_request("second", "collect", "--member=M2")["amount_wh"] == 20_000
    cooperative.start_all()

    receipts = [cooperative.plug_in(phone, "C0", "--kwh=100")["receipt"] for phone in ["first", "second"]]
    assert [receipt["paid_wh"] for receipt in receipts] == [50_000, 20_000]
    cooperative.spread_updates()
    assert cooperative.run_office("statement", "M2")["balance"]["spent_wh"] == 20_000
    status = json.loads(cooperative.run_command("charger", "status", "--config=C3/charger.toml", "--json"))
    assert status["final_entry_count"] == status["held_entry_count"]
