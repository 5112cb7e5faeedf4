/** What the app promises about credit is what happens. A transfer arrives only when a test sends the courier. */

import { expect } from "@playwright/test";
import { type Driver, HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

async function expectCards(driver: Driver, ...patterns: RegExp[]) {
  await driver.openRoute("/trips");
  await expect(driver.page.locator("section.card")).toHaveText(patterns);
}

async function expectPurchase(driver: Driver, charger: string, kwh: number) {
  await driver.preparePayment(kwh, 1, charger);
  await driver.tapControl("Pay and start");
  await expect(driver.getReceiptField("Paid for")).toHaveText(`${kwh} kWh`);
}

test.use({ hasFakeClock: true, timezoneId: "UTC" });

// Each test starts at noon.
test.beforeEach(async ({ cooperative, driver }) => {
  await cooperative.advanceClock(1.5 * 86_400 - (Math.floor(Date.now() / 1000) % 86_400));
  await driver.advanceDays(0);
  await driver.joinWithCredit([HOME_CHARGER, "Sawmill"]);
  // These tests are about transfers, and a recall into the reserve would move the same credit.
  await driver.chooseReserve("0");
  await driver.openRoute("/");
});

test("stops share the credit, are sent from any charger, and outlast an earlier purchase", async ({
  cooperative,
  driver,
}) => {
  await driver.planStop("Quarry", 90, 12);
  await driver.planStop("Quarry", 30, 13);
  await driver.planStop("Mountain Inn", 150, 13);
  await expectCards(driver, /any charger today.*90\skWh to send/, /30\skWh to send/, /You need 70\skWh more/);
  await driver.checkScreen("trips-shared");
  await driver.carryUpdates("Mountain Inn");
  await expectCards(driver, /90\skWh on its way/, /30\skWh on its way/, /You need 70\skWh more/);
  await driver.page.getByRole("button", { name: "Cancel this stop" }).last().tap();
  await expectCards(driver, /90\skWh/, /30\skWh/);
  // An online app would learn of the arrival from the office.
  await driver.disconnectOffice();
  await driver.advanceDays(2);
  await cooperative.sendCourier();
  await driver.advanceDays(4);
  await expectCards(driver, /No charger has confirmed its arrival/, /No charger has confirmed its arrival/);
  await expectPurchase(driver, "Quarry", 10);
  await expectCards(driver, /Your credit is ready there/, /20\skWh ready there/);
  await driver.page.getByRole("button", { name: "Cancel this stop" }).first().tap();
  await expectCards(driver, /30\skWh.*Your credit is ready there/);
});

test("after a delay, a card says what still moves and from where", async ({ cooperative, driver }) => {
  await driver.planStop("Quarry", 40, 7);
  await driver.planStop("Mountain Inn", 30, 5);
  await driver.advanceDays(2);
  const latePattern = /The missing 30\skWh.*stays where it is/;
  await expectCards(driver, latePattern, /at Old Bridge today.*40\skWh to send/);
  await driver.checkScreen("trips-late");
  await driver.carryUpdates(HOME_CHARGER);
  await expectCards(driver, latePattern, /Expected there.*40\skWh on its way/);
  await driver.advanceDays(4);
  await expect(driver.page.getByLabel("Balance")).toContainText("40 kWh on its way");
  await cooperative.sendCourier();
  await driver.advanceDays(1);
  await expectPurchase(driver, "Quarry", 40);
  await driver.openRoute("/trips");
  await driver.expectText("Going somewhere new?");
});

test("overdue credit is not shown as ready, and its refusal advises no top-up", async ({ driver }) => {
  await driver.planStop("Quarry", 40, 12);
  await driver.carryUpdates(HOME_CHARGER);
  await driver.advanceDays(6);
  await driver.openRoute("/");
  await expect(driver.page.getByLabel("Balance")).toContainText("40 kWh on its way");
  await driver.expectText(/On its way.*Quarry.*arrival not confirmed/);
  await driver.preparePayment(40, 1, "Quarry");
  await driver.expectText(/Connected · 0\skWh ready here/);
  await driver.tapControl("Pay and start");
  await driver.expectText("Your credit has not arrived here yet");
  await expect(driver.page.getByRole("link", { name: "Add credit" })).toHaveCount(0);
});

test("credit that this phone brings to its destination is sold at the second try", async ({ cooperative, driver }) => {
  await driver.planStop("Quarry", 40, 12);
  await driver.carryUpdates(HOME_CHARGER);
  const route = [...cooperative.chargerAddresses].filter(([name]) => name !== "Quarry");
  await cooperative.sendCourier(route.map(([, address]) => address));
  await driver.carryUpdates("Sawmill");
  await driver.preparePayment(40, 1, "Quarry");
  await driver.expectText(/Connected · 0\skWh ready here/);
  await driver.expectText(/40\skWh is on its way here/);
  await driver.tapControl("Pay and start");
  await driver.expectText("Your credit has not arrived here yet");
  await expect(driver.page.getByRole("link", { name: "Add credit" })).toHaveCount(0);
  await driver.expectText("Updates exchanged. Thank you!");
  await driver.tapControl("Try again");
  await driver.tapControl("Pay and start");
  await expect(driver.getReceiptField("Paid for")).toHaveText("40 kWh");
});

test("credit and top-ups follow a change of the usual chargers", async ({ cooperative, driver }) => {
  await driver.openRoute("/usual-chargers");
  for (const name of [HOME_CHARGER, "Sawmill", "Quarry"]) await driver.page.getByRole("checkbox", { name }).tap();
  await driver.tapControl("Continue");
  await driver.expectText(/200\skWh will move to Quarry.*expected by/);
  await driver.tapControl("Dismiss");
  await driver.checkScreen("home-relocation");
  await driver.carryUpdates("Quarry");
  await driver.advanceDays(2);
  await cooperative.addPayment(MEMBER_ID, "40.00");
  await driver.restartApp();
  await driver.expectBalance("300 kWh");
  await driver.expectText(/On its way.*Quarry.*expected by/);
  await expect(driver.page.getByRole("main")).not.toContainText(/Old Bridge|Sawmill|will move/);
  await cooperative.sendCourier();
  await expectPurchase(driver, "Quarry", 200);
});

test("a transfer that a new key has voided is sent again", async ({ cooperative, driver }) => {
  await driver.planStop("Quarry", 40, 8);
  await driver.carryUpdates("Mountain Inn");
  await driver.openRoute("/account");
  await driver.tapControl("Lock out other phones");
  await driver.confirmLockOut();
  await driver.expectText("are being locked out");
  await driver.openRoute("/trips");
  await driver.expectText("Locking out other phones may have cancelled it");
  await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)]);
  await cooperative.sendCourier();
  await driver.carryUpdates("Mountain Inn");
  await cooperative.sendCourier();
  await driver.carryUpdates("Quarry");
  await driver.openRoute("/trips");
  await driver.expectText("Cancel this stop");
  const text = await driver.readScreenText();
  expect(text).not.toMatch(/40\skWh on its way/);
  await expectPurchase(driver, "Quarry", 40);
});

