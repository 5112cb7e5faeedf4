"""`sim` rejects a valid `tariffs.csv` if every night price has three digits.

Steps: run `sim` on a scenario whose `tariffs.csv` has the row `0,C00,150,100`: 150% by day, and the base price at
night. The control puts 150 in quotes.

Expected: it is read. It has no second reading, because `150,100` as one number would leave a required column empty.
Actual: exit code 1, with 'value "150" and the next field "100" may be one number that the separator has split'.
"""

from calendar_cooperative import run_main


def run_case(cooperative, is_control):
    del cooperative.environment["LD_PRELOAD"]
    cooperative.run_command("scenario", "generate", "--chargers=8", "--output-directory=scenario")
    price_field = '"150"' if is_control else "150"
    cooperative.write_file(
        "scenario/tariffs.csv", f"time,charger_id,price_percent,night_price_percent\n0,C00,{price_field},100\n"
    )
    replay = cooperative.run_command("sim", "scenario", "--output-directory=run", check=False)
    print(replay.stderr, end="")
    return "exit_code=0", f"exit_code={replay.returncode}"


run_main(run_case)
