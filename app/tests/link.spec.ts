/** The link to the charger, and what it needs of the browser. `network/` has the tests of routing. */

import { chromium, expect } from "@playwright/test";
import { CHARGER_NAMES, waitForOutput } from "../sandbox/cooperative";
import { launchOptions } from "./browser";
import { Driver, HOME_CHARGER, MEMBER_ID, test } from "./fixtures";
import { startLossyRelay } from "./lossy-relay";

test("without a label, the app finds the charger in range at its configured address", async ({
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  for (const name of CHARGER_NAMES.filter((name) => name !== "Quarry")) await cooperative.stopCharger(name);
  await driver.tapControl("Exchange updates");
  await driver.expectText("Updates exchanged. Thank you!");
  await driver.restartApp();
  await driver.openRoute("/scan");
  await driver.tapControl("Continue without scanning");
  await expect(driver.page.getByRole("heading", { level: 1 })).toHaveText("Quarry");

  await cooperative.stopCharger("Quarry");
  await driver.openRoute("/");
  await driver.tapControl("Exchange updates");
  await driver.expectText(/The charger does not answer.*Turn off mobile data/);
  await driver.checkScreen("connection-help");
});

test("a sale needs no retransmission by the charger", async ({ cooperative, driver }) => {
  // A retransmission is encrypted anew, so this drops it too. Only an exact copy passes.
  const seenDatagrams = new Set<string>();
  const isFirstCopy = (datagram: Buffer) => seenDatagrams.size < seenDatagrams.add(datagram.toString("hex")).size;
  const relay = await startLossyRelay({
    listenAddress: "127.0.0.1:0",
    chargerAddress: cooperative.chargerAddresses.get(HOME_CHARGER)!,
    isLost: (datagram, direction) => direction === "down" && isFirstCopy(datagram),
  });
  try {
    cooperative.chargerAddresses.set(HOME_CHARGER, relay.address);
    await cooperative.stopOffice();
    await cooperative.startOffice();
    await driver.joinWithCredit();
    await driver.startSession(20);
  } finally {
    relay.close();
  }
});

test("the app names a missing local-network permission, and pays once it has that", async ({ cooperative }) => {
  const args = [
    "--enable-features=LocalNetworkAccessChecks,LocalNetworkAccessChecksWebRTC",
    `--ip-address-space-overrides=${new URL(cooperative.appUrl).host}=public`,
  ];
  const browser = await chromium.launch({ ...launchOptions, args });
  try {
    const driver = new Driver(await (await browser.newContext()).newPage(), cooperative);
    await driver.joinWithCredit();
    for (const parameters of [{}, { charger: HOME_CHARGER }]) {
      await driver.restartApp();
      await driver.openRoute("/charge", parameters);
      await driver.expectText("Your browser needs your permission to reach the charger");
    }
    await driver.page.context().grantPermissions(["local-network-access"]);
    await driver.startSession(20);
  } finally {
    await browser.close();
  }
});

for (const feature of ["RTCPeerConnection", "Navigator.prototype.serviceWorker"]) {
  test(`a browser without ${feature} leaves the invitation unused`, async ({
    browser,
    context,
    cooperative,
    driver,
  }) => {
    await context.addInitScript(`delete window.${feature}`);
    const invitationUrl = await cooperative.inviteMember(MEMBER_ID);
    await driver.page.goto(invitationUrl);
    await driver.tapControl("Join");
    await driver.expectText("This browser cannot pay at a charger");
    const otherDriver = new Driver(await browser.newPage(), cooperative);
    await otherDriver.acceptInvitation(invitationUrl);
    await otherDriver.page.close();
  });
}

test("a wallet whose browser has lost WebRTC names the cause", async ({ context, driver }) => {
  await driver.joinWithCredit();
  await context.addInitScript("delete window.RTCPeerConnection");
  await driver.restartApp();
  await driver.expectBalance("200 kWh");
  await driver.openRoute("/charge", { charger: HOME_CHARGER });
  await driver.expectText("This browser cannot pay at a charger");
});

/** Runs in the worker. Each connection is closed when it is about to start its second transaction. */
function closeUsedConnections() {
  const [{ transaction }, { open }] = [IDBDatabase.prototype, IDBFactory.prototype];
  let isConnectionNew = false;
  IDBFactory.prototype.open = function (...values) {
    isConnectionNew = true;
    return open.apply(this, values);
  };
  IDBDatabase.prototype.transaction = function (...values) {
    if (!isConnectionNew) this.close();
    isConnectionNew = false;
    return transaction.apply(this, values);
  };
}

test("the app pays and stores the receipt although the browser closes its database", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.page.workers()[0].evaluate(closeUsedConnections);
  await driver.startSession(30);
  await driver.expectText("Updates exchanged. Thank you!");
  await driver.restartApp();
  await driver.expectBalance("170 kWh");
});

