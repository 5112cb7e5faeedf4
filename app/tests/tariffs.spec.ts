import { expect } from "@playwright/test";
import type { Cooperative } from "../sandbox/cooperative";
import { HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

/** Returns the UTC times from `startHours` to `endHours` after now. */
function formatWindow(startHours: number, endHours: number) {
  return [startHours, endHours]
    .map((hours) => new Date(Date.now() + hours * 3_600_000).toISOString().slice(11, 16))
    .join("-");
}

async function assignTariff(cooperative: Cooperative, priceMinorPerKwh: number, ...options: string[]) {
  const prices = [`--price-minor-per-kwh=${priceMinorPerKwh}`, "--payout-minor-per-kwh=20"];
  await cooperative.runOffice("tariff", "set", "fast", ...prices, "--time-zone=UTC", ...options);
  await cooperative.runOffice("tariff", "assign", "fast", HOME_CHARGER, "--connector=2");
}

test("the app shows the connector's price, and its receipt has what the office books", async ({
  cooperative,
  driver,
}) => {
  const times = formatWindow(-2, 2);
  await assignTariff(cooperative, 90, `--window=${times},60,20`);
  await driver.joinWithCredit();
  const price = driver.page.getByLabel("Price", { exact: true });
  await driver.openRoute("/charger", { charger: HOME_CHARGER });
  await expect(price).toHaveText(/connector 2.*CHF\s0\.60At other connectors CHF\s0\.40/);
  await driver.checkScreen("charger-prices");

  await driver.preparePayment(20, 1);
  await expect(price).toHaveText("Price per kWh CHF 0.40");
  await driver.page.getByLabel("Connector number").fill("2");
  await expect(price).toHaveText(`Price per kWh ${times} CHF 0.60, otherwise CHF 0.90CHF 0.60`);
  await expect(driver.page.locator("output")).toHaveText("CHF 12.00");
  await driver.expectText("20 kWh here takes 30 kWh of your credit.");
  await driver.checkScreen("pay-with-tariff");
  await driver.tapControl("Pay and start");
  await driver.expectText("of 20 kWh paid");
  await driver.stopSession();
  const readFields = () =>
    Promise.all(
      ["Paid for", "Charged", "Credit used", "Price per kWh", "Cost"].map(async (label) =>
        Number((await driver.getReceiptField(label).innerText()).replace(/[^\d.]/g, "")),
      ),
    );
  const shownFields = await readFields();

  await cooperative.sendCourier();
  await cooperative.runOffice("run-duties");
  const [session] = (await cooperative.runOffice("statement", MEMBER_ID)).sessions;
  expect(shownFields).toEqual([20, session.energy_wh / 1000, session.spent_wh / 1000, 0.6, session.cost_minor / 100]);
  expect(Math.abs(session.spent_wh - 1.5 * session.energy_wh)).toBeLessThan(1);
});

test("the station stops at the energy that a cheaper tariff buys", async ({ cooperative, driver }) => {
  await assignTariff(cooperative, 20);
  await driver.joinWithCredit();
  await driver.preparePayment(1, 2);
  await driver.tapControl("Pay and start");
  await driver.expectText("Returned to your credit");
  // The remote stop comes up to 0.1 kWh before the limit.
  await expect(driver.getReceiptField("Charged")).toHaveText(/^(1|0\.9\d*)\skWh$/);
  await expect(driver.getReceiptField("Credit used")).toHaveText(/^0\.(5|4[5-9]\d?)\skWh$/);
  await expect(driver.getReceiptField("Cost")).toHaveText(/^CHF\s0\.(18|19|20)$/);
});

test("a price that the phone has not heard of needs a second tap", async ({ cooperative, driver }) => {
  await driver.joinWithCredit();
  await driver.disconnectOffice();
  await driver.restartApp();
  await assignTariff(cooperative, 60);
  await cooperative.sendCourier([cooperative.officeAddress, cooperative.chargerAddresses.get(HOME_CHARGER)!]);
  await driver.preparePayment(10, 2);
  await expect(driver.page.locator("output")).toHaveText("CHF 4.00");
  await driver.tapControl("Pay and start");
  await driver.expectText("The price is higher than the app showed");
  await expect(driver.page.getByLabel("Price", { exact: true })).toHaveText("Price per kWh CHF 0.60");
  await expect(driver.page.locator("output")).toHaveText("CHF 6.00");
  await driver.checkScreen("pay-price-changed");
  await driver.tapControl("Pay and start");
  await driver.expectText("of 10 kWh paid");
  await expect(driver.getReceiptField("Receipt number")).toHaveText(`${HOME_CHARGER}, entry 0`);
});
