"""The check of the books accepts a late close, and no other listing of a final payment."""

from typing import Any

import pytest
from history import RETIRED_CHARGER, UNDAMAGED_CHARGER, History, Row
from promise_checks import check_books_balance

# Driver 1 has the closed payments 0 and 5, and the open payment 2. Driver 2 has the open payments 3 and 4.
ROWS = [
    Row(0, "", "payment", 1, 1000, 1000),
    Row(1, "", "close", 1, -400, 600),
    Row(2, "", "payment", 1, 1000, 1000),
    Row(3, "", "payment", 2, 1000, 1000),
    Row(4, "", "payment", 2, 1000, 1000),
    Row(5, "", "payment", 1, 3000, 3000),
    Row(6, "", "close", 1, 0, 3000),
]


def build_sale(sequence: int, driver: int, **fields: Any) -> dict[str, Any]:
    defaults = {"charger": RETIRED_CHARGER, "paid_wh": 1000, "delivered_wh": 600}
    return {**defaults, "sequence": sequence, "driver": driver, **fields}


def list_violations(late_sales: list[Any]) -> list[str]:
    totals = dict.fromkeys(["granted_wh", "spent_wh", "escrow_wh", "in_transit_wh", "written_off_wh"], 0)
    history = History(
        reconciliations=[[{"closing": totals, "discrepancies": [], "is_balanced": True}]],
        final_ledgers={UNDAMAGED_CHARGER: {RETIRED_CHARGER: ROWS}},
        final_late_sales=late_sales,
    )
    return list(check_books_balance(history))


def test_late_closes_and_late_payments_pass() -> None:
    late_closes = [build_sale(2, 1), build_sale(3, 2), build_sale(4, 2)]
    assert list_violations([*late_closes, build_sale(7, 1), build_sale(9, 2, delivered_wh=None)]) == []


@pytest.mark.parametrize(
    ("late_sales", "expected_text"),
    [
        pytest.param([build_sale(2, 1, delivered_wh=None)], "has no late close", id="final_without_close"),
        pytest.param([build_sale(0, 1)], "its close are final", id="closed_before_an_open_payment"),
        pytest.param([build_sale(5, 1, paid_wh=3000)], "its close are final", id="closed_after_an_open_payment"),
        pytest.param([build_sale(2, 1), build_sale(0, 1)], "its close are final", id="closed_beside_a_late_close"),
        pytest.param([build_sale(3, 2), build_sale(3, 2)], "listed twice", id="late_close_twice"),
        pytest.param([build_sale(7, 1), build_sale(7, 1)], "listed twice", id="late_payment_twice"),
        pytest.param([build_sale(2, 2)], "another final payment", id="open_payment_of_another_driver"),
        pytest.param([build_sale(0, 2)], "another final payment", id="closed_payment_of_another_driver"),
        pytest.param([build_sale(2, 1, paid_wh=999)], "another final payment", id="other_amount"),
        pytest.param([build_sale(7, 1, charger=UNDAMAGED_CHARGER)], "not retired", id="running_charger"),
    ],
)
def test_wrong_late_sale_is_detected(late_sales: list[Any], expected_text: str) -> None:
    assert expected_text in "".join(list_violations(late_sales))
