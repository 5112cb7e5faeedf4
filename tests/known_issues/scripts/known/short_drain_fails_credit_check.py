"""`cowbridge check` reports credit that is not conserved on a correct run that ends too early.

Promise T1: `check` fails on a violated promise. A short drain must fail the two liveness checks (docs/scenarios.md), but it
does not violate the conservation of credit.

Steps: generate a scenario without liars and with one drain day. Two more visits end it: one of the first charger, and ten
minutes later one of a phone that has just been at every other charger. The first charger then pauses. Run `sim` and `check`.
The control has 12 drain days.

Cause: the record takes `ledger.csv` from the first charger and `balances.csv` from the office
(crates/testing/testbed/src/sim.rs:385-386). `check_conservation` (crates/testing/audit/src/check/credit.rs) requires them
to be equal. They differ only if the office's last round does not bring it level with the first charger.
"""

from scenarios import *

with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    drain_days = 12 if IS_CONTROL else 1
    generate_command = f"scenario generate --seed 3 --days 4 --drain-days {drain_days} --output-directory scenario"
    subprocess.run([BINARY, *generate_command.split()], check=True, capture_output=True)
    chargers = [row["charger_id"] for row in csv.DictReader(Path("scenario/chargers.csv").read_text().splitlines())]
    contacts = list(csv.DictReader(Path("scenario/contacts.csv").read_text().splitlines()))
    start_time = int(contacts[-1]["time"]) + 2 * HOUR_S
    visits = [chargers[0], *chargers[1:] * 2, chargers[0]]
    with open("scenario/contacts.csv", "a") as file:
        file.writelines(
            f"{start_time + 40 * index},D000,{charger},0,0,2000000\n" for index, charger in enumerate(visits)
        )
        end_time = start_time + 40 * len(visits)
        file.write(f"{end_time + 60},D001,{chargers[1]},0,0,2000000\n")
    Path("scenario/faults.csv").write_text(
        f"time,kind,target,until,argument\n{end_time},pause,{chargers[0]},{end_time + DAY_S},\n"
    )
    subprocess.run([BINARY, *"sim scenario --threads 1 --output-directory run".split()], capture_output=True)
    verdict = subprocess.run([BINARY, *"check scenario run --json".split()], capture_output=True, text=True)
    os.chdir("/")
require_setup(verdict.stdout, f"check printed {verdict.stderr!r}")
check = next(check for check in json.loads(verdict.stdout)["checks"] if check["name"] == "credit_conserved")
report_result(
    check["status"] != "failed", "credit_conserved does not fail", f"status={check['status']} {check['examples'][:1]}"
)
