import { expect } from "@playwright/test";
import { parseAmountWh, parseConnector } from "../src/typed-numbers";
import { shiftPageClock } from "./clock";
import { HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

test("numbers are read as people type them", () => {
  for (const text of ["12,5", "12.5", " 12,50 kWh", "012.5kwh", "12,500", "１２．５", "١٢٫٥"]) {
    expect(parseAmountWh(text), text).toBe(12_500);
  }
  expect([",5", "12,", "0.001", "400"].map(parseAmountWh)).toEqual([500, 12_000, 1, 400_000]);
  for (const text of [
    "",
    ",",
    "0",
    "-5",
    "1e2",
    "0x10",
    "12 5",
    "1'2",
    "1,2,5",
    "1.200,5",
    "CHF 12",
    "12 Wh",
    "400,1",
  ]) {
    expect(parseAmountWh(text), text).toBeUndefined();
  }
  expect([" 02", "٢", "1,2", "1e1", ""].map(parseConnector)).toEqual([2, 2, undefined, undefined, undefined]);
});

test("an amount with a decimal comma is paid as typed", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.preparePayment(1);
  await driver.page.getByLabel("Charge up to").pressSequentially("2,5");
  await driver.tapControl("Pay and start");
  await expect(driver.getReceiptField("Paid for")).toHaveText("12.5 kWh");
  await driver.openRoute("/plan", { charger: "Quarry" });
  await driver.page.getByLabel("How much will you need?").fill("12 5");
  await driver.expectText("“12 5” is not an amount");
  await expect(driver.page.getByRole("button", { name: "Plan this stop" })).toBeDisabled();
  await driver.checkScreen("amount-invalid");
});

test("each session is polled, although the newest is out of range", async ({ cooperative, driver }) => {
  await driver.joinWithCredit([HOME_CHARGER, "Sawmill"]);
  await driver.startSession(30);
  await driver.preparePayment(30, 1, "Sawmill");
  await driver.tapControl("Pay and start");
  await driver.expectText("Stop charging");
  await cooperative.stopCharger("Sawmill");
  await driver.openRoute("/");
  const row = driver.page.getByRole("link", { name: `at ${HOME_CHARGER}` });
  const readDeliveredKwh = async () => Number(/([\d.]+)\skWh of/.exec(await row.innerText())?.[1] ?? 0);
  await expect.poll(readDeliveredKwh).toBeGreaterThan(await readDeliveredKwh());
});

test.describe(() => {
  test.use({ hasFakeClock: true });

  test("out of range, a session shows its last reading with the time", async ({ cooperative, driver }) => {
    await driver.joinWithCredit();
    await driver.startSession(30);
    await expect(driver.page.getByLabel("Charged so far")).toHaveText(/^(0\.[1-9]|[1-9])/);
    const receiptUrl = driver.page.url();
    await cooperative.stopCharger(HOME_CHARGER);
    await driver.advanceDays(0.25);
    for (const url of [cooperative.appUrl, `${cooperative.appUrl}/#/receipts`, receiptUrl]) {
      await driver.page.goto(url);
      await driver.expectText(/Last seen charging .*\d\d:\d\d/);
      await expect(driver.page.getByRole("main")).not.toContainText(/Charging (at|goes on)/);
    }
    await driver.checkScreen("session-out-of-range");
  });

  test("a driver who stops and leaves is not told that charging goes on", async ({ cooperative, driver }) => {
    await driver.joinWithCredit();
    await driver.startSession(30);
    await expect(driver.page.getByLabel("Charged so far")).toHaveText(/^(0\.[1-9]|[1-9])/);
    const receiptUrl = driver.page.url();
    // Without its station, the charger accepts the stop and cannot close the session.
    await cooperative.stopCharger(`${HOME_CHARGER} stations`);
    await driver.tapControl("Stop charging");
    await driver.expectText("The charger is ending this session");
    await cooperative.stopCharger(HOME_CHARGER);
    await driver.advanceDays(0.25);
    await driver.expectText("Last seen stopping");
    await driver.page.goto(receiptUrl);
    await driver.expectText("The charger is ending this session");
    await driver.checkScreen("session-stopped");
  });

  test("a receipt has the booked date, although the phone's clock was wrong", async ({ cooperative, driver }) => {
    await driver.joinWithCredit();
    await driver.page.addInitScript(shiftPageClock, 400 * 86_400_000);
    await driver.page.reload();
    await driver.startSession(30);
    await driver.stopSession();
    const receiptUrl = driver.page.url();
    await driver.page.goto("about:blank");
    await cooperative.sendCourier();
    await cooperative.runOffice("run-duties");
    const { sessions } = await cooperative.runOffice("statement", MEMBER_ID);
    await driver.restartApp();
    await driver.page.goto(receiptUrl);
    await expect(driver.getReceiptField("Status")).toHaveText("Confirmed");
    await expect(driver.getReceiptField("Date")).toContainText(
      String(new Date(sessions[0].start_time * 1000).getUTCFullYear()),
    );
  });
});

test("the last reading of a silent station is not shown as current", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  await driver.startSession(100);
  await expect(driver.page.getByLabel("Charged so far")).toHaveText(/^\d+\skW[^h]/);
  await cooperative.stopCharger(`${HOME_CHARGER} stations`);
  await driver.expectText("Your car may have taken more than is shown here");
  await driver.openRoute("/");
  await driver.expectText(`Session at ${HOME_CHARGER} No current meter reading`);
});

test.describe("with a station that samples rarely", () => {
  test.use({ sampleIntervalS: 120 });

  test("the wait for the first sample raises no alarm", async ({ driver }) => {
    await driver.joinWithCredit();
    await driver.startSession(100);
    await expect(driver.page.getByRole("heading", { level: 1 })).toHaveText(`Charging at ${HOME_CHARGER}`);
    expect(await driver.readScreenText()).not.toContain("No current meter reading");
  });
});
