"""Runs `office bank`, and reads its results."""

import json
import tomllib
from typing import Any

from bank_files import BOOKING_DATE, COOPERATIVE_IBAN, format_statement
from cooperative import Cooperative


def import_file(cooperative: Cooperative, text: str, *options: str) -> dict[str, int]:
    """Return the amounts of the subtotals that have transactions."""
    summary = cooperative.run_office("bank", "import", cooperative.write_file("bank", text), *options)
    names = ["credited", "unmatched", "charged_back", "outgoing", "already_imported"]
    assert sum(summary[name]["amount_minor"] for name in names) == summary["total"]["amount_minor"]
    return {name: summary[name]["amount_minor"] for name in names if summary[name]["count"]}


def import_entries(cooperative: Cooperative, *entries: str) -> dict[str, int]:
    return import_file(cooperative, format_statement(*entries))


def list_unmatched(cooperative: Cooperative) -> Any:
    return cooperative.run_office("bank", "unmatched")["rows"]


def get_balances(cooperative: Cooperative) -> dict[str, int]:
    cooperative.run_office("run-duties")
    accounts = cooperative.run_office("reconcile")["accounts"]
    return {row["account"]: row["closing_minor"] for row in accounts if row["closing_minor"]}


def get_uncollected_minor(cooperative: Cooperative) -> list[int]:
    return [cooperative.run_office("statement", member)["closing"]["uncollected_minor"] for member in ["M1", "M2"]]


def create_payment_file(cooperative: Cooperative, name: str) -> str:
    cooperative.run_office("set-organization", "--name=Cooperative", "--address=Upper")
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    cooperative.run_office("bank", "pay", name)
    return (cooperative.directory / name).read_text()


def format_id(bank_id: str, direction: str = "C") -> str:
    return f"{BOOKING_DATE}/{direction}/{bank_id}"


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{format_toml(key)} = {format_toml(item)}" for key, item in value.items()) + "}"
    return json.dumps(value, ensure_ascii=False)


def confirm_mapping(cooperative: Cooperative, name: str, mapping: dict[str, Any]) -> None:
    text = "".join(f"{key} = {format_toml(value)}\n" for key, value in mapping.items() if value is not None)
    cooperative.run_office("bank", "save-mapping", name, cooperative.write_file("mapping.toml", text))


def save_mapping(cooperative: Cooperative, *names: str, **keys: Any) -> None:
    """Save the mapping `local`, in which the column `date` is the `date_column`, and so on for each of `names`."""
    confirm_mapping(cooperative, "local", {f"{name}_column": name for name in names} | keys)


def suggest_mapping(cooperative: Cooperative, text: str) -> dict[str, Any]:
    """Return the TOML that the command prints."""
    path = cooperative.write_file("sample.csv", text)
    return tomllib.loads(cooperative.run_command("office", "bank", "suggest-mapping", path))


def get_import_error(cooperative: Cooperative, text: str) -> str:
    return cooperative.get_office_error("bank", "import", cooperative.write_file("bank.csv", text))


def get_list_error(cooperative: Cooperative, text: str) -> str:
    return cooperative.get_office_error("import-payments", cooperative.write_file("list.csv", text))


def import_rows(cooperative: Cooperative, *rows: str) -> dict[str, int]:
    """Import a CSV export without IDs. Each row is `amount;text;iban`."""
    save_mapping(cooperative, "date", "amount", "text", "iban")
    return import_file(cooperative, "date;amount;text;iban\n" + "".join(f"{BOOKING_DATE};{row}\n" for row in rows))


def import_listed_payment(cooperative: Cooperative, transaction_id: str, member_id: str, amount: str) -> Any:
    header = "transaction_id,reference,member_id,amount,date"
    return cooperative.import_payments(f"{header}\n{transaction_id},top-up,{member_id},{amount},{BOOKING_DATE}\n")
