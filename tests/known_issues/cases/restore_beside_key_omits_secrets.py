"""`restore` leaves out the unissued chargers' keys, the app's certificate and the message files if `secure/` exists.

Steps: an office with the app, a language of its own and one founding charger that is not installed yet takes a backup
and has a mirror. All of its files are lost except `secure/`. It is restored from both, with the passphrase. The control
loses `secure/` too.

`--second-restore` loses everything, and restores from the mirror first, which was set up before the app. It then
follows the advice to "restore again" with the latest backup. The first restore has created `secure/`.

Expected: `office serve` starts, the language is back, and the founding charger can be enrolled.
Actual: `restore` exits with 0. `office serve` fails for lack of the certificate, and the language is gone without a
word. `enroll-charger` says that the key "has already been issued", which is false, and advises `replace-charger`.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from operator_cooperative import CHARGERS, IS_CONTROL, Cooperative, report_result

IS_SECOND_RESTORE = "--second-restore" in sys.argv

cooperative = Cooperative()
cooperative.create_office([*CHARGERS, "fir"])
if IS_SECOND_RESTORE:
    cooperative.run_office("mirror mirror")
subprocess.run(
    [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:prime256v1",
        "-nodes",
        "-subj",
        "/CN=localhost",
        "-keyout",
        "office/key.pem",
        "-out",
        "office/certificate.pem",
    ],
    capture_output=True,
    check=True,
)
Path("app").mkdir()
Path("app/index.html").write_text("app")
Path("office/app.toml").write_text(
    'url = "https://localhost:16443"\nlisten = "127.0.0.1:16443"\napp_directory = "../app"\n'
    'certificate_file = "certificate.pem"\nkey_file = "key.pem"\n'
)
Path("office/languages").mkdir()
Path("office/languages/rm.ftl").write_text("language-name = Rumantsch\n")
cooperative.start_server("office")
if not IS_SECOND_RESTORE:
    cooperative.run_office("mirror mirror")
cooperative.run_office("backup backup")
cooperative.stop_server("office")

for path in Path("office").iterdir():
    if path.name != "secure" or IS_CONTROL or IS_SECOND_RESTORE:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
if IS_SECOND_RESTORE and not IS_CONTROL:
    cooperative.restore_office("mirror")
print(cooperative.restore_office("backup mirror").output)

enrolment = cooperative.run_office("enroll-charger fir --output-directory fir --never-issued", check=False)
print(enrolment.output)
actual = {
    "enrols_founder": enrolment.returncode == 0,
    "has_language": "Rumantsch" in cooperative.run_office("languages list").output,
    "serves": cooperative.start_server("office", is_required=False),
}
report_result(dict.fromkeys(actual, True), actual)
