/** Run it with `scripts/test-app-network`. */

import { test as base } from "@playwright/test";
import { readFile } from "node:fs/promises";
import { Cooperative } from "../../sandbox/cooperative";
import { HOME_CHARGER, MEMBER_ID } from "../fixtures";
import { Network, topology } from "./network";
import { BROWSERS, Phone } from "./phone";

const CAMERA_RETRY = "Try again with the camera on";

for (const [browserName, launchOptions] of Object.entries(BROWSERS)) {
  /** The phone has joined the cooperative over mobile data. */
  const test = base.extend<{ network: Network; cooperative: Cooperative; phone: Phone }>({
    // eslint-disable-next-line no-empty-pattern -- Playwright reads a fixture's dependencies from this pattern.
    async network({}, use) {
      const network = await Network.create();
      await use(network);
      await network.delete();
    },
    async cooperative({ network }, use) {
      network.setMobileData(true);
      const cooperative = await Cooperative.create(topology);
      try {
        await cooperative.start();
        await use(cooperative);
      } finally {
        await cooperative.stop();
      }
    },
    async phone({ cooperative }, use) {
      await cooperative.addMember(MEMBER_ID, "Example Member");
      await cooperative.addPayment(MEMBER_ID, "80.00");
      const phone = await Phone.launch(launchOptions);
      try {
        await phone.joinCooperative(await cooperative.inviteMember(MEMBER_ID));
        await use(phone);
      } finally {
        await phone.page.browser().close();
      }
    },
  });

  const payAndStop = async (phone: Phone, stopControls = ["Stop charging"]): Promise<void> => {
    await phone.tapControl("Pay and start");
    await phone.expectText("Updates exchanged. Thank you!");
    await phone.restartApp(await phone.page.evaluate(() => location.href));
    for (const name of stopControls) await phone.tapControl(name);
    await phone.expectText("Returned to your credit");
  };

  test(`${browserName} pays and stops with no network but the charger's`, async ({ network, phone }) => {
    network.setMobileData(false);
    network.joinWifi({ isPreferred: true });
    await phone.openLabelLink();
    await payAndStop(phone);
  });

  test(`${browserName} pays and stops beside mobile data, if the phone prefers Wi-Fi`, async ({ network, phone }) => {
    network.joinWifi({ isPreferred: true });
    await phone.restartApp();
    await phone.tapControl("Charge");
    await phone.tapControl("Continue without scanning");
    await phone.expectText("Pay and start");
    await phone.openLabelLink();
    await payAndStop(phone);
  });

  test(`${browserName} pays and stops if mobile data keeps the default route`, async ({ network, phone }) => {
    network.joinWifi({ isPreferred: false });
    await phone.openLabelLink();
    const extraControls = browserName === "Firefox" ? [CAMERA_RETRY] : [];
    for (const name of extraControls) await phone.tapControl(name);
    await payAndStop(phone, ["Stop charging", ...extraControls]);
  });

  test(`${browserName} needs no default route after scanning the label`, async ({ network, cooperative, phone }) => {
    const options = ["--config", `${HOME_CHARGER}/charger.toml`, "--app-url", topology.appUrl];
    await cooperative.runCommand("charger", "labels", ...options);
    const labels = await readFile(`${cooperative.directory}/labels.html`, "utf8");
    network.joinWifi({ isPreferred: false });
    await phone.showToCamera(/class="pay">(<svg.*?<\/svg>)/s.exec(labels)![1]);
    for (const name of ["Charge", "Scan the label", "Pay and start", "Stop charging"]) await phone.tapControl(name);
    await phone.expectText("Returned to your credit");
  });

  test(`${browserName} follows a session again after leaving its Wi-Fi`, async ({ network, phone }) => {
    network.joinWifi({ isPreferred: true });
    await phone.openLabelLink();
    await phone.tapControl("Pay and start");
    await phone.expectText("Updates exchanged. Thank you!");
    network.leaveWifi();
    await phone.restartApp(await phone.page.evaluate(() => location.href));
    // The first probe has had no answer, so the one that succeeds restarts ICE.
    await phone.page.evaluate(
      () =>
        new Promise((resolve) => {
          const { getStats } = RTCPeerConnection.prototype;
          let timer;
          RTCPeerConnection.prototype.getStats = function () {
            clearTimeout(timer);
            timer = setTimeout(resolve, 2_000);
            return getStats.call(this);
          };
        }),
    );
    await phone.expectText("Last seen");
    network.joinWifi({ isPreferred: true });
    await phone.expectText(`Charging at ${HOME_CHARGER}`);
  });

  test(`${browserName} gives advice that works if mobile data takes every packet`, async ({ network, phone }) => {
    network.joinWifi({ isPreferred: false });
    network.routeEverythingOverMobileData();
    await phone.openLabelLink();
    await phone.expectText("Turn off mobile data");
    network.setMobileData(false);
    await phone.page.locator("button.primary").click();
    await payAndStop(phone);
  });
}
