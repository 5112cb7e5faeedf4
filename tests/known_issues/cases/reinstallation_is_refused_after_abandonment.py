"""A charger whose log was abandoned cannot be installed again under its name.

Steps: `inn` is installed with `charger install`. Its log is abandoned. It loses `/etc/cowbridge`, and the treasurer
answers its request again with `enroll-charger inn`. `--control` abandons no log.

Expected: the machine is charger `inn` again.
Actual: the office refuses: 'this request has been answered with charger "inn#4"; each machine makes its own with
`charger install`'. The machine's request cannot change. `enroll-charger 'inn#4'` works, but the machine then calls
itself `inn#4`.
"""

import re
import shutil

from outage_cooperative import require_condition, run_main

INSTALLATION_ARGUMENTS = ["charger", "install", "stick", "--root=root", "--no-meter", "--listen=127.0.0.1:20001"]


def install_machine(cooperative, *options):
    """Return the name that the machine reports, or the office's error."""
    request = cooperative.run_command(*INSTALLATION_ARGUMENTS, check=False).stdout
    code = re.search(r"request code is\s+(\S+)", request).group(1)
    options = ["--request", code, "--output-directory=stick", *options]
    answer = cooperative.run_command("office", "enroll-charger", "inn", *options, check=False)
    if answer.returncode:
        return answer.stderr.strip()
    return re.search(r"This machine is charger (.*)\.", cooperative.run_command(*INSTALLATION_ARGUMENTS).stdout).group(
        1
    )


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    for name in ["stick", "root"]:
        (cooperative.directory / name).mkdir()
    require_condition(install_machine(cooperative, "--valley=north") == "inn", "the first installation has failed")
    if not is_control:
        cooperative.run_office("abandon-log", "inn")
    shutil.rmtree(cooperative.directory / "root/etc/cowbridge")
    return "inn", install_machine(cooperative)


run_main(run_case)