test("an eviction while the app is open sends no payment, and leads to recovery", async ({
  context,
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  await driver.preparePayment(30);
  const session = await context.newCDPSession(driver.page);
  await session.send("Storage.clearDataForOrigin", { origin: cooperative.appUrl, storageTypes: "indexeddb" });
  await driver.tapControl("Pay and start");
  await driver.expectText("Your browser has deleted the app's data");
  expect((await cooperative.readChargerStatus(HOME_CHARGER)).stations.sessions).toEqual([]);
  await driver.tapControl("Try again");
  await driver.expectText("I already have an account");
});

/** Runs in the page. Records the wake lock's events, and between them any run of messages from the charger. */
function recordWakeLocks() {
  const events = (window.events = []);
  navigator.wakeLock.request = async () => {
    events.push("acquired");
    return { release: async () => events.push("released") };
  };
  const { createDataChannel } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.createDataChannel = function (...values) {
    const channel = createDataChannel.apply(this, values);
    channel.addEventListener("message", () => events.at(-1) === "messages" || events.push("messages"));
    return channel;
  };
}

test("the screen stays on for an exchange, which also works if the browser refuses that", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.page.evaluate(recordWakeLocks);
  await driver.carryUpdates(HOME_CHARGER);
  expect((await driver.page.evaluate(() => window.events)).slice(0, 3)).toEqual(["acquired", "messages", "released"]);
  await driver.page.evaluate(() => {
    navigator.wakeLock.request = () => Promise.reject(new DOMException("battery saver", "NotAllowedError"));
  });
  await driver.carryUpdates("Sawmill");
});

test.describe(() => {
  test.use({ acceptDownloads: false });

  test("a refused download does not count as a backup", async ({ driver }) => {
    await driver.joinWithCredit();
    for (const path of ["/", "/account"]) {
      await driver.openRoute(path);
      await expect(driver.downloadFile("Save a backup")).rejects.toThrow("acceptDownloads");
      await driver.restartApp();
      await driver.expectText("Keep a backup");
    }
    await driver.openRoute("/account");
    await driver.expectText("You have no backup yet");
  });
});

test("a backup counts once the driver has found the file", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.openRoute("/account");
  await driver.downloadFile("Save a backup");
  await driver.checkScreen("backup-unconfirmed");
  await driver.tapControl("I have the file");
  await driver.expectText("Last saved");
});

/** Runs in the page. Records the stream ID of each contact, by connection. */
function recordStreamIds() {
  window.streamIds = new Map();
  const { createDataChannel } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.createDataChannel = function (...values) {
    const channel = createDataChannel.apply(this, values);
    const recordId = () => window.streamIds.set(this, [...(window.streamIds.get(this) ?? []), channel.id]);
    channel.addEventListener("message", recordId, { once: true });
    return channel;
  };
}

test("contacts share a connection, but never a stream ID", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.page.evaluate(recordStreamIds);
  await driver.carryUpdates(HOME_CHARGER);
  await driver.page.waitForFunction(() => {
    [...document.querySelectorAll("button")].find((button) => button.innerText.includes("Exchange updates"))?.click();
    return window.streamIds.size > 1;
  });
  const [streamIds] = await driver.page.evaluate(() => [...window.streamIds.values()]);
  expect([streamIds.length, new Set(streamIds).size]).toEqual([100, 100]);
});

