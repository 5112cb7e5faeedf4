/** Lost phones and the states of an account. Nothing becomes final until a test sends the courier, days later. */

import { type Browser, expect } from "@playwright/test";
import { Cooperative } from "../sandbox/cooperative";
import { Driver, HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

test.use({ hasFakeClock: true });

async function createPhone(browser: Browser, cooperative: Cooperative) {
  const phone = new Driver(await (await browser.newContext()).newPage(), cooperative);
  await phone.advanceDays(0);
  await phone.page.waitForFunction(() => navigator.serviceWorker.controller);
  return phone;
}

async function restoreBackup(driver: Driver, backup: Awaited<ReturnType<Driver["saveBackup"]>>) {
  await driver.selectBackup(backup);
  await expect(driver.page.getByLabel("Balance")).toBeVisible();
}

async function expectReceipts(driver: Driver, patterns: RegExp[]) {
  await driver.openRoute("/receipts");
  await expect(driver.page.getByRole("heading", { level: 1 })).toHaveText("Receipts");
  await expect(driver.page.getByRole("listitem").filter({ hasText: "Old Bridge" })).toHaveText(patterns);
}

/** It has 170 kWh, and a pending payment of 30 kWh. */
async function createBlockedAccount(driver: Driver, cooperative: Cooperative) {
  await driver.joinWithCredit();
  await driver.startSession(30);
  await cooperative.runOffice("block", MEMBER_ID);
  await driver.advanceDays(1);
  await driver.expectText("This phone can no longer pay");
}

async function addSecondMember(cooperative: Cooperative) {
  await cooperative.addMember("1002", "Second Member");
  await cooperative.addPayment("1002", "20.00");
  return cooperative.inviteMember("1002");
}

test("a new phone gets the receipts from the office, once they are final", async ({ browser, cooperative, driver }) => {
  await driver.joinWithCredit();
  await driver.startSession(30);
  await driver.advanceDays(1);
  await driver.page.close();
  const newPhone = await createPhone(browser, cooperative);
  await newPhone.acceptInvitation(await cooperative.inviteMember(MEMBER_ID, "--replace-phone"));
  await newPhone.expectText("Your credit is on this phone, but your trips are not");
  await newPhone.checkScreen("home-replaced");
  await expectReceipts(newPhone, []);
  await newPhone.expectText("can take several days to appear");
  await newPhone.advanceDays(3);
  await cooperative.sendCourier();
  // Otherwise the office books the session in the background, and the app may ask too early and again after a minute.
  await cooperative.runOffice("run-duties");
  await newPhone.advanceDays(0);
  await newPhone.expectBalance("170 kWh");
  await expectReceipts(newPhone, [/30\skWh/]);
  await newPhone.page.getByRole("link", { name: "Old Bridge" }).tap();
  await expect(newPhone.getReceiptField("Status")).toHaveText("Confirmed");
  await newPhone.expectText(/CHF\s12\.00/);
  await newPhone.carryUpdates("Old Bridge");
  await expectReceipts(newPhone, [/kWh/]);
});

test("a backup brings receipts, usual chargers and charger addresses, and announces no old session", async ({
  browser,
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit([HOME_CHARGER, "Sawmill"]);
  await driver.startSession(30);
  await driver.stopSession();
  const backup = await driver.saveBackup();
  await driver.advanceDays(0.1);
  await driver.page.close();
  const newPhone = await createPhone(browser, cooperative);
  await newPhone.disconnectOffice();
  await restoreBackup(newPhone, backup);
  await expectReceipts(newPhone, [/kWh/]);
  await newPhone.openRoute("/account");
  await newPhone.expectText(`${HOME_CHARGER}, Sawmill`);
  await newPhone.openRoute("/charge", { charger: HOME_CHARGER, connector: 1 });
  await expect(newPhone.page.getByLabel("Charge up to")).toBeVisible();
  await newPhone.openRoute("/");
  await newPhone.expectText("Your old phone can still pay");
  expect(await newPhone.readScreenText()).not.toContain("went through");
});

test("neither a backup nor the phone itself suffices to lock the owner out", async ({
  browser,
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  await driver.checkScreen("home-recovery-code");
  const backup = await driver.saveBackup();
  expect(backup.buffer.includes(driver.recoveryCode)).toBe(false);
  const thief = await createPhone(browser, cooperative);
  await restoreBackup(thief, backup);
  await thief.openRoute("/account");
  await thief.expectText("Carrying updates");
  await thief.tapControl("Lock out other phones");
  await thief.confirmLockOut("0000-0000-0000-0000");
  await thief.expectText("This is not your recovery code");
  await thief.checkScreen("account-wrong-recovery-code");
  await driver.advanceDays(2);
  await driver.expectText("Passing a charger?");
  await expect(driver.page.getByRole("main")).not.toContainText(driver.recoveryCode);
  await cooperative.sendCourier();
  await driver.startSession(30);
});

test("a wrong recovery code leaves no pending key, and the right one stays on screen", async ({ context, driver }) => {
  await driver.joinWithCredit();
  await driver.openRoute("/account");
  await driver.tapControl("Lock out other phones");
  await driver.confirmLockOut("0000-0000-0000-0000");
  await driver.expectText("This is not your recovery code");
  // With a pending key, each contact with the office begins with a download of the roster.
  await driver.page.goto("about:blank");
  const paths: string[] = [];
  context.on("request", (request) => paths.push(new URL(request.url()).pathname));
  await driver.openRoute("/account");
  await expect.poll(() => paths).toContain("/api/v1/account");
  expect(paths).not.toContain("/api/v1/roster");
  await driver.tapControl("Lock out other phones");
  await driver.confirmLockOut();
  await driver.expectText("are being locked out");
  await driver.openRoute("/");
  await driver.expectText(driver.recoveryCode);
});

test("a restored phone locks out the lost one, also if the reply is lost", async ({ browser, cooperative, driver }) => {
  await driver.joinWithCredit();
  const backup = await driver.saveBackup();
  await driver.advanceDays(2);
  await driver.page.context().route("**/api/v1/*", (route) => route.abort());
  const newPhone = await createPhone(browser, cooperative);
  await restoreBackup(newPhone, backup);
  await newPhone.expectText("Your old phone can still pay");
  // The office's first reply adds this line, which moves the buttons. A tap during that move would miss.
  await expect(newPhone.page.getByLabel("Balance")).toContainText(/CHF\s80\.00/);
  await newPhone.tapControl("Lock out other phones");
  await newPhone.checkScreen("home-restored");
  await newPhone.page.context().route("**/api/v1/key", (route) => route.fetch().then(() => route.abort()));
  await newPhone.confirmLockOut(driver.recoveryCode.toLowerCase());
  await newPhone.expectText(/The office cannot be reached|are being locked out/);
  await newPhone.advanceDays(1);
  await newPhone.expectText("Other phones are being locked out");
  await newPhone.startSession(30);
  await newPhone.expectBalance("170 kWh");

  await driver.preparePayment(10, 2);
  await driver.tapControl("Pay and start");
  await driver.expectText("does not recognize this phone");
  await driver.page.context().unrouteAll();
  await driver.advanceDays(1);
  await driver.expectText("have moved to another phone");
  await cooperative.stopOffice();
  await restoreBackup(driver, backup);
  await driver.expectText("older backups no longer work");
});

test("a replacement link works on a restored phone, which keeps its pending payment and transfer", async ({
  browser,
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  await driver.openRoute("/plan", { charger: "Quarry" });
  await driver.tapControl("Plan this stop");
  await driver.expectText("Cancel this stop");
  await driver.startSession(30);
  await driver.expectBalance("170 kWh");
  await driver.expectText("on its way");
  const backup = await driver.saveBackup();
  await driver.advanceDays(1);
  await driver.page.close();
  const newPhone = await createPhone(browser, cooperative);
  await restoreBackup(newPhone, backup);
  await newPhone.page.goto(await cooperative.inviteMember(MEMBER_ID, "--replace-phone"));
  await newPhone.expectText("This phone holds the account of Example Member");
  await newPhone.checkScreen("welcome-enrolled");
  await newPhone.tapControl("Join");
  await newPhone.expectText("Other phones are being locked out");
  expect(await cooperative.runOffice("invitations")).toEqual([]);
  await newPhone.expectBalance("170 kWh");
  await newPhone.expectText("on its way");
  await newPhone.advanceDays(3);
  await cooperative.sendCourier();
  await newPhone.preparePayment(10, 1, "Quarry");
  await newPhone.tapControl("Pay and start");
  await newPhone.expectText("Stop charging");
  await newPhone.expectBalance("160 kWh");
});

test("a wrong code changes nothing on a blocked phone, and a pasted link unblocks it", async ({
  cooperative,
  driver,
}) => {
  await createBlockedAccount(driver, cooperative);
  await driver.tapControl("Enter a new invitation code");
  await driver.page.getByLabel("Invitation code").fill("AAAA-BBBB-CCCC-DDDD");
  await driver.tapControl("Join");
  await driver.expectText("This code is wrong, used or expired");
  await driver.advanceDays(1);
  await driver.expectBalance("170 kWh");
  await driver.expectText("The office has blocked your account");
  await expectReceipts(driver, [/30\skWh/]);
  await driver.openRoute("/join");
  const link = await cooperative.inviteMember(MEMBER_ID, "--replace-phone");
  await driver.page.getByLabel("Invitation code").fill(` Your link: ${link}. Regards`);
  await driver.tapControl("Join");
  await driver.page.getByRole("checkbox", { name: "Old Bridge" }).check();
  await driver.tapControl("Continue");
  await driver.expectText("Passing a charger?");
  await driver.expectBalance("170 kWh");
  await expectReceipts(driver, [/30\skWh/]);
});

for (const method of ["code", "backup"]) {
  test(`a member who takes a phone over with a ${method} sees nothing of the first`, async ({
    browser,
    cooperative,
    driver,
  }) => {
    await createBlockedAccount(driver, cooperative);
    if (method === "code") {
      await driver.acceptInvitation(await addSecondMember(cooperative));
    } else {
      const otherPhone = await createPhone(browser, cooperative);
      await otherPhone.acceptInvitation(await addSecondMember(cooperative));
      await otherPhone.expectBalance("50 kWh");
      await cooperative.stopOffice();
      await restoreBackup(driver, await otherPhone.saveBackup());
    }
    await driver.expectBalance("50 kWh");
    await expect(driver.page.getByRole("main")).not.toContainText(/30\skWh/);
    await expectReceipts(driver, []);
    await driver.openRoute("/account");
    await expect(driver.page.getByRole("heading", { level: 1 })).toHaveText(
      method === "code" ? "Second Member" : "Account",
    );
  });
}

test("a closed account says so, offers no top-up and keeps its receipts", async ({ cooperative, driver }) => {
  await createBlockedAccount(driver, cooperative);
  await driver.advanceDays(3);
  await cooperative.sendCourier();
  const link = await cooperative.inviteMember(MEMBER_ID, "--replace-phone");
  await cooperative.runOffice("close-account", MEMBER_ID, "--waiting-days=2");
  await driver.advanceDays(1);
  for (const path of ["/", "/top-up", "/trips"]) {
    await driver.openRoute(path);
    await driver.expectText("Your account is closed");
    await expect(driver.page.getByRole("main")).not.toContainText(/kept for you|kWh/);
  }
  await driver.checkScreen("home-closed");
  await expectReceipts(driver, [/30\skWh/]);
  await driver.page.goto(link);
  await driver.tapControl("Join");
  await driver.expectText("This code is wrong, used or expired");
});

test("a restored backup of a blocked account shows the office's address", async ({ browser, cooperative, driver }) => {
  await driver.joinWithCredit();
  const backup = await driver.saveBackup();
  await cooperative.runOffice("block", MEMBER_ID);
  await driver.restartApp();
  await driver.expectText(/This phone can no longer pay.*office@example\.org/);
  const newPhone = await createPhone(browser, cooperative);
  await newPhone.selectBackup(backup);
  await newPhone.expectText("This phone can no longer pay");
  await newPhone.expectText("office@example.org");
});

test("a valid code works after another cooperative's backup", async ({ browser, cooperative, driver }) => {
  const otherCooperative = await Cooperative.create();
  let backup;
  try {
    await otherCooperative.start();
    await otherCooperative.addMember(MEMBER_ID, "Other Member");
    const otherPhone = new Driver(await browser.newPage(), otherCooperative);
    await otherPhone.joinWithCredit();
    backup = await otherPhone.saveBackup();
    await otherPhone.page.close();
  } finally {
    await otherCooperative.stop();
  }
  await driver.selectBackup(backup);
  await expect(driver.page.getByLabel("Balance").or(driver.page.getByRole("alert")).first()).toBeVisible();
  await driver.page.goto(await cooperative.inviteMember(MEMBER_ID));
  await driver.tapControl("Join");
  await driver.expectText(/Where do you charge|The office cannot do this/);
  const text = await driver.readScreenText();
  expect(text).toContain("Where do you charge");
  await driver.page.getByRole("checkbox", { name: HOME_CHARGER }).check();
  await driver.tapControl("Continue");
  await driver.expectText("Passing a charger?");
  await driver.selectBackup(backup);
  await driver.expectText("of another cooperative");
  await cooperative.addPayment(MEMBER_ID, "20.00");
  await driver.restartApp();
  await driver.expectBalance("50 kWh");
  await driver.startSession(20);
});

test("an enrolled phone can choose a backup", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.openRoute("/join");
  await driver.tapControl("I already have an account");
  const fileInput = driver.page.getByLabel("Choose the backup file");
  await expect(fileInput.or(driver.page.getByLabel("Balance"))).toBeAttached();
  const inputCount = await fileInput.count();
  expect(inputCount).toBe(1);
});

test("a restored unpaid payment does not date a later receipt", async ({ browser, cooperative, driver }) => {
  // It starts at noon, so that the phone and the charger are on the same day.
  await cooperative.advanceClock(1.5 * 86_400 - (Math.floor(Date.now() / 1000) % 86_400));
  await driver.advanceDays(0);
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
  const backup = await driver.saveBackup();
  await driver.advanceDays(20);
  await driver.tapControl("Check payment");
  await driver.expectText("You have paid nothing");
  await driver.startSession(20, 2);
  const receiptUrl = driver.page.url();
  await driver.stopSession();
  const expectedDay = (await driver.getReceiptField("Date").innerText()).replace(/\d+:\d+/, "");
  const newPhone = await createPhone(browser, cooperative);
  await newPhone.selectBackup(backup);
  await expect(newPhone.page.getByLabel("Balance")).toContainText("CHF");
  await newPhone.carryUpdates(HOME_CHARGER);
  await newPhone.page.goto(receiptUrl);
  const date = await newPhone.getReceiptField("Date").innerText();
  expect(date).toContain(expectedDay);
});

test("a backup of an earlier key neither counts as saved nor replaces the current key", async ({ driver }) => {
  await driver.joinWithCredit();
  const backup = await driver.saveBackup();
  await driver.expectText("I have the file");
  await driver.tapControl("Lock out other phones");
  await driver.confirmLockOut();
  await driver.expectText("are being locked out");
  expect(await driver.readScreenText()).not.toMatch(/I have the file|Last saved/);
  await driver.selectBackup(backup);
  await driver.expectText("the backup has nothing newer");
  await driver.startSession(30);
});
