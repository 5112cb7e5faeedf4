/** The app's open bugs. Each test is marked as failing only after its set-up, so a failed set-up fails the run. */

import { type Browser, expect } from "@playwright/test";
import type { Cooperative } from "../sandbox/cooperative";
import { Driver, HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

/** Gives connector 2 of the home charger a price of CHF 0.60. */
async function assignTariff(cooperative: Cooperative) {
  await cooperative.runOffice("tariff", "set", "fast", "--price-minor-per-kwh=60", "--payout-minor-per-kwh=20");
  await cooperative.runOffice("tariff", "assign", "fast", HOME_CHARGER, "--connector=2");
}

/** Returns the link of an invitation for the member's further phone "Van". */
async function inviteVan(cooperative: Cooperative, ...options: string[]) {
  return (await cooperative.runOffice<{ url: string }>("phones", "invite", MEMBER_ID, "Van", ...options)).url;
}

async function createDriver(browser: Browser, cooperative: Cooperative) {
  return new Driver(await (await browser.newContext()).newPage(), cooperative);
}

/** Returns the further phone "Van", once `driver` has joined with the member's first phone. */
async function joinWithVan(browser: Browser, cooperative: Cooperative, driver: Driver, ...options: string[]) {
  await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
  const van = await createDriver(browser, cooperative);
  await van.acceptInvitation(await inviteVan(cooperative, ...options));
  return van;
}

/** Returns the link of a voucher of 50 kWh, with which `driver` has become a guest. */
async function redeemAsGuest(cooperative: Cooperative, driver: Driver) {
  const { url } = (await cooperative.issueVouchers(HOME_CHARGER, 1)).vouchers[0]!;
  await driver.page.goto(url);
  await driver.tapControl("Continue as a guest");
  await driver.tapControl("Redeem at the charger");
  await driver.expectText("It has added 50 kWh");
  return url;
}

test("after a change of the base price, the form shows the price that the receipt has", async ({
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  await cooperative.runOffice("set-price", "--currency=CHF", "--price-minor-per-kwh=32", "--payout-minor-per-kwh=20");
  await assignTariff(cooperative);
  await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)!]);
  await driver.carryUpdates(HOME_CHARGER);
  await driver.preparePayment(10, 2);
  await driver.expectText(/(9\.9\d*|10)\skWh here takes/);
  const formText = await driver.readScreenText();
  await driver.tapControl("Pay and start");
  await expect(driver.getReceiptField("Price per kWh")).toContainText("CHF");
  const billedPrice = await driver.getReceiptField("Price per kWh").innerText();
  test.fail();
  expect(formText).toContain(billedPrice);
});

test("a phone without credit at its monthly limit is told of the limit", async ({ browser, cooperative, driver }) => {
  const van = await joinWithVan(browser, cooperative, driver, "--monthly-limit=0");
  await van.openRoute("/phones");
  await van.expectText("This phone has a monthly limit");
  await van.expectBalance("0 kWh");
  const text = await van.readScreenText();
  test.fail();
  expect(text).toMatch(/limit/i);
});

test("a redeemed voucher stays redeemed when its link is opened again", async ({ cooperative, driver }) => {
  const url = await redeemAsGuest(cooperative, driver);
  await driver.restartApp();
  await driver.page.goto(url);
  await driver.tapControl("Add voucher");
  await driver.expectText(/Your voucher is ready|already/i);
  const text = await driver.readScreenText();
  test.fail();
  expect(text).not.toContain("Your voucher is ready");
});

test("the German list of phones has no English name", async ({ browser, cooperative, driver }) => {
  const van = await joinWithVan(browser, cooperative, driver);
  await van.openRoute("/account");
  await van.page.getByLabel("Language").selectOption("de");
  await van.openRoute("/phones");
  await van.expectText(/Ihre Handys.*Van/);
  const text = await van.readScreenText();
  test.fail();
  expect(text).not.toContain("First phone");
});

