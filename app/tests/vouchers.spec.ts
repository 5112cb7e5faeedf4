import { expect, type Page } from "@playwright/test";
import { readFile } from "node:fs/promises";
import { type Driver, HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

/** Makes the camera show the first QR code of the printed sheet. */
async function showSheetToCamera(page: Page, sheetPath: string) {
  const image = /<svg.*?<\/svg>/s.exec(await readFile(sheetPath, "utf8"))![0];
  await page.evaluate(async (svg) => {
    const picture = new Image();
    picture.src = `data:image/svg+xml,${encodeURIComponent(svg)}`;
    await picture.decode();
    const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 480 });
    setInterval(() => canvas.getContext("2d")!.drawImage(picture, 80, 0, 480, 480), 100);
    navigator.mediaDevices.getUserMedia = () => Promise.resolve(canvas.captureStream());
  }, image);
}

async function typeCode(driver: Driver, code: string) {
  await driver.openRoute("/voucher");
  await driver.page.getByLabel("Voucher code").fill(code);
  await driver.tapControl("Add voucher");
}

test("a guest scans a new voucher, charges without the office, and keeps the rest", async ({ cooperative, driver }) => {
  const { batch, sheetPath } = await cooperative.issueVouchers(HOME_CHARGER, 10);
  await driver.openRoute("/");
  await driver.tapControl("I have a voucher");
  await showSheetToCamera(driver.page, sheetPath);
  await driver.tapControl("Scan a voucher");
  await expect(driver.page.getByLabel("Voucher code")).not.toBeEmpty();
  await driver.checkScreen("voucher-guest");
  await driver.tapControl("Continue as a guest");
  await driver.expectText(`Redeem it at ${HOME_CHARGER}`);
  await driver.page.waitForFunction(() => navigator.serviceWorker.controller);

  await cooperative.stopOffice();
  await driver.restartApp();
  await driver.tapControl("Redeem at the charger");
  await driver.expectText("It has added 50 kWh");
  await driver.checkScreen("voucher-redeemed");
  await driver.startSession(20);
  await driver.stopSession();
  const receipt = await readFile(await driver.downloadFile("Save receipt"), "utf8");
  expect(receipt).toContain("Paid with: Voucher");
  await driver.restartApp();
  await expect(driver.page.getByLabel("Balance").locator(".figure")).toHaveText(/^[34]\d(\.\d)?\skWh$/);
  await expect(driver.page.getByRole("navigation")).not.toContainText("Trips");
  await driver.checkScreen("home-guest");
  await driver.openRoute("/charge", { charger: "Sawmill" });
  await driver.expectText("You have no credit at this charger");
  await driver.startSession(5, 2);

  await cooperative.startOffice();
  await cooperative.sendCourier();
  await cooperative.runOffice("run-duties");
  expect((await cooperative.runOffice("vouchers", "list", batch))[0].state).toBe("redeemed");
  expect((await cooperative.runOffice("reconcile")).is_balanced).toBe(true);
});

test("a member types a code without internet, and its value counts before and after the office books it", async ({
  cooperative,
  driver,
}) => {
  const { vouchers } = await cooperative.issueVouchers(HOME_CHARGER, 1);
  await cooperative.runOffice("set-price", "--currency=CHF", "--price-minor-per-kwh=50", "--payout-minor-per-kwh=30");
  await cooperative.sendCourier();
  await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
  await cooperative.stopOffice();
  await typeCode(driver, vouchers[0].code.slice(1));
  await driver.expectText("This is not a voucher code");
  await typeCode(driver, vouchers[0].code.toLowerCase());
  await driver.expectText("Redeem at the charger");
  // A typed code names no charger, and the sandbox makes all of them reachable.
  await driver.openRoute("/charge", { charger: HOME_CHARGER });
  await driver.expectText("It has added 50 kWh");
  await driver.expectBalance("50 kWh");
  await driver.expectText("CHF 20.00");

  await cooperative.startOffice();
  await cooperative.sendCourier();
  await cooperative.runOffice("run-duties");
  expect((await cooperative.runOffice("statement", MEMBER_ID)).closing.credit_minor).toBe(2000);
  await cooperative.addPayment(MEMBER_ID, "5.00");
  await driver.restartApp();
  await driver.expectBalance("60 kWh");
  await driver.expectText("CHF 25.00");
});

test("a guest is told of a used and a blocked voucher, and keeps their credit when they try to join", async ({
  cooperative,
  driver,
}) => {
  const { batch, vouchers } = await cooperative.issueVouchers(HOME_CHARGER, 3);
  await cooperative.runOffice("vouchers", "block", batch, "--numbers=3");
  await cooperative.sendCourier();
  const phone = ["phone", "--directory=other"];
  await cooperative.runCommand(...phone, "init", "office/roster");
  await cooperative.runCommand(
    ...phone,
    "voucher",
    "redeem",
    cooperative.chargerAddresses.get(HOME_CHARGER)!,
    vouchers[1].url,
  );
  await driver.page.goto(vouchers[0].url);
  await driver.tapControl("Continue as a guest");
  await driver.expectText("Your voucher is ready");
  for (const { code } of vouchers.slice(1)) {
    await typeCode(driver, code);
    await driver.expectText(code);
  }
  await driver.openRoute("/charge", { charger: HOME_CHARGER });
  for (const text of ["Voucher redeemed", "used by someone else", "has blocked this voucher"])
    await driver.expectText(text);

  await driver.page.goto(await cooperative.inviteMember(MEMBER_ID));
  await driver.tapControl("Join");
  await driver.expectText("Use it up first");
  await driver.expectBalance("50 kWh");
  await driver.openRoute("/account");
  await driver.expectText("only a backup brings your credit back");
  await driver.checkScreen("account-guest");
  const buffer = await readFile(await driver.downloadFile("Save a backup"));
  const session = await driver.page.context().newCDPSession(driver.page);
  await driver.page.goto("about:blank");
  await session.send("Storage.clearDataForOrigin", { origin: cooperative.appUrl, storageTypes: "indexeddb" });
  await driver.selectBackup({ name: "backup", mimeType: "", buffer });
  await driver.expectText("Passing a charger?");
  await driver.startSession(5);
});
