"""`sim` and `cluster` panic, and write no report, if a charger is enrolled under a planned rescue allowance.

Steps: generate a scenario of 8 chargers. Replay it with `--allowance-days 3 --enroll-day 0.5`, by `sim` and by
`cluster`, and check each run record. `--allowance-served-percent` has the same effect. The control omits
`--enroll-day`.

Expected: both replays and both checks exit with 0.
Actual: both replays run to the end, and then exit with 101: "index out of bounds: the len is 8 but the index is 8". The
record is incomplete, so the whole replay is lost.
"""

from calendar_cooperative import require_condition, run_main


def run_case(cooperative, is_control):
    del cooperative.environment["LD_PRELOAD"]
    cooperative.run_command("scenario", "generate", "--chargers=8", "--output-directory=scenario")
    options = ["--allowance-days=3", *([] if is_control else ["--enroll-day=0.5"])]
    exit_codes = {}
    for command in ["sim", "cluster"]:
        replay = cooperative.run_command(command, "scenario", f"--output-directory={command}", *options, check=False)
        require_condition(replay.returncode != 2, f"command={command} rejects options={options}: {replay.stderr}")
        print(command, *[line for line in replay.stderr.splitlines() if "panicked" in line or "out of bounds" in line])
        check = cooperative.run_command("check", "scenario", command, check=False)
        exit_codes[command], exit_codes[f"check of {command}"] = replay.returncode, check.returncode
    return dict.fromkeys(exit_codes, 0), exit_codes


run_main(run_case)