test("a planned stop under a tariff shows the typed energy", async ({ cooperative, driver }) => {
  await assignTariff(cooperative);
  await driver.joinWithCredit();
  await driver.openRoute("/charger", { charger: HOME_CHARGER });
  await driver.expectText(/CHF\s0\.60/);
  await driver.planStop(HOME_CHARGER, 20, 3);
  const text = await driver.readScreenText();
  test.fail();
  expect(text).toMatch(/\b20\skWh/);
});

test("a guest's first payment form has a price", async ({ cooperative, driver }) => {
  await assignTariff(cooperative);
  await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)!]);
  await redeemAsGuest(cooperative, driver);
  await driver.page.getByLabel("Connector number").fill("2");
  test.fail();
  await expect(driver.page.getByRole("main")).toContainText(/CHF\s0\.60/, { timeout: 2_000 });
});

test("a guest who restores a backup is offered no lock-out", async ({ browser, cooperative, driver }) => {
  await redeemAsGuest(cooperative, driver);
  await driver.openRoute("/account");
  const path = await driver.downloadFile("Save a backup");
  const restored = await createDriver(browser, cooperative);
  await restored.openRoute("/recover");
  await restored.page.getByLabel("Choose the backup file").setInputFiles(path);
  await restored.expectText("Passing a charger?");
  await restored.restartApp();
  await restored.expectText("Passing a charger?");
  const text = await restored.readScreenText();
  test.fail();
  expect(text).not.toContain("Lock out other phones");
});

test("a receipt under a tariff has one returned amount, or says which is credit", async ({ cooperative, driver }) => {
  await assignTariff(cooperative);
  await driver.joinWithCredit();
  await driver.startSession(50, 2);
  await driver.stopSession();
  const summary = await driver.page.locator(".hero").innerText();
  const creditKwh = parseFloat(await driver.getReceiptField("Returned to your credit").innerText());
  const summaryKwh = Number(/([\d.]+)\skWh returned/.exec(summary)?.[1] ?? creditKwh);
  test.fail();
  expect(summaryKwh).toBeCloseTo(creditKwh, 0);
});

test("closing the app while it sends the reserve leaves no trip", async ({ cooperative, driver }) => {
  await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
  await driver.chooseReserve("40000");
  await cooperative.addPayment(MEMBER_ID, "80.00");
  await driver.restartApp();
  await driver.expectBalance("200 kWh");
  await expect(driver.page.getByLabel("Balance")).toContainText("40 kWh at the office");
  await driver.preparePayment(25, 1, "Quarry");
  // Unlike a held route, this request also ignores the app's timeout, which would remove the stop.
  await driver.page.evaluate(() => {
    const baseFetch = fetch;
    window.fetch = (url, options) => {
      const isSending = document.body.innerText.includes("Sending");
      if (!isSending || !String(url).endsWith("/reserve")) return baseFetch(url, options);
      document.body.dataset.isReserveRequested = "true";
      return new Promise(() => {});
    };
  });
  await driver.page.getByRole("button", { name: /Send 25\skWh here/ }).tap();
  await expect(driver.page.locator("body")).toHaveAttribute("data-is-reserve-requested");
  await driver.restartApp();
  await driver.openRoute("/trips");
  await driver.expectText("Plan a stop");
  const text = await driver.readScreenText();
  test.fail();
  expect(text).not.toContain("Cancel this stop");
});

test("a payment from before a further phone is not called shared", async ({ browser, cooperative, driver }) => {
  await driver.joinWithCredit();
  const van = await createDriver(browser, cooperative);
  await van.acceptInvitation(await inviteVan(cooperative));
  await van.openRoute("/top-up");
  await van.expectText("Your phones share each payment");
  const text = await van.readScreenText();
  test.fail();
  expect(text).not.toContain("shared by your phones");
});

test("the block of one phone is not reported as a block of the account", async ({ browser, cooperative, driver }) => {
  const van = await joinWithVan(browser, cooperative, driver);
  await cooperative.runOffice("block", `${MEMBER_ID}/Van`);
  await van.restartApp();
  await van.expectText(/has blocked (your|this)/);
  const text = await van.readScreenText();
  test.fail();
  expect(text).not.toContain("blocked your account");
});