test("the label of a newly enrolled charger opens its payment form", async ({ cooperative, driver }) => {
  // All chargers have one address, as on their own Wi-Fi. The socket on 127.0.0.1 reserves its port.
  const address = cooperative.chargerAddresses.get(HOME_CHARGER).replace("127.0.0.1", "127.0.0.2");
  for (const name of [...cooperative.chargerAddresses.keys(), "New Barn", "Charger 4"]) {
    cooperative.chargerAddresses.set(name, address);
  }
  await cooperative.stopOffice();
  await cooperative.startOffice();
  await driver.joinWithCredit();
  await driver.disconnectOffice();
  await cooperative.stopOffice();
  const options = ["--valley=North Valley", "--only-office", "--output-directory=barn", `--listen=${address}`];
  await cooperative.runOffice("enroll-charger", "New Barn", ...options);
  const charger = cooperative["spawnProcess"]("New Barn", "charger", "run", "--config", "barn/charger.toml");
  await waitForOutput(charger, /for phones.*\n/);
  await driver.openRoute("/charge", { charger: "New Barn", connector: 1 });
  await driver.expectText(/Pay and start|connected to another charger/);
  const text = await driver.readScreenText();
  expect(text).toContain("Pay and start");
});

/** Runs in the page. It shortens the timers of polling, and counts the polls. */
function acceleratePolling() {
  const { setInterval, setTimeout, RTCPeerConnection } = window;
  const getRealTimeMs = performance.now.bind(performance);
  let offsetMs = 0;
  performance.now = () => getRealTimeMs() + offsetMs;
  window.isAccelerated = true;
  window.setInterval = (handler, intervalMs) => {
    if (intervalMs === 3_000) setInterval(() => window.isAccelerated && ((offsetMs += 15_000), handler()), 1);
    return setInterval(handler, intervalMs);
  };
  window.pollCount = 0;
  window.setTimeout = (handler, timeoutMs) =>
    setTimeout(handler, window.isAccelerated && [100, 6_000].includes(timeoutMs) ? 0 : timeoutMs);
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.setRemoteDescription = function (description) {
    window.pollCount++;
    return setRemoteDescription.call(this, description);
  };
  // Chromium reaches its limit without these references too. They make that independent of garbage collection.
  const connections = [];
  window.RTCPeerConnection = new Proxy(RTCPeerConnection, {
    construct(target, values) {
      try {
        connections.push(Reflect.construct(target, values));
        return connections.at(-1);
      } catch (error) {
        window.connectionError = String(error);
        throw error;
      }
    },
  });
}

test("the app follows and stops a session after 520 polls out of range", async ({ cooperative, driver }) => {
  let isOutOfRange = false;
  const relay = await startLossyRelay({
    listenAddress: "127.0.0.1:0",
    chargerAddress: cooperative.chargerAddresses.get(HOME_CHARGER)!,
    isLost: () => isOutOfRange,
  });
  try {
    cooperative.chargerAddresses.set(HOME_CHARGER, relay.address);
    await cooperative.stopOffice();
    await cooperative.startOffice();
    await driver.joinWithCredit();
    await driver.startSession(100);
    isOutOfRange = true;
    await driver.page.addInitScript(acceleratePolling);
    await driver.page.reload();
    await driver.page.waitForFunction(() => window.pollCount > 520 || window.connectionError, null, { timeout: 0 });
    await driver.page.evaluate(() => (window.isAccelerated = false));
    expect(await driver.page.evaluate(() => window.connectionError)).toBeUndefined();
    const gauge = driver.page.getByLabel("Charged so far").locator(".figure");
    const lastReading = await gauge.textContent();
    isOutOfRange = false;
    await expect(gauge).not.toHaveText(lastReading!);
    await driver.stopSession();
  } finally {
    relay.close();
  }
});
