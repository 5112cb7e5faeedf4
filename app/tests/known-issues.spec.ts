/** Open bugs of the app. Each test expects only its last assertion to fail. Remove `test.fail()` with the bug. */

import { type Browser, expect } from "@playwright/test";
import { readFile } from "node:fs/promises";
import { Cooperative, waitForOutput } from "../sandbox/cooperative";
import { shiftPageClock } from "./clock";
import { Driver, HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

const DAY_MS = 86_400_000;

const readScreenText = (driver: Driver) => driver.page.getByRole("main").innerText();
const disconnectOffice = (driver: Driver) => driver.page.context().route("**/api/**", (route) => route.abort());

async function createPhone(browser: Browser, cooperative: Cooperative) {
  return new Driver(await (await browser.newContext()).newPage(), cooperative);
}

async function saveBackup(driver: Driver) {
  await driver.openRoute("/account");
  await driver.expectText("Carrying updates");
  return { name: "backup", mimeType: "", buffer: await readFile(await driver.downloadFile("Save a backup")) };
}

async function selectBackup(driver: Driver, backup: Awaited<ReturnType<typeof saveBackup>>) {
  await driver.openRoute("/recover");
  await driver.page.getByLabel("Choose the backup file").setInputFiles(backup);
}

async function planQuarryStop(driver: Driver, dayCount: number) {
  await driver.openRoute("/plan", { charger: "Quarry" });
  await driver.page.getByLabel("How much will you need?").fill("40");
  const timeMs = (await driver.page.evaluate(() => Date.now())) + dayCount * DAY_MS;
  await driver.page.getByLabel("When?").fill(new Date(timeMs).toISOString().slice(0, 10));
  await driver.tapControl("Plan this stop");
  await driver.expectText("Cancel this stop");
}

/** Stops the session on screen after at least 0.2 kWh. */
async function stopSession(driver: Driver) {
  await expect(driver.page.getByLabel("Charged so far")).toHaveText(/^(0\.[3-9]|[1-9])/);
  await driver.tapControl("Stop charging");
  await driver.expectText("Returned to your credit");
}

test.use({ timezoneId: "UTC" });

test("the label of a newly enrolled charger opens its payment form", async ({ cooperative, driver }) => {
  // All chargers have one address, as on their own Wi-Fi. The socket on 127.0.0.1 reserves its port.
  const address = cooperative.chargerAddresses.get(HOME_CHARGER).replace("127.0.0.1", "127.0.0.2");
  for (const name of [...cooperative.chargerAddresses.keys(), "New Barn", "Charger 4"]) {
    cooperative.chargerAddresses.set(name, address);
  }
  await cooperative.stopOffice();
  await cooperative.startOffice();
  await driver.joinWithCredit();
  await disconnectOffice(driver);
  await cooperative.stopOffice();
  const options = ["--valley=North Valley", "--only-office", "--output-directory=barn", `--listen=${address}`];
  await cooperative.runOffice("enroll-charger", "New Barn", ...options);
  const charger = cooperative["spawnProcess"]("New Barn", "charger", "run", "--config", "barn/charger.toml");
  await waitForOutput(charger, /for phones.*\n/);
  await driver.openRoute("/charge", { charger: "New Barn", connector: 1 });
  await driver.expectText(/Pay and start|connected to another charger/);
  const text = await readScreenText(driver);
  test.fail();
  expect(text).toContain("Pay and start");
});

test("a confirmed receipt of overlapping sessions has the booked cost", async ({ cooperative, driver }) => {
  for (const [priceMinor, amount] of [
    [80, "8.00"],
    [120, "120.00"],
  ] as const) {
    const rates = [`--price-minor-per-kwh=${priceMinor}`, "--payout-minor-per-kwh=30"];
    await cooperative.runOffice("set-price", "--currency=CHF", ...rates);
    await cooperative.addPayment(MEMBER_ID, amount);
  }
  await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
  await driver.expectBalance("110 kWh");
  await disconnectOffice(driver);
  await driver.startSession(50, 1);
  const firstUrl = driver.page.url();
  await driver.startSession(50, 2);
  const secondUrl = driver.page.url();
  await stopSession(driver);
  await cooperative.sendCourier();
  await driver.page.goto(firstUrl);
  await stopSession(driver);
  await cooperative.sendCourier();
  await driver.carryUpdates(HOME_CHARGER);
  await cooperative.runOffice("run-duties");
  const { sessions } = await cooperative.runOffice("statement", MEMBER_ID);
  expect(sessions).toHaveLength(2);
  const { cost_minor: costMinor } = sessions.sort((left, right) => left.sequence - right.sequence)[1];
  await driver.page.goto(secondUrl);
  await expect(driver.getReceiptField("Status")).toHaveText("Confirmed");
  const cost = await driver.getReceiptField("Cost").innerText();
  test.fail();
  expect(cost).toMatch(new RegExp(`about|${(costMinor / 100).toFixed(2)}$`, "i"));
});

test("no more credit moves to a new usual charger than was announced", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.startSession(100);
  await stopSession(driver);
  await driver.openRoute("/usual-chargers");
  for (const name of [HOME_CHARGER, "Quarry"]) await driver.page.getByRole("checkbox", { name }).tap();
  await driver.tapControl("Continue");
  await driver.expectText("will move to Quarry");
  const announcedKwh = Number(/([\d.]+)\skWh will move/.exec(await readScreenText(driver))[1]);
  await driver.carryUpdates(HOME_CHARGER);
  await driver.openRoute("/");
  await driver.expectText(/kWh on its way/);
  const movedKwh = Number(/([\d.]+)\skWh on its way/.exec(await readScreenText(driver))[1]);
  test.fail();
  expect(movedKwh).toBeLessThanOrEqual(announcedKwh + 1);
});

