import { expect, type Page } from "@playwright/test";
import { readFile, rename, utimes, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Cooperative } from "../sandbox/cooperative";
import { Driver, HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

/** Returns the connector of each payment that the charger has taken. */
async function listPaidConnectors(cooperative: Cooperative) {
  const status = await cooperative.readChargerStatus(HOME_CHARGER);
  return status.stations.sessions.map((session) => session.connector).sort((left, right) => left - right);
}

async function callStorage(page: Page, method: string, parameters: object) {
  const session = await page.context().newCDPSession(page);
  return session.send(`Storage.${method}`, { origin: new URL(page.url()).origin, ...parameters });
}

/**
 * Runs in the page. Every step of a payment is a message to or from the worker or the charger. This lets `stepCount`
 * of them pass, drops all later ones, and then sets `window.isFrozen`.
 */
function installFreezer() {
  // Periodic status requests would count as steps.
  window.setInterval = () => 0;
  const passStep = () => !(window.isFrozen ||= window.stepCount !== undefined && window.stepCount-- <= 0);
  for (const [{ prototype }, method] of [
    [Worker, "postMessage"],
    [RTCDataChannel, "send"],
  ]) {
    const { [method]: send, addEventListener } = prototype;
    prototype[method] = function (...values) {
      // An empty message is a loss probe, not a step.
      if (values[0].byteLength === 0 || passStep()) send.apply(this, values);
    };
    prototype.addEventListener = function (type, listener) {
      addEventListener.call(this, type, (event) => (type !== "message" || passStep()) && listener(event));
    };
  }
}

/** Runs in the page. */
async function fillStorage() {
  const request = indexedDB.open("filler");
  request.onupgradeneeded = () => request.result.createObjectStore("blocks", { autoIncrement: true });
  await new Promise((resolve) => (request.onsuccess = resolve));
  for (let size = 65_536; size >= 16;) {
    const transaction = request.result.transaction("blocks", "readwrite");
    transaction.objectStore("blocks").add(crypto.getRandomValues(new Uint8Array(size)));
    await new Promise((resolve) => (transaction.oncomplete = transaction.onabort = resolve));
    if (transaction.error) size /= 4;
  }
  request.result.close();
}

test.describe(() => {
  test.use({ connectorCount: 32 });

  test("a page that is killed at any step of a payment loses no receipt and pays once", async ({
    context,
    cooperative,
    driver,
  }) => {
    await context.addInitScript(installFreezer);
    await driver.joinWithCredit();
    const outcomes = new Set<string>();
    const expectedConnectors = [];
    for (let connector = 1; !outcomes.has("shown"); connector++) {
      await driver.preparePayment(0.001, connector);
      await driver.page.evaluate((stepCount) => {
        window.stepCount = stepCount;
        document.querySelector("form")!.requestSubmit();
      }, connector);
      await driver.page.waitForFunction(() => window.isFrozen);
      const wasShown = await driver.getReceiptField("Paid for").isVisible();
      if (wasShown) await driver.checkScreen("carrying-updates");
      const session = await context.newCDPSession(driver.page);
      // The command never returns, because the renderer is gone.
      await Promise.race([driver.page.waitForEvent("crash"), session.send("Page.crash").catch(() => undefined)]);

      await driver.restartApp();
      await driver.expectText("Your credit");
      const wasInterrupted = await driver.page.getByText("was interrupted").isVisible();
      if (wasInterrupted) {
        if (!outcomes.has("unpaid")) await driver.checkScreen("home-interrupted");
        await driver.tapControl("Check payment");
        await driver.expectText(/You have paid nothing|Paid for/);
      }
      await driver.openRoute("/receipts");
      await driver.expectText(/No receipts yet|Save all receipts/);
      const hasReceipt = (await driver.page.getByRole("listitem").count()) === connector;
      expect(hasReceipt || !wasShown).toBe(true);
      if (wasInterrupted) outcomes.add(hasReceipt ? "fetched" : "unpaid");
      else outcomes.add(wasShown ? "shown" : hasReceipt ? "stored" : "not begun");
      if (!hasReceipt) {
        await driver.preparePayment(0.001, connector);
        await driver.tapControl("Pay and start");
        await driver.expectText("Paid for");
      }
      expectedConnectors.push(connector);
      await expect.poll(() => listPaidConnectors(cooperative)).toEqual(expectedConnectors);
    }
    expect([...outcomes].sort()).toEqual(["fetched", "not begun", "shown", "stored", "unpaid"]);
  });
});

test("a second tab takes over from the first", async ({ context, cooperative, driver }) => {
  await driver.joinWithCredit();
  const second = new Driver(await context.newPage(), cooperative);
  await second.startSession(30);
  await driver.expectText("Open in another window");
  await driver.checkScreen("open-elsewhere");
  await driver.tapControl("Use it here");
  await driver.expectText(`Charging at ${HOME_CHARGER}`);
  await second.expectText("Open in another window");
});

test("a tab that has missed the takeover cannot overwrite the wallet", async ({ context, cooperative, driver }) => {
  await context.addInitScript(() => (BroadcastChannel.prototype.postMessage = () => undefined));
  await driver.joinWithCredit();
  await driver.preparePayment(40, 2);
  await new Driver(await context.newPage(), cooperative).startSession(30, 1);
  await driver.tapControl("Pay and start");
  await driver.tapControl("Use it here");
  await driver.expectText(`Charging at ${HOME_CHARGER}`);
  await driver.expectBalance("170 kWh");
  expect(await listPaidConnectors(cooperative)).toEqual([1]);
});

test("with full storage the app pays nothing, and pays again once there is room", async ({ cooperative, driver }) => {
  await callStorage(driver.page, "overrideQuotaForOrigin", { origin: cooperative.appUrl, quotaSize: 10_000_000 });
  await driver.joinWithCredit();
  await driver.preparePayment(30);
  await driver.page.evaluate(fillStorage);
  await driver.tapControl("Pay and start");
  await driver.expectText("Your phone's storage is full");
  await driver.checkScreen("storage-full");
  expect(await listPaidConnectors(cooperative)).toEqual([]);
  await driver.page.evaluate(() => new Promise((resolve) => (indexedDB.deleteDatabase("filler").onsuccess = resolve)));
  await driver.tapControl("Pay and start");
  await driver.expectText("Stop charging");
  await driver.restartApp();
  await driver.expectBalance("170 kWh");
});

test("with full storage the app follows and stops a session", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  await driver.startSession(100);
  await driver.expectText("Updates exchanged");
  await driver.page.workers()[0].evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("", "QuotaExceededError");
    };
  });
  await driver.stopSession();
  const { stations } = await cooperative.readChargerStatus(HOME_CHARGER);
  expect(stations.sessions.filter((session) => !session.is_closed)).toEqual([]);
});

