"""After a kill or power loss during `phone restore`, the wallet works without the backup's receipts, and cannot be
restored again.

Steps: `phone restore` is killed at its Nth `fsync` or `fdatasync`, for each N, and is then repeated. `--control` kills
nothing.

Expected: after the repetition the wallet has both receipts. Actual: the repetition fails with "is not empty; refusing
to overwrite it", and the wallet has no receipt. Nothing marks it as incomplete. Its next backup lacks them too, and
retired chargers, abandoned logs and chargers that the driver does not visit again reissue none.
"""

import subprocess

from outage_cooperative import require_condition, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "A", 100)
    for energy_kwh in [2, 3]:
        cooperative.buy_energy("member", "A", energy_kwh)
    cooperative.run_phone("member", "backup", "wallet.backup")
    failures, kill_count = [], 0
    for system_call in ["fsync", "fdatasync"]:
        for call_number in range(1, 40):
            phone = f"{system_call}-{call_number}"
            injection = [] if is_control else ["-e", f"inject={system_call}:signal=KILL:when={call_number}"]
            command = [
                "strace",
                "-f",
                "-o",
                "/dev/null",
                *injection,
                cooperative.executable,
                "phone",
                "-d",
                phone,
                "restore",
                "wallet.backup",
            ]
            is_killed = subprocess.run(command, cwd=cooperative.directory, capture_output=True).returncode != 0
            if is_killed:
                cooperative.run_phone(phone, "restore", "wallet.backup", check=False)
            if len(cooperative.list_receipts(phone)) != 2:
                failures.append(phone)
            if not is_killed:
                break
            kill_count += 1
    require_condition(is_control or kill_count, "strace has killed no restore")
    return [], failures


run_main(run_case)
