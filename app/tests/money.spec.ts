import { expect } from "@playwright/test";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Cooperative } from "../sandbox/cooperative";
import { type Driver, HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

const formatMoney = (amountMinor: number) => `CHF ${(amountMinor / 100).toFixed(2)}`;
const readText = async (path: string) => (await readFile(path, "utf8")).replaceAll("\u00a0", " ");

function setPrice(cooperative: Cooperative, priceMinorPerKwh: number, ...options: string[]) {
  const rates = [`--price-minor-per-kwh=${priceMinorPerKwh}`, "--payout-minor-per-kwh=30"];
  return cooperative.runOffice("set-price", "--currency=CHF", ...rates, ...options);
}

/** Returns the member's statement once it has `sessionCount` sessions. */
async function bookSessions(cooperative: Cooperative, sessionCount: number) {
  await cooperative.sendCourier();
  await cooperative.runOffice("run-duties");
  const statement = await cooperative.runOffice("statement", MEMBER_ID);
  expect(statement.sessions).toHaveLength(sessionCount);
  return statement;
}

async function checkPayments(driver: Driver) {
  await driver.openRoute("/top-up");
  await driver.tapControl("Check for my payment");
  const notice = driver.page.getByRole("status").filter({ hasText: "A bank transfer can take" });
  await expect(notice).toBeVisible();
  return notice;
}

for (const isCloseLate of [false, true]) {
  const order = isCloseLate ? "after" : "with";
  test(`credit of two prices costs what the office books, if the close is final ${order} the payment`, async ({
    cooperative,
    driver,
  }) => {
    // At these prices each watt-hour changes the cost, and the first payment buys 0.1 kWh.
    await setPrice(cooperative, 1_000);
    await cooperative.addPayment(MEMBER_ID, "1.00");
    await setPrice(cooperative, 1_777);
    await cooperative.addPayment(MEMBER_ID, "900.00");
    await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
    const balance = driver.page.getByLabel("Balance").locator(".headline");
    await expect(balance).toHaveText("CHF 901.00");

    await driver.preparePayment(1);
    await expect(driver.page.locator("output")).toHaveText("CHF 16.99");
    await driver.startSession(40);
    const receiptUrl = driver.page.url();
    if (isCloseLate) {
      await bookSessions(cooperative, 1);
      await checkPayments(driver);
      await driver.page.goto(receiptUrl);
    }
    await cooperative.stopOffice();
    await driver.stopSession();
    const shownCost = await driver.getReceiptField("Cost").innerText();
    await driver.openRoute("/");
    const shownBalance = await balance.innerText();

    await cooperative.startOffice();
    const { sessions, closing } = await bookSessions(cooperative, 1);
    const expected = [sessions[0].cost_minor, closing.credit_minor].map(formatMoney);
    expect([shownCost, shownBalance].map((text) => text.replace("\u00a0", " "))).toEqual(expected);
    await checkPayments(driver);
    await driver.page.goto(receiptUrl);
    await expect(driver.getReceiptField("Cost")).toHaveText(expected[0]);
    await driver.openRoute("/");
    await expect(balance).toHaveText(expected[1]);
  });
}

test("a check names the latest payment after it was collected, reversed, or used for a debt", async ({
  cooperative,
  driver,
}) => {
  await driver.joinWithCredit();
  await driver.restartApp();
  await expect(await checkPayments(driver)).toContainText(/latest payment: CHF\s80\.00.*200\skWh credited/);

  await cooperative.runOffice("charge-back", "transfer-1");
  await expect(await checkPayments(driver)).toContainText("reversed by the bank");
  await expect(driver.page.getByLabel("Debts")).toContainText("CHF 80.00");

  await cooperative.addPayment(MEMBER_ID, "50.00");
  await expect(await checkPayments(driver)).toContainText("CHF 50.00 repaid a debt");
  await expect(driver.page.getByLabel("Debts")).toContainText("CHF 30.00");
  await driver.page.getByLabel("Payments").scrollIntoViewIfNeeded();
  await driver.checkScreen("top-up-debt");

  await cooperative.addPayment(MEMBER_ID, "34.00");
  await checkPayments(driver);
  await expect(driver.page.getByLabel("Payments").getByRole("listitem")).toContainText([
    "CHF 30.00 repaid a debt · 10 kWh credited",
    "CHF 50.00 repaid a debt",
    "reversed by the bank",
  ]);
  await expect(driver.page.getByLabel("Debts")).toBeHidden();
});

test("an advance is listed as a debt, and as forgiven once its charger is retired", async ({ cooperative, driver }) => {
  await cooperative.runOffice("allowance", "sign", "--kwh=500");
  await driver.joinWithCredit();
  await driver.preparePayment(40, 1, "Quarry");
  await driver.tapControl("Pay and start");
  await driver.stopSession();
  await bookSessions(cooperative, 1);
  await checkPayments(driver);
  await expect(driver.page.getByLabel("Debts")).toContainText("Advance at Quarry");

  await cooperative.runOffice("retire", "Quarry", "--destroyed", "--grace-days=0");
  expect((await bookSessions(cooperative, 1)).closing.credit_minor).toBe(8_000);
  await checkPayments(driver);
  await expect(driver.page.getByLabel("Payments")).toContainText("Advance forgiven");
  await expect(driver.page.getByLabel("Debts")).toBeHidden();
  await driver.expectBalance("200 kWh");
  await expect(driver.page.getByLabel("Balance")).toContainText("CHF 80.00");
});

test.describe("over several days", () => {
  test.use({ hasFakeClock: true });

  test("receipts have the fields of an expense claim, and a total for any dates", async ({ cooperative, driver }) => {
    await setPrice(cooperative, 1_000, "--vat-percent=8.1");
    const seller = ["--name=Uplands <b>& Co", "--address=1 Bridge Street", "--vat-number=CHE-123.456.788 MWST"];
    await cooperative.runOffice("set-organization", ...seller);
    const header = "charger_id,payee,address,postal_code,city,evse_id,connector_standard";
    const row = `${HOME_CHARGER},Host,Brückenweg 2,7000,Chur,CH*CBU*E1,IEC_62196_T2_COMBO`;
    await writeFile(join(cooperative.directory, "sites.csv"), `${header}\n${row}\n`);
    await cooperative.runOffice("import-chargers", "sites.csv");
    await cooperative.addPayment(MEMBER_ID, "900.00");
    await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
    await driver.expectBalance("90 kWh");

    const savedReceipts = [];
    for (let index = 0; index < 4; index++) {
      await driver.advanceDays(2);
      await driver.startSession(20, 2);
      await driver.stopSession();
      savedReceipts.push(await readText(await driver.downloadFile("Save receipt")));
    }
    const { sessions } = await bookSessions(cooperative, 4);
    const [{ cost_minor: costMinor, vat_minor: vatMinor }, second, third] = sessions;
    expect(savedReceipts[0].split("\n")).toEqual(
      expect.arrayContaining([
        "Seller: Uplands <b>& Co, 1 Bridge Street",
        "VAT number: CHE-123.456.788 MWST",
        "Member: Example Member (1001)",
        "Address: Brückenweg 2, 7000 Chur",
        "Connector: 2 · CCS 2",
        "Price per kWh: CHF 10.00",
        `Cost: ${formatMoney(costMinor)}`,
        `VAT included, 8.1%: ${formatMoney(vatMinor)}`,
        `Without VAT: ${formatMoney(costMinor - vatMinor)}`,
      ]),
    );

    await checkPayments(driver);
    await driver.openRoute("/receipts");
    const formatDate = (session) => new Date(session.start_time * 1000).toLocaleDateString("sv");
    await driver.page.getByLabel("From", { exact: true }).fill(formatDate(second));
    await driver.page.getByLabel("Until").fill(formatDate(third));
    const total = formatMoney(second.cost_minor + third.cost_minor);
    await expect(driver.getReceiptField("Total")).toHaveText(total);
    await driver.checkScreen("receipts-range");
    const claim = await readText(await driver.downloadFile("Save these receipts"));
    expect(claim).toContain(
      `Total: ${total}\nVAT included, 8.1%: ${formatMoney(second.vat_minor + third.vat_minor)}\n`,
    );
    expect(claim.match(/entry \d+/g)).toEqual([`entry ${second.sequence}`, `entry ${third.sequence}`]);

    await driver.tapControl("Print or save as PDF");
    await driver.page.emulateMedia({ media: "print" });
    await expect(driver.page.getByRole("main")).toBeHidden();
    await expect(driver.page.getByRole("heading")).toHaveText([/^Charging from/, /<b>& Co/, /<b>& Co/]);
    await expect(driver.getReceiptField("Total").filter({ visible: true })).toHaveText(total);
  });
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
  await driver.disconnectOffice();
  await driver.startSession(50, 1);
  const firstUrl = driver.page.url();
  await driver.startSession(50, 2);
  const secondUrl = driver.page.url();
  await driver.stopSession();
  await cooperative.sendCourier();
  await driver.page.goto(firstUrl);
  await driver.stopSession();
  await cooperative.sendCourier();
  await driver.carryUpdates(HOME_CHARGER);
  await cooperative.runOffice("run-duties");
  const { sessions } = await cooperative.runOffice("statement", MEMBER_ID);
  expect(sessions).toHaveLength(2);
  const { cost_minor: costMinor } = sessions.sort((left, right) => left.sequence - right.sequence)[1];
  await driver.page.goto(secondUrl);
  await expect(driver.getReceiptField("Status")).toHaveText("Confirmed");
  const cost = await driver.getReceiptField("Cost").innerText();
  expect(cost).toMatch(new RegExp(`about|${(costMinor / 100).toFixed(2)}$`, "i"));
});
