"""On a nearly full phone, a purchase under a tariff is paid and reported as "no receipt", however often it is repeated.

Steps: for 0 to 5 free pages, a copy of a wallet on a tmpfs buys energy twice, and stops its session. The relay cache
has over five pages in each case. `--control` assigns no tariff. It needs root and a mount namespace of its own.

Expected: each purchase that the charger has sold returns its receipt, and its session can be stopped. Actual: with two
free pages the purchase, its repetition and `session --stop` fail with "cannot access file rates", and the session keeps
running. With fewer free pages all succeed, because the relay cache is deleted.
"""

import json
import os
import shutil
import subprocess

from outage_cooperative import require_condition, run_main
from wallet_steps import get_address, set_tariff

PAGE_BYTES = 4096


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.stop_server("A")
    cooperative.set_charger_option("A", "session_duration_s", 3_000)
    cooperative.start_server("A")
    if not is_control:
        set_tariff(cooperative, "fast", 150)
        cooperative.run_office("tariff", "assign", "fast", "A")
    members = [f"member{free_page_count}" for free_page_count in range(6)]
    for member in members:
        cooperative.top_up(member, "A", 100)
    cooperative.exchange_updates(2)
    disk, failures = cooperative.directory / "disk", {}
    disk.mkdir()
    for free_page_count, member in enumerate(members):
        cooperative.plug_in(member, "A")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
        try:
            shutil.copytree(cooperative.directory / member, disk / "phone")
            (disk / "filler").write_bytes(bytes((os.statvfs(disk).f_bavail - free_page_count) * PAGE_BYTES))
            outcome = cooperative.plug_in("disk/phone", "A", "--kwh=5")
            if not outcome.get("receipt"):
                outcome = cooperative.plug_in("disk/phone", "A", "--kwh=5")
            stop = cooperative.run_phone("disk/phone", "session", get_address(cooperative, "A"), "--stop", check=False)
        finally:
            subprocess.run(["umount", disk], check=True)
        sessions = json.loads(cooperative.run_phone(member, "session", get_address(cooperative, "A"), "--json").stdout)
        is_running = any(session["phase"] == "charging" for session in sessions)
        require_condition(
            outcome.get("receipt") or is_running or free_page_count < 2,
            f"free_page_count={free_page_count} outcome={outcome}",
        )
        if is_running:
            failures[free_page_count] = {"purchase": outcome.get("error"), "stop": stop.stderr.splitlines()[-1:]}
    return {}, failures


run_main(run_case)
