/** The network namespaces around the phone's, in which `scripts/test-app-network` runs this process. */

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { CHARGER_NAMES, type Topology, waitForOutput } from "../../sandbox/cooperative";

const NETWORK_FILE = join(import.meta.dirname, "../../../packaging/access-point/50-cowbridge.network");
/** Outside the subnet of the mobile link, so that only its default route leads there. */
const OFFICE_HOST = "10.99.1.1";
const MOBILE_ROUTE = "default via 10.99.0.1 dev mobile0";
const NAMESPACES = ["office", ...CHARGER_NAMES.map((_, index) => `charger${index}`)];

export const topology: Topology = {
  appUrl: `https://${OFFICE_HOST}:8443`,
  appConfig: ['certificate_file = "/run/certificate.pem"', 'key_file = "/run/key.pem"'],
  chargerAddress: "10.74.20.1:7420",
  getNamespace: (processName) => NAMESPACES[1 + CHARGER_NAMES.findIndex((name) => processName.startsWith(name))],
};

function runScript(script: string): string {
  return execFileSync("sh", ["-ec", script], { cwd: import.meta.dirname, encoding: "utf8", stdio: "pipe" });
}

/**
 * Returns once duplicate address detection has ended, about 2 s after the link is up. Its end changes the link's
 * addresses, and Chromium then aborts every request in flight with ERR_NETWORK_CHANGED.
 */
function enableLink(name: string): void {
  runScript(`
    ip link set ${name} up
    until ip link show ${name} | grep -q "state UP"; do sleep 0.1; done
    while sleep 0.1; [ -n "$(ip -6 address show dev ${name} tentative)" ]; do :; done`);
}

/** A veth pair stands for each radio. Only the first charger is in range. */
export class Network {
  private constructor(private readonly accessPoint: ChildProcess) {}

  static async create(): Promise<Network> {
    if (!process.env.IS_NETWORK_PRIVATE) throw new Error("this test changes routes: run scripts/test-app-network");
    for (const name of NAMESPACES) runScript(`ip netns add ${name}; ip -n ${name} link set lo up`);
    for (const name of NAMESPACES.slice(2)) runScript(`ip -n ${name} address add 10.74.20.1 dev lo`);
    runScript(`
      openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=office \
        -addext subjectAltName=IP:${OFFICE_HOST} -keyout /run/key.pem -out /run/certificate.pem
      ip link add mobile0 type veth peer name eth0 netns office
      ip address add 10.99.0.2/24 dev mobile0
      ip -n office address add 10.99.0.1/24 dev eth0
      ip -n office address add ${OFFICE_HOST} dev lo
      ip -n office link set eth0 up
      ip link add wlan0 type veth peer name wlan0 netns charger0`);
    copyFileSync(NETWORK_FILE, "/etc/systemd/network/50-cowbridge.network");
    // With a read-only /sys, systemd-networkd does not wait for udev.
    const script = "mount -o remount,bind,ro /sys; SYSTEMD_LOG_TARGET=console exec /lib/systemd/systemd-networkd";
    const accessPoint = spawn("ip", ["netns", "exec", "charger0", "sh", "-ec", script]);
    await waitForOutput(accessPoint, /wlan0: Link UP/);
    return new Network(accessPoint);
  }

  async delete(): Promise<void> {
    if (this.accessPoint.kill()) await once(this.accessPoint, "exit");
    runScript("ip link delete wlan0; ip link delete mobile0; ip rule flush table 100; ip -all netns delete");
  }

  setMobileData(isEnabled: boolean): void {
    if (isEnabled) enableLink("mobile0");
    runScript(isEnabled ? `ip route add ${MOBILE_ROUTE} metric 200` : "ip link set mobile0 down");
  }

  /** As Android does beside a Wi-Fi without internet: even the Wi-Fi's own subnet is routed over mobile data. */
  routeEverythingOverMobileData(): void {
    runScript(`ip route add ${MOBILE_ROUTE} table 100; ip rule add lookup 100`);
  }

  leaveWifi(): void {
    runScript("ip link set wlan0 down; ip -4 address flush dev wlan0");
  }

  /** Configures the phone from nothing but the access point's DHCP lease. */
  joinWifi({ isPreferred }: { isPreferred: boolean }): void {
    enableLink("wlan0");
    const lease = runScript("busybox udhcpc -i wlan0 -f -q -n -t 30 -T 1 -s ./print-lease");
    const { address, router } = JSON.parse(lease);
    runScript(`ip address add ${address} dev wlan0`);
    if (router) runScript(`ip route add default via ${router} dev wlan0 metric ${isPreferred ? 100 : 300}`);
  }
}
