"""The app counts a backup of the revoked key as saved, if it is confirmed after "Lock out other phones".

Promise A5: a backup of the current key recovers the credit; docs/app.md: "a backup counts once the driver confirms having the file".
Steps, all on the Account screen: "Save a backup", "Lock out other phones", "I have the file". Then restore the file on an
empty phone. With --control the lock-out comes first.
Expected: the app asks for a new backup, or the file works. Actual: "Last saved ...", and no reminder; the file is refused.
Cause: `BackupButton` (app/src/components/backup.tsx) keeps `isUnconfirmed` across a change of key.
"""

from app_helpers import App
from cooperative import run_main


def run_case(cooperative, is_control):
    app, backup_path = App(cooperative), cooperative.directory / "backup"
    app.join_cooperative()
    app.open_route("/account")

    def save_backup():
        with app.page.expect_download() as download:
            app.tap_control("Save a backup")
        download.value.save_as(backup_path)

    def revoke_other_phones():
        app.tap_control("Lock out other phones")
        app.tap_control("Lock them out")
        app.require_text("Other phones are being locked out")

    for step in [revoke_other_phones, save_backup] if is_control else [save_backup, revoke_other_phones]:
        step()
    if app.wait_for_text("I have the file", timeout_s=2):
        app.tap_control("I have the file")
    is_counted = app.wait_for_text("Last saved", timeout_s=3) is not None
    app.profile_directory = cooperative.directory / "new-phone"
    app.restart_browser()
    app.open_route("/recover")
    app.page.locator("input[type=file]").set_input_files(backup_path)
    is_refused = app.wait_for_text("can no longer pay", timeout_s=5) is not None
    print(f"is_counted={is_counted} screen={app.get_text()[:200]!r}")
    return {"counts_unusable_backup": False}, {"counts_unusable_backup": is_counted and is_refused}


run_main(run_case)
