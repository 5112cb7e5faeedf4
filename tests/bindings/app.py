"""A minimal driver's app on the Python bindings. `App.kt` is the same program in Kotlin.

Usage: app.py WALLET_DIRECTORY COMMAND ARGUMENT...
"""

import socket
import sys
import time
from pathlib import Path

from cowbridge_phone import Outcome, PlugIn, Receipt, StopRequest, VoucherState, Wallet, WalletError

TIMEOUT_S = 30
WINDOW_BYTES = 2_000_000


def run_contact(wallet: Wallet, port: int, requested_wh: int, stops_sessions: bool = False) -> Outcome:
    plug_in = PlugIn(time=int(time.time()), requested_wh=requested_wh, connector=0, window_bytes=WINDOW_BYTES)
    with socket.create_connection(("127.0.0.1", port), TIMEOUT_S) as link:
        contact = wallet.begin_contact(plug_in)
        if stops_sessions:
            contact.request_stop(StopRequest.ALL())
        try:
            link.sendall(contact.take_output())
            while not contact.is_done() and (received := link.recv(32_768)):
                contact.receive_bytes(received)
                link.sendall(contact.take_output())
        finally:
            contact.finish()
    return contact.get_outcome()


def format_receipt(receipt: Receipt) -> str:
    return f"{receipt.charger} paid_wh={receipt.paid_wh} advanced_wh={receipt.advanced_wh}"


def run_command(directory: str, command: str, arguments: list[str]) -> None:
    if command == "create":
        Wallet.create(directory, Path(arguments[0]).read_bytes()).set_home_valley(arguments[1])
        return
    wallet, now = Wallet.load(directory), int(time.time())
    match command:
        case "plan":
            wallet.plan_stop(arguments[0], int(arguments[1]), now)
        case "request":
            Path(arguments[1]).write_bytes(wallet.request_top_up(int(arguments[0]), now))
        case "keep":
            wallet.set_reserve_minimum(int(arguments[0]))
        case "draw":
            Path(arguments[0]).write_bytes(wallet.request_reserve(now) or b"")
        case "apply":
            wallet.apply_answer(Path(arguments[0]).read_bytes(), now)
            for credit in wallet.get_balance(now).available:
                print(credit.charger, credit.amount_wh)
        case "plug-in":
            outcome = run_contact(wallet, int(arguments[0]), int(arguments[1]))
            if outcome.receipt:
                Path(arguments[2]).write_bytes(outcome.receipt.encoded)
                print(format_receipt(outcome.receipt))
            if outcome.refusal is not None:
                print(outcome.refusal.name, *(credit.charger for credit in outcome.nearest_credit))
        case "stop":
            for session in run_contact(wallet, int(arguments[0]), 0, stops_sessions=True).sessions:
                print(session.paid_wh, session.progress.phase.name)
        case "redeem":
            wallet.add_voucher(arguments[1])
            for voucher in run_contact(wallet, int(arguments[0]), 0).vouchers:
                print(
                    voucher.charger, voucher.state.amount_wh if isinstance(voucher.state, VoucherState.REDEEMED) else 0
                )
        case "forget":
            wallet.remove_voucher(arguments[0])
            print(len(wallet.list_vouchers()), "guest" if wallet.is_guest() else "member")
        case "verify":
            print(format_receipt(wallet.verify_receipt(Path(arguments[0]).read_bytes())))
        case "receipts":
            for stored in wallet.list_receipts():
                print(format_receipt(stored.receipt), stored.status.name)
        case "back-up":
            print(Wallet.restore(arguments[0], wallet.back_up()).get_driver())
        case _:
            sys.exit(f"unknown command={command}")


if __name__ == "__main__":
    try:
        run_command(sys.argv[1], sys.argv[2], sys.argv[3:])
    except WalletError as error:
        print(type(error).__name__.split(".")[-1])