test("a restored backup of a blocked account shows the office's address", async ({ browser, cooperative, driver }) => {
  await driver.joinWithCredit();
  const backup = await saveBackup(driver);
  await cooperative.runOffice("block", MEMBER_ID);
  await driver.restartApp();
  await driver.expectText(/This phone can no longer pay.*office@example\.org/);
  const newPhone = await createPhone(browser, cooperative);
  await selectBackup(newPhone, backup);
  await newPhone.expectText("This phone can no longer pay");
  const text = await readScreenText(newPhone);
  test.fail();
  expect(text).toContain("office@example.org");
});

test("a phone that the charger knows as blocked is promised no credit", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  await disconnectOffice(driver);
  await driver.restartApp();
  await cooperative.runOffice("block", MEMBER_ID);
  await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)]);
  await driver.openRoute("/charge", { charger: HOME_CHARGER, connector: 1 });
  await driver.expectText(/ready here|blocked|does not (accept|recognize)/);
  const text = await readScreenText(driver);
  test.fail();
  expect(text).not.toMatch(/Connected · [1-9]/);
});

test("a valid code works after another cooperative's backup", async ({ browser, cooperative, driver }) => {
  const otherCooperative = await Cooperative.create();
  let backup;
  try {
    await otherCooperative.start();
    await otherCooperative.addMember(MEMBER_ID, "Other Member");
    const otherPhone = await createPhone(browser, otherCooperative);
    await otherPhone.joinWithCredit();
    backup = await saveBackup(otherPhone);
    await otherPhone.page.close();
  } finally {
    await otherCooperative.stop();
  }
  await selectBackup(driver, backup);
  await expect(driver.page.getByLabel("Balance").or(driver.page.getByRole("alert")).first()).toBeVisible();
  await driver.page.goto(await cooperative.inviteMember(MEMBER_ID));
  await driver.tapControl("Join");
  await driver.expectText(/Where do you charge|The office cannot do this/);
  const text = await readScreenText(driver);
  test.fail();
  expect(text).toContain("Where do you charge");
});

test("an enrolled phone can choose a backup", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.openRoute("/join");
  await driver.tapControl("I already have an account");
  const fileInput = driver.page.getByLabel("Choose the backup file");
  await expect(fileInput.or(driver.page.getByLabel("Balance"))).toBeAttached();
  const inputCount = await fileInput.count();
  test.fail();
  expect(inputCount).toBe(1);
});

/** Runs in the page. It shortens the timers of polling, and counts the polls. */
function acceleratePolling() {
  const { setInterval, setTimeout, RTCPeerConnection } = window;
  const getRealTimeMs = performance.now.bind(performance);
  let offsetMs = 0;
  performance.now = () => getRealTimeMs() + offsetMs;
  window.setInterval = (handler, intervalMs) =>
    intervalMs === 3_000 ? setInterval(() => ((offsetMs += 15_000), handler()), 1) : setInterval(handler, intervalMs);
  window.pollCount = 0;
  window.setTimeout = (handler, timeoutMs) =>
    timeoutMs === 6_000 ? (window.pollCount++, setTimeout(handler, 0)) : setTimeout(handler, timeoutMs);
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

test("the app can still connect after 500 polls out of range", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  await driver.startSession(100);
  await cooperative.stopCharger(HOME_CHARGER);
  await driver.page.addInitScript(acceleratePolling);
  await driver.page.reload();
  await driver.page.waitForFunction(() => window.pollCount > 510 || window.connectionError, null, { timeout: 0 });
  const connectionError = await driver.page.evaluate(() => window.connectionError);
  test.fail();
  expect(connectionError).toBeUndefined();
});

