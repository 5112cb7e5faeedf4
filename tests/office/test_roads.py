"""Roads that may close, in the command line and the console."""

import json

from console_page import confirm_preview, expect_texts, follow_links, log_in, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page

pytest_plugins = ["office_fixtures"]

ROSTER = "charger_id,valley\n" + "".join(f"C{index},V{index // 12}\n" for index in range(96))


def test_founding_keeps_the_larger_side_apart_and_signs_the_roads(cooperative: Cooperative) -> None:
    roster = cooperative.write_file("large.csv", ROSTER)
    roads = cooperative.write_file("roads.csv", "road,valley,tolerated_liars\nFurka,V0,\nGorge,V7,3\n")
    arguments = ["office", "--directory=large", "init", roster, f"--roads={roads}"]
    assert "Risk: the 12 validators of V7" in cooperative.run_command(*arguments, is_failure_expected=True)
    assert not (cooperative.directory / "large").exists()
    assert "While Furka is closed, these valleys wait for finality: V0\n" in cooperative.run_command(
        *arguments, "--accept-risk"
    )
    listing = cooperative.run_command("office", "--directory=large", "roads", "list")
    assert "Furka closes at any time, and cuts off V0" in listing
    cooperative.run_command("slices", "plan", roster, f"--roads={roads}")
    plan = json.loads((cooperative.directory / "slices.json").read_text())
    assert plan == json.loads((cooperative.directory / "large/slices.json").read_text())
    validators = plan[0]["valleyQuorumSets"]["V1"]["validators"]
    assert len(validators) == 69
    assert all(12 <= int(name[1:]) < 84 for name in validators)


def test_console_shows_the_risk_before_it_signs(cooperative: Cooperative, page: Page) -> None:
    for index in range(4):
        cooperative.run_office(
            "enroll-charger", f"L{index}", "--valley=Lower", "--only-office", f"--output-directory=L{index}"
        )
    log_in(page, cooperative.start_office(), path="validators")
    follow_links(page, "Declare a road")
    submit_form(page, road="Furka", valleys="Lower", closes="2040-11-15", opens="2041-05-01", tolerated_liars="1")
    expect_texts(page, "Nothing has been changed")
    assert cooperative.run_office("roads", "list")["roads"] == []
    confirm_preview(page, "wait for finality: Upper", "Risk: the 4 validators of Lower tolerate only 1")
    follow_links(page, "Continue")
    expect_texts(page, "from 2040-11-15 until 2041-05-01, every year")
    follow_links(page, "Remove")
    submit_form(page)
    confirm_preview(page, "No road is declared")
    assert cooperative.run_office("roads", "list")["roads"] == []
