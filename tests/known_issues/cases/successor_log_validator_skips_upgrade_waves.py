"""A validator in a successor log ignores the upgrade waves, so all validators try an unproven build at once.

Steps: A to D validate their valley. The treasurer abandons their logs, as `abandon-log --blocked` does for a whole
valley, and they continue in successor logs. The office then publishes a signed release. Its build exits with 1, so that
the status shows which validators have run it. `--control` abandons no log.

Expected: one validator starts the build, and three wait for its votes. Actual: all four start it. A build that passes
the self-test and then fails to vote would silence the whole set.
"""

import subprocess
import time

from tampering_cooperative import require_condition, run_main

VALIDATORS = ["A", "B", "C", "D"]
KEY_HOLDERS = ["holder-1", "holder-2", "holder-3"]
TIMEOUT_S = 600


def install_release_keys(cooperative):
    for holder in KEY_HOLDERS:
        subprocess.run(
            ["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", holder], check=True, cwd=cooperative.directory
        )
    keys = "".join((cooperative.directory / f"{holder}.pub").read_text() for holder in KEY_HOLDERS)
    cooperative.write_file("release-keys", keys)
    for name in VALIDATORS:
        cooperative.write_file(f"{name}/release-keys", keys)
        cooperative.stop_server(name)
        cooperative.start_server(name)


def publish_release(cooperative):
    cooperative.write_file("build", "#!/bin/sh\nexit 1\n")
    cooperative.run_command("release", "create", "build", "--version=9.0.0", "--output=release.tar")
    for holder in KEY_HOLDERS[:2]:
        cooperative.run_command("release", "sign", "release.tar", "--executable=build", f"--key={holder}")
    cooperative.run_office("publish-release", "release.tar", "--keys=release-keys")


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": VALIDATORS})
    install_release_keys(cooperative)
    for name in VALIDATORS:
        cooperative.top_up(f"member-{name}", name, 10)
        cooperative.buy_energy(f"member-{name}", name)
    cooperative.exchange_updates(3)
    if not is_control:
        for name in VALIDATORS:
            cooperative.run_office("abandon-log", name)
    cooperative.run_days(4)
    publish_release(cooperative)

    deadline = time.monotonic() + TIMEOUT_S
    while True:
        cooperative.exchange_updates(1)
        states = [(cooperative.get_charger_status(name).get("update") or {}).get("state", "") for name in VALIDATORS]
        if all(state.startswith(("waits for the votes", "failed")) for state in states):
            break
        require_condition(time.monotonic() < deadline, f"timeout_s={TIMEOUT_S} has passed with states={states}")
        time.sleep(0.5)
    print(f"states={states}")
    return {"started_count": 1}, {"started_count": sum(state.startswith("failed") for state in states)}


run_main(run_case)
