/** Joining, a revoked key at the charger, and credit in doubt. */

import { expect } from "@playwright/test";
import { CHARGER_NAMES } from "../sandbox/cooperative";
import { HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

test("a phone that only the charger knows as revoked gets no promise, and no silent stop", async ({
  context,
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  await driver.startSession(60);
  await context.route("**/api/**", (route) => route.abort());
  // Closing an account signs the same key record.
  await cooperative.runOffice("block", MEMBER_ID);
  await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)]);
  await driver.tapControl("Stop charging");
  await expect(driver.page.getByRole("button", { name: "Stop charging" })).toBeEnabled();
  expect.soft(await driver.page.getByRole("main").innerText()).toContain("cannot stop this session");
  await driver.checkScreen("stop-refused");
  await driver.preparePayment(10, 2);
  await driver.tapControl("Pay and start");
  await driver.expectText("Your account is blocked");
  expect(await driver.page.getByRole("main").innerText()).not.toContain("kept for you");
});

test("credit that the office holds in doubt is not shown as being replaced", async ({
  context,
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit(["Quarry"]);
  // The office retires a validator only once it has heard from those that remain.
  await cooperative.sendCourier();
  await cooperative.runOffice("retire", "Quarry", "--destroyed", "--grace-days=0");
  await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)]);
  await driver.carryUpdates(HOME_CHARGER);
  await driver.openRoute("/");
  await driver.expectText("being replaced");
  const strandedKwh = Number(/([\d.]+)\skWh being/.exec(await driver.page.getByLabel("Balance").innerText())[1]);
  // The sandbox has no tampered charger. `balances.rs` in `crates/office/office-service` tests the office's amount.
  let amountWh = 30_000;
  await context.route("**/api/v1/account", async (route) => {
    const json = await (await route.fetch()).json();
    json.account.creditInDoubt = [{ charger: CHARGER_NAMES.indexOf("Quarry"), amountWh }];
    await route.fulfill({ json });
  });
  await driver.page.reload();
  await driver.expectText(`${strandedKwh - 30} kWh being replaced · 30 kWh in doubt`);
  await driver.checkScreen("home-in-doubt");
  amountWh = strandedKwh * 1000;
  await driver.page.reload();
  await driver.expectText(`${strandedKwh} kWh in doubt`);
  for (const path of ["/", "/chargers"]) {
    await driver.openRoute(path);
    await expect(driver.page.getByRole("main")).not.toContainText(/being replaced/i);
  }
  await driver.expectText("Ask the office");
  await driver.checkScreen("chargers-in-doubt");
});

test("credit that the member owes after a restore of the office is explained", async ({ context, driver }) => {
  await driver.joinWithCredit();
  // `lost_grants.rs` in `crates/office/office-service` tests the office's amounts.
  await context.route("**/api/v1/account", async (route) => {
    const json = await (await route.fetch()).json();
    json.account.chargebackMinor = 400;
    json.account.owedCredits = [{ time: 1_798_761_600, amountWh: 10_000, valueMinor: 400 }];
    await route.fulfill({ json });
  });
  await driver.page.reload();
  await driver.openRoute("/top-up");
  await driver.expectText("10 kWh credited without a payment");
  await expect(driver.page.getByLabel("Debts")).toContainText("Credit without a payment");
});

test("an invitation is accepted as mail programs and people pass it on", async ({ cooperative, driver }) => {
  const spellings = [
    (link: string) => `https://mail.example/redirect?url=${encodeURIComponent(link)}&id=1`,
    (link: string) => ` ${link.split("code=")[1].toLowerCase().replaceAll("-", " ")} `,
    (link: string) => link.split("code=")[1].replaceAll("-", "\u2011"),
  ];
  for (const [index, formatLink] of spellings.entries()) {
    await cooperative.addMember(`200${index}`, `Member ${index}`);
    await driver.openRoute("/join");
    await driver.page.getByLabel("Invitation code").fill(formatLink(await cooperative.inviteMember(`200${index}`)));
    await driver.tapControl("Join");
    await driver.expectText(/Where do you charge|This code is wrong/);
    expect.soft(await driver.page.locator("h1").innerText(), `spelling ${index}`).toBe("Where do you charge?");
  }
});

test("a phone that the charger knows as blocked is promised no credit", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  await driver.disconnectOffice();
  await driver.restartApp();
  await cooperative.runOffice("block", MEMBER_ID);
  await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)]);
  await driver.openRoute("/charge", { charger: HOME_CHARGER, connector: 1 });
  await driver.expectText(/ready here|blocked|does not (accept|recognize)/);
  const text = await driver.readScreenText();
  expect(text).not.toMatch(/Connected · [1-9]/);
});
