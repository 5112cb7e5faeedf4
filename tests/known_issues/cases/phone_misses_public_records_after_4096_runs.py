"""Once the public records form more than 4,096 runs, a phone no longer gets the public records that it has missed.

Top-ups lie between any two public records, so nearly every public record is a run of its own. Each installation,
replacement, outage, plan, tariff change and key change adds at least one. A cooperative of 1,800 chargers has 1,800
after its rollout, and the office signs up to 20 outage records a day by itself. One of 18,000 passes 4,096 during its
rollout.

Steps:
1. The office of 1,800 chargers signs 4,100 outages, each followed by a private record (an allowance, which is quicker
   to sign than a top-up). It then signs 4 MB of private records (changes of host, in place of about five days of
   top-ups), and over 300 kB of further public records (tariff assignments).
2. Six phones fetch everything. The office defines one tariff, and the first phone fetches it.
3. While the phones are away, the office enrols the charger `late`, signs another 4 MB of private records, compacts its
   journal and is restarted.
4. Each phone exchanges updates with the office six times.
With --control the 4,100 outages precede the 4,100 allowances, so the same records form one run.

Expected: every phone knows `late`, and the contact that fetches the one tariff has a few kB.
Actual: the phones do not know `late`, unless a random sample of old records has brought it. Each of their contacts, and
each contact of a current phone after any new public record, downloads 245 kB of public records that the phone holds.
With 24 MB of private records in step 3, none of six phones knew `late` after 60 contacts.
"""

import datetime
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from limit_cooperative import OFFICE, require_condition, run_main, wait_until

CHARGER_NAMES = [f"c{index}" for index in range(1_800)]
RUN_COUNT = 4_100
TARIFF_COUNT, CONNECTOR_COUNT, ASSIGNMENT_IMPORT_COUNT = 12, 4, 26
HOST_IMPORT_COUNT = 30
PHONE_COUNT, CONTACT_COUNT = 6, 6
MAX_SMALL_DOWNLOAD_BYTES = 50_000
MAX_COMPACTED_JOURNAL_BYTES = 2_000_000


def declare_outage(cooperative, index):
    day = datetime.date.today() + datetime.timedelta(days=300)
    cooperative.run_office(
        "outage", "declare", CHARGER_NAMES[index % len(CHARGER_NAMES)], f"--from={day}", f"--to={day}"
    )


def sign_allowance(cooperative, index):
    cooperative.run_office("allowance", "sign", f"--kwh={100 + index % 2}", "--charger=c0")


def define_tariff(cooperative, name):
    cooperative.run_office("tariff", "set", name, "--price-minor-per-kwh=80", "--payout-minor-per-kwh=40")


def assign_tariffs(cooperative, import_index):
    rows = [
        f"{name},{connector},t{(index * 2_654_435_761 // 65_536 + connector + import_index) % TARIFF_COUNT}\n"
        for index, name in enumerate(CHARGER_NAMES)
        for connector in range(1, CONNECTOR_COUNT + 1)
    ]
    path = cooperative.write_file("tariffs.csv", "charger_id,connector,tariff\n" + "".join(rows))
    cooperative.run_office("tariff", "import", path)


def change_hosts(cooperative, import_index):
    rows = [f"{name},Host {import_index} of {name}\n" for name in CHARGER_NAMES]
    cooperative.run_office("import-chargers", cooperative.write_file("hosts.csv", "charger_id,payee\n" + "".join(rows)))


def download_updates(cooperative, phone):
    result = cooperative.plug_in(phone, OFFICE)
    require_condition(result.get("is_synced"), f"the contact of phone={phone} has failed: {result}")
    return result["received_bytes"]


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": CHARGER_NAMES})
    if is_control:
        for sign_record in (declare_outage, sign_allowance):
            with ThreadPoolExecutor(3) as pool:
                list(pool.map(partial(sign_record, cooperative), range(RUN_COUNT)))
    else:
        for index in range(RUN_COUNT):
            declare_outage(cooperative, index)
            sign_allowance(cooperative, index)
    for index in range(HOST_IMPORT_COUNT):
        change_hosts(cooperative, index)
    for index in range(TARIFF_COUNT):
        define_tariff(cooperative, f"t{index}")
    for index in range(ASSIGNMENT_IMPORT_COUNT):
        assign_tariffs(cooperative, index)
    is_current = any(download_updates(cooperative, "courier") < MAX_SMALL_DOWNLOAD_BYTES for _ in range(20))
    require_condition(is_current, "the first phone does not catch up")
    define_tariff(cooperative, "new")
    tariff_bytes = download_updates(cooperative, "courier")
    phones = [f"phone{index}" for index in range(PHONE_COUNT)]
    for phone in phones:
        shutil.copytree(cooperative.directory / "courier", cooperative.directory / phone)

    cooperative.install_charger("late", "--valley=north", "--only-office", start=False)
    for index in range(HOST_IMPORT_COUNT):
        change_hosts(cooperative, HOST_IMPORT_COUNT + index)
    # A compaction and a restart end the unrequested offers of the enrolment, as four days after its signing.
    download_updates(cooperative, "courier")
    journal_path = cooperative.directory / "office/data/journal"
    wait_until(lambda: journal_path.stat().st_size < MAX_COMPACTED_JOURNAL_BYTES, "the office compacts its journal")
    cooperative.restart_server(OFFICE)

    def learn_enrollment(phone):
        for _ in range(CONTACT_COUNT):
            download_updates(cooperative, phone)
        cooperative.run_phone(phone, "price", "c0")
        return cooperative.run_phone(phone, "price", "late", check=False).returncode == 0

    with ThreadPoolExecutor(3) as pool:
        informed_count = sum(pool.map(learn_enrollment, phones))
    print(f"received_bytes={tariff_bytes} for one new tariff")
    describe = "{} of {} phones know the new charger, and one new tariff takes under 50 kB: {}".format
    return describe(PHONE_COUNT, PHONE_COUNT, True), describe(
        informed_count, PHONE_COUNT, tariff_bytes < MAX_SMALL_DOWNLOAD_BYTES
    )


# The 8,200 commands take half the time on a file system in memory.
run_main(run_case, "/dev/shm")
