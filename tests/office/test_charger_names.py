"""A charger's name matches whether its accents are composed or not."""

import json
import unicodedata
from typing import Literal

import pytest
from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]

UnicodeForm = Literal["NFC", "NFD"]


@pytest.mark.parametrize(("roster_form", "input_form"), [("NFD", "NFC"), ("NFC", "NFD")])
def test_roster_name_matches_in_any_unicode_form(
    cooperative: Cooperative, roster_form: UnicodeForm, input_form: UnicodeForm
) -> None:
    roster_name, name = (unicodedata.normalize(form, "Brücke") for form in [roster_form, input_form])
    roster = "charger_id,valley\n" + "".join(f"{charger},Upper\n" for charger in [roster_name, "C1", "C2", "C3"])
    office = ["office", "--directory=second"]
    cooperative.run_command(*office, "init", cooperative.write_file("second.csv", roster))
    cooperative.run_command(*office, "enroll-charger", name, "--output-directory=bridge")
    rates = ["--price-minor-per-kwh=40", "--payout-minor-per-kwh=30"]
    cooperative.run_command(*office, "set-price", "--currency=CHF", *rates)
    sites = cooperative.write_file("sites.csv", f"charger_id,payee\n{name},Inn\n")
    cooperative.run_command(*office, "import-chargers", sites)
    cooperative.run_command(*office, "correct-payout", name, "--amount-minor=900", "--reference=A", "--reason=rent")
    cooperative.run_command(*office, "close-period")
    [payable] = json.loads(cooperative.run_command(*office, "payables", "--json"))
    assert (payable["charger"], payable["payee"]) == (roster_name, "Inn")
