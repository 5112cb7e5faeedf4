"""After an abandonment, `export-cdrs` fails for the whole period, because the successor log lacks the imported
position.

Steps: `import-chargers` gives every charger an address and a position. The log of A is abandoned, and A sells in its
successor log. The treasurer exports the charge detail records. `--control` abandons no log.

Expected: two records. Actual: an error that A has no position, until the positions are imported again.
"""

import json

from outage_cooperative import require_condition, run_main

MAX_REISSUE_STEP_COUNT = 15
COLUMNS = (
    "charger_id,payee,address,city,evse_id,"
    "connector_standard,connector_format,connector_power_type,latitude,longitude\n"
)


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    rows = [
        f"{name},host-{name},Street 1,Upper,CH*CBU*E{name},IEC_62196_T2,SOCKET,AC_3_PHASE,46.8,9.3\n" for name in "ABCD"
    ]
    cooperative.run_office("import-chargers", cooperative.write_file("sites.csv", COLUMNS + "".join(rows)))
    cooperative.top_up("member", "A", 100)
    cooperative.buy_energy("member", "A", 5)
    cooperative.run_days(4)
    if not is_control:
        cooperative.run_office("abandon-log", "A")
    for _ in range(MAX_REISSUE_STEP_COUNT):
        cooperative.run_days(2)
        if receipt := cooperative.plug_in("member", "A", "--kwh=3").get("receipt"):
            break
    require_condition(receipt, "the credit at charger=A has not been reissued")
    print(f"day={cooperative.get_day()} {receipt=}")
    cooperative.run_days(6)
    options = ["--country-code=CH", "--party-id=CBU", "--country=CHE", "--vat-percent=8"]
    result = cooperative.run_command("office", "export-cdrs", "cdrs.json", *options, check=False)
    print((result.stdout + result.stderr).strip())
    records = [] if result.returncode else json.loads((cooperative.directory / "cdrs.json").read_text())
    return {"record_count": 2}, {"record_count": len(records)}


run_main(run_case)
