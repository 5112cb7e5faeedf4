/** A member with several phones. */

import { expect } from "@playwright/test";
import { Driver, MEMBER_ID, test } from "./fixtures";

test("an invited phone shares a payment within its limit, and is blocked alone", async ({
  browser,
  cooperative,
  driver,
}) => {
  await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
  await driver.openRoute("/account");
  await driver.page.getByRole("link", { name: "Your phones" }).tap();
  const invitePhone = async (name: string, limit: string, recoveryCode: string) => {
    await driver.page.getByLabel("Name of the phone").fill(name);
    await driver.page.getByLabel("Monthly limit in CHF").fill(limit);
    await driver.page.getByLabel("Recovery code").fill(recoveryCode);
    await driver.tapControl("Get a code");
  };
  await invitePhone("Van 2", "20", "0000-0000-0000-0000");
  await driver.expectText("This is not your recovery code");
  await invitePhone("Van 2", "1.000", driver.recoveryCode);
  await driver.expectText("Enter the limit as an amount");
  await invitePhone("first phone", "", driver.recoveryCode);
  await driver.expectText("Choose a name that no other phone has");
  await invitePhone("Van 2", "20,00", driver.recoveryCode);
  await driver.expectText("Code for Van 2");
  await driver.expectText("Invited until");
  await driver.checkScreen("phones");
  const code = await driver.page.locator("p.code").innerText();

  await cooperative.addPayment(MEMBER_ID, "100.00");
  const van = new Driver(await (await browser.newContext()).newPage(), cooperative);
  await van.acceptInvitation(`${cooperative.appUrl}/#/join?code=${code}`);
  await van.expectBalance("50 kWh");
  await driver.restartApp();
  await driver.expectBalance("200 kWh");
  await van.startSession(10);
  await van.stopSession();
  await van.openRoute("/phones");
  await van.expectText("This phone has a monthly limit");
  await expect(van.page.getByLabel("Phones", { exact: true })).toContainText(/Van 2 This phone.*20\.00 of .*20\.00/);

  await cooperative.runOffice("phones", "remove", `${MEMBER_ID}/Van 2`);
  await van.restartApp();
  await van.expectText(/blocked/);
  await driver.restartApp();
  await driver.openRoute("/phones");
  await driver.expectText("Removed; its credit will return");
  await driver.startSession(10);
});
