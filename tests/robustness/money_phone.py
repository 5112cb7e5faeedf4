"""A phone that reads prices, redeems vouchers, collects bank payments and draws on its reserve."""

import json
import time
from collections import defaultdict
from typing import Any

from deployment import Deployment
from history import CHARGERS, OFFICE, PRICE_MINOR_PER_KWH
from money_history import MoneyHistory, Offer, Sale
from phone_client import MAX_ATTEMPT_COUNT, Phone


class MoneyPhone(Phone):
    history: MoneyHistory

    def __init__(self, deployment: Deployment, name: str, member: str | None, seed: int) -> None:
        """`member` is `None` for a guest."""
        super().__init__(deployment, name, -1, seed)
        self.member = member
        self.offers: dict[str, list[Offer]] = defaultdict(list)

    def plug_in(self, server: str, *options: str) -> tuple[Any, bool]:
        report, is_killed = super().plug_in(server, *options)
        for voucher in report["vouchers"] if report else []:
            if "Redeemed" in (voucher["result"] or ""):
                self.history.redemptions.add((voucher["code"], self.name))
        return report, is_killed

    def buy_at_shown_price(self, charger: str) -> None:
        """The driver accepts a higher price once the charger has quoted it."""
        requested_wh, options = self.random.randint(500, 4_000), list[str]()
        for _ in range(MAX_ATTEMPT_COUNT):
            if not options:
                rates = [row["rate"] for row in json.loads(self.require_command("price", charger, "--json"))]
                price = rates[0]["price_minor_per_kwh"] if rates and rates[0] else PRICE_MINOR_PER_KWH
            offer = Offer(requested_wh, price, time.monotonic())
            self.offers[charger].append(offer)
            report, _ = self.plug_in(charger, f"--kwh={requested_wh / 1_000}", *options)
            if report and report["receipt"]:
                self.history.sales.append(Sale(report["receipt"], self.offers.pop(charger), time.monotonic()))
                return
            if refusal := report and report["refusal"]:
                self.offers[charger].pop()
                if refusal["cause"] != "PriceExceeded":
                    return
                self.history.price_refusal_count += 1
                price = refusal["rate"]["price_minor_per_kwh"] if refusal.get("rate") else PRICE_MINOR_PER_KWH
                options = [f"--max-price-minor-per-kwh={price}"]
            else:
                self.history.unanswered_offers.append((self.name, charger, offer))

    def send_request(self, request_arguments: list[str], *office_arguments: str) -> Any:
        """Send one request to the office, and apply each answer. Return the last one. Half are repeated under load."""
        request, answer = self.create_file_name(), None
        arguments = ["phone", f"--directory={self.name}", *request_arguments, f"--output={request}"]
        if self.deployment.run_command(*arguments).returncode == 0:
            for index in range(self.random.randint(1, 2) if self.has_link_faults else 1):
                output = f"{request}.answer{index}"
                if current := self.deployment.run_office(*office_arguments, request, f"--output={output}"):
                    self.require_command(request_arguments[0], "apply", output)
                    answer = current
        return answer

    def collect_payments(self, *office_arguments: str) -> Any:
        options = [f"--charger={self.random.choice(CHARGERS)}"] * self.random.randint(0, 1)
        return self.send_request(["top-up", "request", "--kwh=100", *options], *office_arguments or ["collect"])

    def claim_voucher(self) -> None:
        """Any phone may pick any code, so most are claimed by several."""
        code = self.random.choice(list(self.history.vouchers))
        voucher = self.history.vouchers[code]
        self.history.voucher_claims.add((code, self.name))
        self.deployment.run_command("phone", f"--directory={self.name}", "voucher", "add", voucher["url"])
        self.buy_at_shown_price(voucher["charger"])

    def run_step(self, chargers: list[str]) -> None:
        draw = self.random.random()
        if draw < 0.55:
            self.buy_at_shown_price(self.random.choice(chargers))
        elif draw < 0.63:
            self.claim_voucher()
        elif draw < 0.84 or self.member is None:
            self.plug_in(self.random.choice([*chargers, *6 * [OFFICE]]))
        elif draw < 0.92:
            self.collect_payments()
        else:
            self.plan_stop(self.random.choice(CHARGERS), self.random.randint(5, 20))
            if answer := self.send_request(["reserve", "request"], "grant-reserve"):
                self.history.reserve_answers.append(answer)
