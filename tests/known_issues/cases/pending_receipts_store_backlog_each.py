"""While a charger's entries are pending, a phone stores the charger's whole backlog again with each of its receipts.

Steps:
1. A charger sells 2,400 sessions to other drivers, while no phone reaches its validators.
2. One more driver buys 200 times there.
With --control a phone carries updates between the chargers before step 2, and then after every tenth purchase.

Expected: the phone stores the backlog about once: at most three times the bytes of the charger's data directory, and 4
kB for each receipt.
Actual: it stores a copy with each receipt, about 10 MB for a data directory of 280 kB. The file grows with the product
of receipts and backlog, up to 1 MB per receipt. Each contact, at any charger, reads all of it into memory, and copies
it twice. In a longer run it had 141 MB after about 2,100 receipts, and a purchase took 0.3 s on a server's CPU. By that
rate, 450 receipts among 10,000 sessions take an estimated 45 MB, and among 60,000 at a busy site over 250 MB.
"""

from concurrent.futures import ThreadPoolExecutor

from limit_cooperative import require_condition, run_main

CHARGERS = ["a", "b", "c", "d"]
OTHER_PHONE_COUNT, OTHER_SESSION_COUNT = 24, 100
RECEIPT_COUNT = 200
MAX_BYTES_PER_RECEIPT = 4_000


def buy_sessions(cooperative, phone, session_count):
    for _ in range(session_count):
        cooperative.buy_energy(phone, "a")


def measure_directory_bytes(path):
    return sum(file.stat().st_size for file in path.iterdir())


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": CHARGERS})
    for name in CHARGERS:
        cooperative.install_charger(name)
    others = [f"other{index}" for index in range(OTHER_PHONE_COUNT)]
    for phone in [*others, "driver"]:
        cooperative.top_up(phone, "a", 1_000)
        cooperative.run_phone(phone, "usual-chargers", "a")
    cooperative.exchange_updates()
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda phone: buy_sessions(cooperative, phone, OTHER_SESSION_COUNT), others))
    for index in range(RECEIPT_COUNT):
        if is_control and index % 10 == 0:
            cooperative.exchange_updates(3, CHARGERS)
        cooperative.buy_energy("driver", "a")
    require_condition(len(cooperative.list_receipts("driver")) == RECEIPT_COUNT, "the phone lacks receipts")
    phone_bytes, charger_bytes = [
        measure_directory_bytes(cooperative.directory / name) for name in ("driver", "a/data")
    ]
    max_bytes = 3 * charger_bytes + MAX_BYTES_PER_RECEIPT * RECEIPT_COUNT
    print(f"phone_bytes={phone_bytes} charger_bytes={charger_bytes}")
    expected = f"at most {max_bytes} bytes on the phone"
    return expected, expected if phone_bytes <= max_bytes else f"{phone_bytes} bytes"


run_main(run_case)
