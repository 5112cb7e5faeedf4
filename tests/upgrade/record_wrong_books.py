"""Archives an office whose books release 0.5.0 has made wrong, for `test_repaired_books.py`.

Run it with the executable of that release, with PYTHONPATH=tests:tests/office:tests/stations, and with a private
/dev/shm: the lease of the recorded epoch would make every copy after the first look rolled back.
"""

import csv
import json
import shutil
import time

from cooperative import Cooperative
from recording import record_cooperative

MEMBERS = ["M1", "M2", "M3", "M4"]


def buy_credit(cooperative: Cooperative, member: str, amount: str, charger: str) -> None:
    cooperative.import_payments(f"reference,member_id,amount\n{member}-{amount},{member},{amount}\n")
    if not (cooperative.directory / member).exists():
        cooperative.create_phone(member, charger)
    cooperative.answer_request(member, "collect", f"--member={member}")


def issue_voucher(cooperative: Cooperative, charger: str) -> str:
    """Return the link of a voucher for 20.00."""
    path = cooperative.directory / "vouchers.csv"
    path.unlink(missing_ok=True)
    cooperative.run_office("vouchers", "issue", charger, "--seller=Shop", "--count=1", "--value=20", f"--output={path}")
    return next(csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines()))["url"]


def redeem_voucher(cooperative: Cooperative, phone: str, charger: str) -> None:
    link = issue_voucher(cooperative, charger)
    cooperative.run_command("phone", "-d", phone, "voucher", "redeem", cooperative.addresses[charger], link)


def borrow_energy(cooperative: Cooperative, phone: str, charger: str) -> None:
    assert cooperative.plug_in(phone, charger, "--kwh=50")["receipt"]["advanced_wh"] == 50_000


def replace_phone(cooperative: Cooperative, member: str, phone: str) -> None:
    cooperative.create_phone(phone)
    cooperative.answer_request(phone, "replace-phone", member)
    for _ in range(2):
        cooperative.spread_updates()


def forgive_repaid_advances(cooperative: Cooperative) -> None:
    """M1 pays 24.00, and repays three advances with vouchers. The release forgives two of them."""
    buy_credit(cooperative, "M1", "24.00", "C0")
    for charger in ["C1", "C2", "C3"]:
        cooperative.spread_updates()
        borrow_energy(cooperative, "M1", charger)
        redeem_voucher(cooperative, "M1", charger)
    cooperative.spread_updates()
    replace_phone(cooperative, "M1", "new")
    assert cooperative.run_office("statement", "M1")["forgiven_wh"] == 100_000


def misplace_voucher(cooperative: Cooperative) -> None:
    """M2 spends 1 kWh and a voucher at 0.40, and then buys 50 kWh at 0.50. The release bills the session from those."""
    buy_credit(cooperative, "M2", "0.40", "C1")
    redeem_voucher(cooperative, "M2", "C1")
    cooperative.plug_in("M2", "C1", "--kwh=51")
    # Entries are dated in whole minutes.
    time.sleep(61)
    cooperative.set_price(50)
    buy_credit(cooperative, "M2", "25.00", "C1")
    cooperative.set_price(40)
    cooperative.spread_updates()
    assert cooperative.run_office("statement", "M2")["closing"]["credit_minor"] == 2_000


def hide_stolen_advance(cooperative: Cooperative) -> None:
    """M4 pays 48.00, and repays an advance with a voucher. A thief borrows 100 kWh, and the release forgives none."""
    buy_credit(cooperative, "M4", "48.00", "C0")
    cooperative.spread_updates()
    borrow_energy(cooperative, "M4", "C1")
    redeem_voucher(cooperative, "M4", "C1")
    cooperative.spread_updates()
    replace_phone(cooperative, "M4", "stolen")
    cooperative.plug_in("stolen", "C0", "--refresh")
    shutil.copytree(cooperative.directory / "stolen", cooperative.directory / "copy")
    borrow_energy(cooperative, "stolen", "C1")
    borrow_energy(cooperative, "copy", "C2")
    cooperative.spread_updates()
    replace_phone(cooperative, "M4", "third")
    assert cooperative.run_office("statement", "M4")["forgiven_wh"] == 0


def finalize_sale_after_make_good(cooperative: Cooperative) -> None:
    """M3 pays 40.00. A sale of 40 kWh becomes final after all 100 kWh are returned, and the release bills nothing."""
    buy_credit(cooperative, "M3", "40.00", "C3")
    cooperative.spread_updates()
    cooperative.plug_in("M3", "C3", "--kwh=40")
    for charger in 5 * ["C3", "C2", "C1"]:
        cooperative.plug_in("M3", charger)
    for charger in ["C1", "C2", "C3"]:
        cooperative.stop_process(charger)
        cooperative.run_office("retire", charger, "--destroyed")
    cooperative.run_office("abandon-log", "C3")
    assert cooperative.run_office("make-good-all", "--reason=Flood")["compensated_wh"] == 100_000
    for name in 3 * ["C0", "office"]:
        cooperative.plug_in("M3", name)
    cooperative.run_office("run-duties")
    statement = cooperative.run_office("statement", "M3")
    assert (len(statement["sessions"]), statement["closing"]["debt_minor"]) == (1, 0), statement


def make_books_wrong(cooperative: Cooperative) -> None:
    cooperative.enable_app()
    cooperative.run_office("import-members", cooperative.write_file("more.csv", "member_id,name\nM3,C\nM4,D\n"))
    cooperative.run_office("allowance", "sign", "--kwh=500", "--driver-limit-kwh=50")
    cooperative.start_all()
    forgive_repaid_advances(cooperative)
    misplace_voucher(cooperative)
    hide_stolen_advance(cooperative)
    finalize_sale_after_make_good(cooperative)
    cooperative.run_office("close-period")
    statements = {member: cooperative.run_office("statement", member, "--period=1") for member in MEMBERS}
    for name in list(cooperative.processes):
        cooperative.stop_process(name)
    for path in cooperative.directory.iterdir():
        if path.is_dir() and path.name != "office":
            shutil.rmtree(path)
    cooperative.write_file("state.json", json.dumps({"time": int(time.time()), "statements": statements}))


if __name__ == "__main__":
    record_cooperative(make_books_wrong)