test("a payment that fails after a stop on a full phone shows its error", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.startSession(100);
  await driver.expectText("Updates exchanged");
  await driver.page.workers()[0].evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("", "QuotaExceededError");
    };
  });
  await driver.stopSession();
  await driver.openRoute("/");
  await driver.preparePayment(10, 1);
  await driver.tapControl("Pay and start");
  await driver.expectText("storage is full");
  await expect(driver.page.getByLabel("Charge up to")).toHaveValue("10");
});

/** Runs in the worker. Writes fail from the first one to `file` on. With `isOnlyFile`, only those to `file` fail. */
function fillStorageAt({ file, isOnlyFile }: { file: string; isOnlyFile: boolean }) {
  const { put } = IDBObjectStore.prototype;
  let isFull = false;
  IDBObjectStore.prototype.put = function (value, key) {
    isFull = value.file === file || (isFull && !isOnlyFile);
    if (isFull && !self.hasFreeSpace) throw new DOMException("", "QuotaExceededError");
    return put.call(this, value, key);
  };
}

test("a receipt is stored if only the entries that come with it do not fit", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  await driver.page.workers()[0].evaluate(fillStorageAt, { file: "receipted-entries", isOnlyFile: true });
  await driver.startSession(30);
  await driver.restartApp();
  await driver.expectBalance("170 kWh");
  await driver.tapControl("Receipts");
  await expect(driver.page.getByRole("listitem")).toHaveText([/30\skWh/]);
  expect(await listPaidConnectors(cooperative)).toEqual([1]);
});

test("a session whose receipt does not fit can be stopped, and the receipt is shown once it is stored", async ({
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  await driver.preparePayment(100);
  await driver.page.workers()[0].evaluate(fillStorageAt, { file: "receipts", isOnlyFile: false });
  await driver.tapControl("Pay and start");
  await driver.expectText("was interrupted");
  await driver.tapControl("Check payment");
  await expect(driver.page.getByLabel("Charged so far")).toHaveText(/^(0\.[3-9]|[1-9])/);
  await driver.expectText("no room for a receipt");
  await driver.checkScreen("receipt-deferred");
  await expect(driver.getReceiptField("Paid for")).toBeHidden();
  await driver.tapControl("Stop charging");
  await expect(driver.page.getByLabel("Charged so far")).toBeHidden();
  const { stations } = await cooperative.readChargerStatus(HOME_CHARGER);
  expect(stations.sessions.filter((session) => !session.is_closed)).toEqual([]);
  await driver.page.workers()[0].evaluate(() => (self.hasFreeSpace = true));
  // Any other write stores the receipt too, which removes the button.
  await driver.page.getByRole("button", { name: "Get the receipt" }).evaluateAll((buttons) => buttons[0]?.click());
  await driver.expectText("Returned to your credit");
  await driver.restartApp();
  await driver.tapControl("Receipts");
  await expect(driver.page.getByRole("listitem")).toHaveCount(1);
});

test("the app says that it has no offline copy, until it has stored one", async ({ cooperative, driver }) => {
  const path = join(cooperative.directory, "app", "icon-512.png");
  await rename(path, `${path}.missing`);
  await driver.page.goto(await cooperative.inviteMember(MEMBER_ID));
  await driver.tapControl("Join");
  await driver.page.getByRole("checkbox", { name: HOME_CHARGER }).check();
  await driver.tapControl("Continue");
  await driver.expectText("The app does not open without internet yet");
  await driver.checkScreen("home-online-only");
  await rename(`${path}.missing`, path);
  await expect(async () => {
    await driver.page.getByRole("button", { name: "Save the app" }).evaluateAll((buttons) => buttons[0]?.click());
    expect(await driver.readScreenText()).not.toContain("does not open without internet");
  }).toPass();
  await driver.page.waitForFunction(() => navigator.serviceWorker.controller);
  await cooperative.stopOffice();
  await driver.restartApp();
  await driver.expectText("Your credit");
});

test("the app pays and carries updates when only its relay cache does not fit", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.page.workers()[0].evaluate(() => {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (value, key) {
      if (this.name === "cache") throw new DOMException("", "QuotaExceededError");
      return put.call(this, value, key);
    };
  });
  await driver.startSession(30);
  await driver.expectText("Updates exchanged. Thank you!");
  await driver.tapControl("Home");
  await driver.expectText("Your phone is nearly full");
  await driver.checkScreen("home-nearly-full");
  await driver.restartApp();
  await driver.expectBalance("170 kWh");
});

