"""Where a leaver's refund goes, and what the statements of a session across a close list."""

import csv

import pytest
from bank_files import HOST_IBAN, PAYER_IBAN, format_details, format_entry
from bank_office import create_payment_file, import_entries
from cooperative import STATION_PASSWORD, Cooperative
from station import TIMEOUT_S, Station, deliver_energy, wait_until
from test_vouchers import read_vouchers, redeem_voucher

pytest_plugins = ["office_fixtures"]


@pytest.mark.parametrize("sources", [("bank", "desk"), ("desk", "bank"), ("bank", "voucher")], ids="-".join)
def test_refund_goes_to_the_payer_only_if_it_paid_the_unspent_credit(
    cooperative: Cooperative, sources: tuple[str, str]
) -> None:
    cooperative.enable_app()
    cooperative.start_all()
    cooperative.create_phone("phone")
    cooperative.answer_request("phone", "collect", "--member=M1")
    for source in sources:
        if source == "desk":
            cooperative.answer_request("phone", "top-up", "--kwh=1", "--reference=CASH")
        elif source == "voucher":
            order = ["C0", "--seller=Shop", "--count=1", "--value=0.40", "--output=codes.csv"]
            cooperative.run_office("vouchers", "issue", *order)
            redeem_voucher(cooperative, "phone", read_vouchers(cooperative.directory / "codes.csv")[0]["url"])
        else:
            import_entries(cooperative, format_entry("B1", "0.40", format_details("M1", iban=PAYER_IBAN)))
            cooperative.answer_request("phone", "collect")
    cooperative.plug_in("phone", "C0", "--kwh=1")

    def is_session_final() -> bool:
        cooperative.spread_updates()
        return any(row["duration_minutes"] is not None for row in cooperative.run_office("statement", "M1")["sessions"])

    wait_until(is_session_final)
    cooperative.run_office("block", "M1")
    cooperative.run_office("close-account", "M1", "--waiting-days=0")
    assert cooperative.run_office("refund", "M1")["amount_minor"] == 40

    def is_recall_final() -> bool:
        cooperative.spread_updates()
        return "unrecalled_wh" not in cooperative.run_office("payables")[0]

    wait_until(is_recall_final)
    # A payout makes sure that a file is written.
    cooperative.run_office("import-chargers", cooperative.write_file("a.csv", "charger_id,payee\nC0,Inn\n"))
    cooperative.run_office("bank", "set-account", HOST_IBAN, "--payee=Inn")
    cooperative.run_office("correct-payout", "C0", "--amount-minor=100", "--reference=C1", "--reason=Snow")
    cooperative.run_office("close-period")
    assert (PAYER_IBAN in create_payment_file(cooperative, "out.xml")) == (sources[1] == "bank")


def test_errors_advise_no_phone_for_a_closed_member(cooperative: Cooperative) -> None:
    assert "office collect" in cooperative.get_office_error("block", "M1")
    cooperative.run_office("close-account", "M1")
    assert "has never had a phone, and so has no credit" in cooperative.get_office_error("refund", "M1")
    assert "is closed" in cooperative.get_office_error("block", "M1")


def test_statements_list_the_energy_of_a_session_across_a_close_once(cooperative: Cooperative) -> None:
    cooperative.start_all(has_station=True)
    cooperative.fund_phone()
    address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    station = Station(f"ws://{address}/ocpp/north", "1.6", STATION_PASSWORD)
    station.connect()
    station.send_boot()
    cooperative.plug_in("phone", "C0", "--kwh=20", "--connector=1")
    cooperative.spread_updates()
    cooperative.run_office("close-period")
    assert deliver_energy(station, 1_657, step_wh=1_000, step_interval_s=1, timeout_s=TIMEOUT_S) == 1_657
    station.close()

    def is_close_final() -> bool:
        cooperative.spread_updates()
        return bool(cooperative.run_office("statement", "M1")["sessions"][0]["spent_wh"] == 1_657)

    wait_until(is_close_final)
    amounts_kwh = []
    for period in [1, 2]:
        cooperative.run_office("statement", "M1", f"--period={period}", "--csv=statement.csv")
        rows = csv.reader((cooperative.directory / "statement.csv").read_text().splitlines())
        amounts_kwh += [row[3] for row in rows if row[1].startswith("session")]
    assert amounts_kwh == ["-20.000", "18.343"]