async function chooseUsualChargers(driver: Driver, ...toggledNames: string[]) {
  await driver.openRoute("/usual-chargers");
  for (const name of toggledNames) await driver.page.getByRole("checkbox", { name }).tap();
  await driver.tapControl("Continue");
  await driver.expectText("Passing a charger?");
}

test("the payment form moves no credit, and the receipt says what has left after the payment", async ({ driver }) => {
  await chooseUsualChargers(driver, HOME_CHARGER, "Sawmill", "Quarry");
  await driver.preparePayment(20);
  await driver.expectText("You pay first");
  await driver.checkScreen("pay-before-relocation");
  await driver.openRoute("/");
  await driver.expectText(/200\skWh will move to Quarry/);
  await expectPurchase(driver, HOME_CHARGER, 20);
  await driver.expectText(/180\skWh sent to Quarry/);
  await driver.checkScreen("receipt-sent-credit");
});

test("credit in transit returns after the usual chargers are changed back", async ({ cooperative, driver }) => {
  await chooseUsualChargers(driver, HOME_CHARGER, "Sawmill", "Quarry");
  await driver.disconnectOffice();
  await driver.carryUpdates(HOME_CHARGER);
  await chooseUsualChargers(driver, HOME_CHARGER, "Quarry");
  await driver.expectText(/200\skWh must first arrive at Quarry/);
  await driver.checkScreen("home-awaited-relocation");
  await cooperative.sendCourier();
  await driver.carryUpdates(HOME_CHARGER);
  await driver.openRoute("/");
  await driver.expectText(/200\skWh will move to Old Bridge/);
  await driver.carryUpdates(HOME_CHARGER);
  await cooperative.sendCourier();
  await expectPurchase(driver, HOME_CHARGER, 200);
});

test("a cancelled stop says what becomes of its credit", async ({ driver }) => {
  await driver.planStop("Quarry", 40, 12);
  await driver.carryUpdates(HOME_CHARGER);
  await driver.planStop("Mountain Inn", 30, 13);
  await driver.tapControl("Cancel this stop");
  await driver.expectText(/Quarry is cancelled\s*40\skWh has left already, and still arrives there/);
  await driver.checkScreen("trips-cancelled");
  await expect(driver.page.locator("section.card")).toHaveCount(1);
  await driver.tapControl("Cancel this stop");
  await driver.expectText(/Mountain Inn is cancelled\s*No credit had been sent/);
});

test("no stop is planned at a charger that is closed, and the app says why", async ({ cooperative, driver }) => {
  const timeMs = await driver.page.evaluate(() => Date.now());
  const formatDate = (dayCount: number) => new Date(timeMs + dayCount * 86_400_000).toISOString().slice(0, 10);
  await driver.planStop("Sawmill", 10, 9);
  await cooperative.runOffice("outage", "declare", "Sawmill", `--from=${formatDate(7)}`, `--to=${formatDate(40)}`);
  await driver.restartApp();
  await driver.openRoute("/");
  await driver.expectText(/Sawmill is closed from .* to /);
  await expectCards(driver, /This charger is closed from .*No credit can be sent there/);
  await driver.openRoute("/plan", { charger: "Sawmill" });
  await driver.page.getByLabel("When?").fill(formatDate(11));
  await driver.tapControl("Plan this stop");
  await driver.expectText("This charger is closed on that date");
});
