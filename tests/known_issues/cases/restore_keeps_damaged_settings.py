"""`restore` does not repair a damaged `slices.json`, `app.toml` or `mirror-location`, although its sources are intact.

Steps: an office with a mirror and a backup. One file at a time is left empty, as after a repair of the file system. The
office no longer starts, so the treasurer restores it from both sources. The control damages `genesis` and
`office.toml`, which `restore` does repair.

Expected: `restore` succeeds, and `office serve` starts.
Actual: with `slices.json` or `app.toml` it exits with 0 and says nothing of the file, and the office still does not
start. For `slices.json` it has replaced the intact `office.toml` by the backup's instead. With `mirror-location` it
fails at its last step, like every other command, including `mirror --stop` and `backup`. No guide says to delete the
file.
"""

import shutil
from pathlib import Path

from operator_cooperative import IS_CONTROL, Cooperative, report_result, require_condition

cooperative = Cooperative()
cooperative.create_office()
Path("app").mkdir()
Path("app/index.html").write_text("app")
Path("office/app.toml").write_text(
    'url = "http://localhost:16443"\nlisten = "127.0.0.1:16443"\napp_directory = "../app"\n'
)
cooperative.run_office("mirror mirror")
cooperative.run_office("backup backup")

unrepaired_files = []
for name in ["genesis", "office.toml"] if IS_CONTROL else ["slices.json", "app.toml", "mirror-location"]:
    path = Path("office", name)
    shutil.copy(path, "intact")
    path.write_bytes(b"")
    if not cooperative.start_server("office", is_required=False):
        result = cooperative.restore_office("backup mirror", check=False)
        if not cooperative.start_server("office", is_required=False):
            print(
                f"file={name} restore_exit_code={result.returncode} "
                f"{cooperative.read_log('office').splitlines()[-1][:110]}"
            )
            unrepaired_files.append(name)
            shutil.copy("intact", path)
            require_condition(cooperative.start_server("office"), "the office does not start with the intact file")
    cooperative.stop_server("office")
report_result({"unrepaired_files": []}, {"unrepaired_files": unrepaired_files})
