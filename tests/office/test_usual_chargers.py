"""How a driver names their usual chargers, and where the first top-up then goes."""

import json

from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]

OFFICE = ["office", "--directory=second"]
PHONE = ["phone", "--directory=phone"]


def found_office(cooperative: Cooperative, charger_name: str) -> None:
    roster = "charger_id,valley\n" + "".join(f'"{name}",Upper\n' for name in [charger_name, "C1", "C2", "C3"])
    cooperative.run_command(*OFFICE, "init", cooperative.write_file("second.csv", roster))


def test_usual_charger_can_have_a_comma_in_its_name(cooperative: Cooperative) -> None:
    found_office(cooperative, "Inn, North")
    cooperative.run_command(*PHONE, "init", "second/roster", "--usual-chargers=C2,Inn, North")
    for arguments, expected_names in [
        ([], ["C2", "Inn, North"]),
        (["Inn, North"], ["Inn, North"]),
        (["C1, Inn, North,C3", "C2"], ["C1", "Inn, North", "C3", "C2"]),
    ]:
        report = json.loads(cooperative.run_command(*PHONE, "usual-chargers", "--json", *arguments))
        assert report["chargers"] == expected_names


def test_wallet_places_no_credit_at_a_charger_that_is_not_installed(cooperative: Cooperative) -> None:
    found_office(cooperative, "Barn")
    for name in ["C1", "C2", "C3"]:
        cooperative.run_command(*OFFICE, "enroll-charger", name, f"--output-directory=second-{name}")
    cooperative.run_command(
        *OFFICE, "set-price", "--currency=CHF", "--price-minor-per-kwh=40", "--payout-minor-per-kwh=30"
    )
    cooperative.run_command(*PHONE, "init", "second/roster")
    cooperative.run_command(*PHONE, "usual-chargers", "C1,Barn")
    request = [*PHONE, "top-up", "request", "--kwh=200", "--output=request"]
    cooperative.run_command(*request)
    cooperative.run_command(*OFFICE, "enroll-driver", "request")
    cooperative.run_command(*OFFICE, "top-up", "request", "--kwh=200", "--reference=A", "--output=answer")
    cooperative.run_command(*PHONE, "top-up", "apply", "answer")
    balance = json.loads(cooperative.run_command(*PHONE, "balance", "--json"))
    chargers = [credit["charger"] for credit in balance["available"]]
    assert "C1" in chargers
    assert "Barn" not in chargers
    assert balance["total_wh"] == 200_000
    assert "Barn" not in cooperative.run_command(*request)
