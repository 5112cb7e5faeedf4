"""Serves the built app from the office, and operates it in Chromium.

Needs `COWBRIDGE_APP` (the directory that `scripts/build-app` writes), Python's `playwright`, `chromium` on PATH, and a
network namespace of its own, as test_known_issues.py provides.
"""

import os
import shutil
import subprocess
import time

from cooperative import OFFICE, find_free_port, require_condition
from metered import install_metered_charger, wait_until
from playwright.sync_api import sync_playwright

FILL_STORAGE_SCRIPT = """async () => {
  const request = indexedDB.open("filler");
  request.onupgradeneeded = () => request.result.createObjectStore("blocks", { autoIncrement: true });
  await new Promise((resolve) => (request.onsuccess = resolve));
  for (let size = 65536; size >= 16;) {
    const transaction = request.result.transaction("blocks", "readwrite");
    transaction.objectStore("blocks").add(crypto.getRandomValues(new Uint8Array(size)));
    await new Promise((resolve) => (transaction.oncomplete = transaction.onabort = resolve));
    if (transaction.error) size /= 4;
  }
  request.result.close();
}"""


def add_interface():
    """WebRTC needs an interface other than loopback. Both ends of the pair stay in this namespace."""
    links = subprocess.run(["ip", "-o", "addr"], capture_output=True, text=True).stdout.splitlines()
    require_condition(all(line.split()[1] == "lo" for line in links), "run this in a new network namespace")
    for command in [
        "link add wifi0 type veth peer name wifi1",
        "addr add 192.0.2.2/24 dev wifi0",
        "link set wifi0 up",
        "link set wifi1 up",
        "route add default via 192.0.2.1",
    ]:
        subprocess.run(["ip", *command.split()], check=True)


class App:
    """A cooperative with the metered charger `mill`, and a browser whose member M1 has paid for 200 kWh."""

    def __init__(self, cooperative, profile_directory=None):
        add_interface()
        self.cooperative, self.url = cooperative, f"http://127.0.0.1:{find_free_port()}"
        self.profile_directory = profile_directory or cooperative.directory / "browser"
        self.app_directory = cooperative.directory / "app"
        shutil.copytree(os.environ["COWBRIDGE_APP"], self.app_directory)
        cooperative.found_cooperative({"north": ["mill"]})
        install_metered_charger(cooperative, "mill")
        cooperative.run_office("set-organization", "--name=Cooperative", "--address=Street 1")
        cooperative.run_office("bank", "set-account", "CH9300762011623852957")
        cooperative.write_file("members.csv", "member_id,name\nM1,Anna Alder\n")
        cooperative.run_office("import-members", "members.csv")
        cooperative.write_file("payments.csv", "reference,member_id,amount\nP1,M1,200\n")
        cooperative.run_office("import-payments", "payments.csv")
        self.restart_office()
        self.playwright, self.context = sync_playwright().start(), None
        self.restart_browser()

    def restart_office(self):
        ports = self.cooperative.ports
        addresses = "".join(f'"{name}" = "127.0.0.1:{port}"\n' for name, port in ports.items() if name != OFFICE)
        self.cooperative.write_file(
            "office/app.toml",
            (
                f'url = "{self.url}"\nlisten = "{self.url.removeprefix("http://")}"\n'
                f'app_directory = "{self.app_directory}"\n[charger_addresses]\n{addresses}'
            ),
        )
        if OFFICE in self.cooperative.processes:
            self.cooperative.stop_server(OFFICE)
        self.cooperative.start_server(OFFICE)
        time.sleep(0.5)

    def restart_browser(self):
        if self.context:
            self.context.close()
        self.context = self.playwright.chromium.launch_persistent_context(
            self.profile_directory, executable_path=shutil.which("chromium"), args=["--no-proxy-server"], locale="en-GB"
        )
        self.context.set_default_timeout(20_000)
        self.page = self.context.pages[0]

    def open_route(self, route):
        self.page.goto(f"{self.url}/#{route}")

    def tap_control(self, name):
        controls = [self.page.get_by_role(role, name=name, exact=True) for role in ("button", "link")]
        controls[0].or_(controls[1]).first.click()

    def get_text(self):
        return " ".join(self.page.locator("body").inner_text().split())

    def wait_for_text(self, *texts, timeout_s=20):
        """Return the first of `texts` that appears, or None after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            screen_text = self.get_text()
            for text in texts:
                if text in screen_text:
                    return text
            self.page.wait_for_timeout(100)
        return None

    def require_text(self, text):
        require_condition(self.wait_for_text(text), f"text={text!r} is not in screen={self.get_text()!r}")

    def join_cooperative(self, charger="mill", waits_for_service_worker=True):
        self.page.goto(self.cooperative.run_office("invite", "M1")["url"])
        self.tap_control("Join")
        self.page.get_by_role("checkbox", name=charger).check()
        self.tap_control("Continue")
        self.require_text("200 kWh")
        if waits_for_service_worker:
            wait_until(lambda: self.page.evaluate("!!navigator.serviceWorker.controller"), "the service worker")

    def prepare_payment(self, energy_kwh, charger="mill", connector=1):
        self.open_route(f"/charge?charger={charger}&connector={connector}")
        self.page.get_by_label("Charge up to").fill(str(energy_kwh))

    def start_session(self, energy_kwh):
        self.prepare_payment(energy_kwh)
        self.tap_control("Pay and start")
        self.require_text("Stop charging")

    def limit_storage(self, quota_bytes):
        """Call it before the app's first write, because Chromium caches the free space."""
        self.storage_session = self.context.new_cdp_session(self.page)
        self.storage_session.send("Storage.overrideQuotaForOrigin", {"origin": self.url, "quotaSize": quota_bytes})

    def fill_storage(self):
        self.page.evaluate(FILL_STORAGE_SCRIPT)

    def free_storage(self):
        self.page.evaluate(
            '() => new Promise((resolve) => (indexedDB.deleteDatabase("filler").onsuccess = () => resolve()))'
        )