test("after an eviction, an old backup recovers the credit and the receipt", async ({ driver }) => {
  await driver.joinWithCredit();
  const backup = { name: "backup", mimeType: "", buffer: await readFile(await driver.downloadFile("Save a backup")) };
  await driver.startSession(30);
  await callStorage(driver.page, "clearDataForOrigin", { storageTypes: "all" });
  await driver.restartApp();
  await driver.tapControl("I already have an account");
  await driver.page.getByLabel("Choose the backup file").setInputFiles(backup);
  await driver.expectText("CHF");
  await driver.startSession(40, 2);
  await driver.expectBalance("130 kWh");
  await driver.tapControl("Receipts");
  await expect(driver.page.getByRole("listitem")).toHaveText([/40\skWh/, /30\skWh/]);
});

test("without a backup, a new invitation moves the credit to a new phone", async ({ browser, cooperative, driver }) => {
  await driver.joinWithCredit();
  const invitation = await cooperative.inviteMember(MEMBER_ID, "--replace-phone");
  const newPhone = new Driver(await browser.newPage(), cooperative);
  await newPhone.acceptInvitation(invitation);
  await newPhone.expectBalance("200 kWh");
  await newPhone.startSession(30);
  await newPhone.page.close();

  await driver.restartApp();
  await driver.expectText("This phone can no longer pay");
  await driver.checkScreen("home-revoked");
  await driver.page.goto(invitation);
  await driver.tapControl("Join");
  await driver.expectText("This code is wrong, used or expired");
  await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID, "--replace-phone"));
  await driver.startSession(40, 2);
  await driver.expectBalance("130 kWh");
});

test("a damaged wallet is reported, and can be set up again", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  await driver.page.evaluate(async () => {
    const request = indexedDB.open("cowbridge");
    await new Promise((resolve) => (request.onsuccess = resolve));
    const transaction = request.result.transaction("wallet", "readwrite");
    transaction.objectStore("wallet").put({ file: "roster", offset: 0, bytes: new Uint8Array(9) });
    await new Promise((resolve) => (transaction.oncomplete = resolve));
  });
  await driver.restartApp();
  await driver.expectText("The wallet on this phone cannot be read");
  await driver.checkScreen("wallet-damaged");
  driver.page.once("dialog", (dialog) => dialog.accept());
  await driver.tapControl("Set this phone up again");
  await driver.expectText("Invitation code");
  await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID, "--replace-phone"));
  await driver.expectBalance("200 kWh");
});

test("an update waits for the driver, and keeps the credit and the running session", async ({
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  await driver.startSession(30);
  for (const [file, pattern, replacement] of [
    ["index.html", "<html", '<html data-release="next"'],
    ["sw.js", /(url:"index.html",revision:")/, "$1next"],
  ]) {
    const path = join(cooperative.directory, "app", file);
    await writeFile(path, (await readFile(path, "utf8")).replace(pattern, replacement));
  }
  await driver.restartApp();
  await driver.page.evaluate(async () => void (await (await navigator.serviceWorker.ready).update()));
  await driver.expectText("A new version is ready");
  await expect(driver.page.locator("html")).not.toHaveAttribute("data-release");
  await cooperative.stopOffice();
  await driver.tapControl("Update now");
  await expect(driver.page.locator("html")).toHaveAttribute("data-release", "next");
  await driver.expectBalance("170 kWh");
  await driver.page.getByRole("link", { name: `Charging at ${HOME_CHARGER}` }).tap();
  await driver.tapControl("Stop charging");
  await driver.expectText("Returned to your credit");
});

test("phones download an earlier version whose files are older", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  const path = join(cooperative.directory, "app", "sw.js");
  await writeFile(path, `${await readFile(path, "utf8")}// earlier`);
  await utimes(path, 1e9, 1e9);
  await driver.restartApp();
  await driver.page.evaluate(async () => void (await (await navigator.serviceWorker.ready).update()));
  await driver.expectText("A new version is ready");
});
