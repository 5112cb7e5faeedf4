/** Credit at the office reaches any charger at once. No test here sends the courier before a purchase. */

import { expect } from "@playwright/test";
import { type Driver, MEMBER_ID, test } from "./fixtures";

async function expectPurchase(driver: Driver, kwh: number) {
  await driver.tapControl("Pay and start");
  await expect(driver.getReceiptField("Paid for")).toHaveText(`${kwh} kWh`);
}

async function expectReserve(driver: Driver, text: string) {
  await driver.openRoute("/");
  await expect(driver.page.getByLabel("Balance")).toContainText(`${text} at the office`);
}

test.describe("with a chosen reserve", () => {
  test.beforeEach(async ({ cooperative, driver }) => {
    await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
    await driver.chooseReserve("40000");
    await cooperative.addPayment(MEMBER_ID, "80.00");
    await driver.restartApp();
    await driver.expectBalance("200 kWh");
    await expectReserve(driver, "40 kWh");
  });

  test("a stop that is planned without internet is funded at the next contact with the office", async ({ driver }) => {
    await driver.checkScreen("home-reserve");
    await driver.disconnectOffice();
    await driver.planStop("Quarry", 30, 1);
    await driver.expectText(/30\skWh is waiting at the office/);
    await driver.checkScreen("trips-reserve");
    await driver.page.context().unrouteAll();
    await driver.restartApp();
    await driver.openRoute("/trips");
    await driver.expectText("Your credit is ready there");
    await expectReserve(driver, "10 kWh");
    await driver.expectBalance("200 kWh");
    await driver.disconnectOffice();
    await driver.preparePayment(30, 1, "Quarry");
    await expectPurchase(driver, 30);
  });

  test("credit is sent to the charger in front of the driver once, although an answer is lost", async ({ driver }) => {
    const context = driver.page.context();
    await driver.preparePayment(25, 1, "Quarry");
    await driver.checkScreen("pay-reserve");
    await context.route("**/api/v1/reserve", (route) => route.fetch().then(() => route.abort()));
    await driver.page.getByRole("button", { name: /Send 25\skWh here/ }).tap();
    await driver.expectText("The office cannot be reached");
    await context.unrouteAll({ behavior: "wait" });
    // The next poll may bring the grant first, and remove the button.
    await driver.page.getByRole("button", { name: /Send 25\skWh here/ }).evaluateAll((buttons) => buttons[0]?.click());
    await driver.expectText(/25\skWh ready here/);
    await expectPurchase(driver, 25);
    await expectReserve(driver, "15 kWh");
  });
});

test.describe("with the automatic reserve", () => {
  test.use({ hasFakeClock: true });

  test("a phone that is online on two days keeps part of its next top-up at the office", async ({
    cooperative,
    driver,
  }) => {
    await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
    await cooperative.addPayment(MEMBER_ID, "4.00");
    await driver.restartApp();
    await driver.expectBalance("10 kWh");
    await expect(driver.page.getByLabel("Balance")).not.toContainText("at the office");
    await driver.advanceDays(1);
    await cooperative.addPayment(MEMBER_ID, "80.00");
    await driver.restartApp();
    await driver.expectBalance("210 kWh");
    await expectReserve(driver, "kWh");
    await driver.planStop("Quarry", 20, 1);
    await driver.expectText("Your credit is ready there");
  });
});
