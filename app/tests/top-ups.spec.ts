/** Where a top-up or a change of the usual chargers puts credit, and what the app has said of that. */

import { expect } from "@playwright/test";
import { HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

test.use({ timezoneId: "UTC" });

test("no more credit moves to a new usual charger than was announced", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.startSession(100);
  await driver.stopSession();
  await driver.openRoute("/usual-chargers");
  for (const name of [HOME_CHARGER, "Quarry"]) await driver.page.getByRole("checkbox", { name }).tap();
  await driver.tapControl("Continue");
  await driver.expectText("will move to Quarry");
  await driver.checkScreen("home-unconfirmed-relocation");
  const announcedKwh = Number(/([\d.]+)\skWh will move/.exec(await driver.readScreenText())[1]);
  await driver.carryUpdates(HOME_CHARGER);
  await driver.openRoute("/");
  await driver.expectText(/kWh on its way/);
  const movedKwh = Number(/([\d.]+)\skWh on its way/.exec(await driver.readScreenText())[1]);
  expect(movedKwh).toBeLessThanOrEqual(announcedKwh + 1);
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
    await driver.planStop("Quarry", 40, 4);
    await driver.expectText("New credit is ready there as soon as the app has collected it");
    await expect(driver.page.getByRole("main")).not.toContainText("the office does not know of this stop");
    await driver.page.goto("about:blank");
    await cooperative.addPayment(MEMBER_ID, "40.00");
    await cooperative.advanceClock(26 * 3_600);
    await cooperative.runOffice("run-duties");
    await driver.advanceDays(0);
    await driver.expectBalance("120 kWh");
    await driver.openRoute("/trips");
    await driver.expectText("Cancel this stop");
    const text = await driver.readScreenText();
    expect(text).toContain("Your credit is ready there");
  });

  test("without internet, a stop that needs a top-up names the day within which to collect it", async ({ driver }) => {
    await driver.joinWithCredit();
    await driver.disconnectOffice();
    await driver.planStop("Quarry", 40, 2);
    await driver.expectText("Open the app with internet before you pay, or within a day");
  });
});