test.describe("over several days", () => {
  test.use({ hasFakeClock: true });

  // Each test starts at noon.
  test.beforeEach(async ({ cooperative, driver }) => {
    await cooperative.advanceClock(1.5 * 86_400 - (Math.floor(Date.now() / 1000) % 86_400));
    await driver.advanceDays(0);
  });

  test("a top-up for a trip goes to the trip's charger after 26 hours", async ({ cooperative, driver }) => {
    await cooperative.addPayment(MEMBER_ID, "8.00");
    await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
    await driver.expectBalance("20 kWh");
    await planQuarryStop(driver, 4);
    await driver.expectText("New credit is ready there as soon as the app has collected it");
    await driver.page.goto("about:blank");
    await cooperative.addPayment(MEMBER_ID, "40.00");
    await cooperative.advanceClock(26 * 3_600);
    await cooperative.runOffice("run-duties");
    await driver.advanceDays(0);
    await driver.expectBalance("120 kWh");
    await driver.openRoute("/trips");
    await driver.expectText("Cancel this stop");
    const text = await readScreenText(driver);
    test.fail();
    expect(text).toContain("Your credit is ready there");
  });

  test("a transfer that a new key has voided is not shown as on its way", async ({ cooperative, driver }) => {
    await driver.joinWithCredit();
    await planQuarryStop(driver, 8);
    await driver.carryUpdates("Mountain Inn");
    await driver.openRoute("/account");
    await driver.tapControl("Lock out other phones");
    await driver.tapControl("Lock them out");
    await driver.expectText("are being locked out");
    await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)]);
    await cooperative.sendCourier();
    await driver.carryUpdates("Mountain Inn");
    await cooperative.sendCourier();
    await driver.carryUpdates("Quarry");
    await driver.openRoute("/trips");
    await driver.expectText("Cancel this stop");
    const text = await readScreenText(driver);
    test.fail();
    expect(text).not.toMatch(/40\skWh on its way/);
  });

  test("a restored unpaid payment does not date a later receipt", async ({ browser, cooperative, driver }) => {
    await driver.joinWithCredit();
    await driver.preparePayment(30, 1);
    // The link closes in place of the third message, which holds the payment.
    await driver.page.evaluate(() => {
      const { send } = RTCDataChannel.prototype;
      let messageCount = 0;
      RTCDataChannel.prototype.send = function (data) {
        if (data.byteLength > 0 && ++messageCount === 3) this.close();
        else if (this.readyState === "open") send.call(this, data);
      };
    });
    await driver.tapControl("Pay and start");
    await driver.expectText("was interrupted");
    const backup = await saveBackup(driver);
    await driver.advanceDays(20);
    await driver.tapControl("Check payment");
    await driver.expectText("You have paid nothing");
    await driver.startSession(20, 2);
    const receiptUrl = driver.page.url();
    await stopSession(driver);
    const expectedDay = (await driver.getReceiptField("Date").innerText()).replace(/\d+:\d+/, "");
    const newPhone = await createPhone(browser, cooperative);
    await newPhone.advanceDays(0);
    await selectBackup(newPhone, backup);
    await expect(newPhone.page.getByLabel("Balance")).toBeVisible();
    await newPhone.carryUpdates(HOME_CHARGER);
    await newPhone.page.goto(receiptUrl);
    const date = await newPhone.getReceiptField("Date").innerText();
    test.fail();
    expect(date).toContain(expectedDay);
  });

  test("a receipt has the booked date, although the phone's clock was wrong", async ({ cooperative, driver }) => {
    await driver.joinWithCredit();
    await driver.page.addInitScript(shiftPageClock, 400 * DAY_MS);
    await driver.page.reload();
    await driver.startSession(30);
    await stopSession(driver);
    const receiptUrl = driver.page.url();
    await driver.page.goto("about:blank");
    await cooperative.sendCourier();
    await cooperative.runOffice("run-duties");
    const { sessions } = await cooperative.runOffice("statement", MEMBER_ID);
    await driver.restartApp();
    await driver.page.goto(receiptUrl);
    await expect(driver.getReceiptField("Status")).toHaveText("Confirmed");
    const date = await driver.getReceiptField("Date").innerText();
    test.fail();
    expect(date).toContain(String(new Date(sessions[0].start_time * 1000).getUTCFullYear()));
  });
});
