/** What `scripts/try-app` runs: a cooperative with two members, one of them with two phones, and couriers that carry its updates around. */

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Cooperative } from "./cooperative";

const MEMBER_ID = "1001";
const BAKERY_ID = "1002";
const PAYMENT_AMOUNT = "80.00";
const COURIER_INTERVAL_MS = 2000;

async function runCourier(cooperative: Cooperative, name: string, route: string[]): Promise<never> {
  await cooperative.runCommand("phone", "--directory", name, "init", "office/roster");
  for (;;) {
    for (const address of route) {
      await sleep(COURIER_INTERVAL_MS);
      await cooperative.runCommand("phone", "--directory", name, "plug-in", address);
    }
  }
}

async function runSandbox(cooperative: Cooperative): Promise<void> {
  await cooperative.start();
  const setTariff = (name: string, price: number, payout: number, ...options: string[]): Promise<unknown> =>
    cooperative.runOffice(
      "tariff",
      "set",
      name,
      `--price-minor-per-kwh=${price}`,
      `--payout-minor-per-kwh=${payout}`,
      ...options,
    );
  await setTariff("fast", 60, 45);
  await setTariff("night", 40, 30, "--window=22:00-06:00,30,22");
  await cooperative.runOffice("tariff", "assign", "fast", "Old Bridge", "Quarry", "--connector=2");
  await cooperative.runOffice("tariff", "assign", "night", "Sawmill", "Mountain Inn");
  await cooperative.addMember(MEMBER_ID, "Example Member");
  await cooperative.addPayment(MEMBER_ID, PAYMENT_AMOUNT);
  const { sheetPath, vouchers } = await cooperative.issueVouchers("Mountain Inn", 5);
  await cooperative.addMember(BAKERY_ID, "Example Bakery");
  await cooperative.addPayment(BAKERY_ID, "300.00");
  const inviteVan = async (...options: string[]): Promise<string> =>
    (await cooperative.runOffice<{ url: string }>("phones", "invite", BAKERY_ID, ...options)).url;
  const languagePath = await cooperative.addSampleLanguage();
  const labelOptions = ["--config=Sawmill/charger.toml", `--app-url=${cooperative.appUrl}`, "--language=de-CH,fr-CH"];
  await cooperative.runCommand("charger", "labels", ...labelOptions);
  const password = await readFile(join(cooperative.directory, "office/console-password"), "utf8");
  console.log(`An office, four chargers with simulated stations, and two couriers are running in ${cooperative.directory}.

App:     ${await cooperative.inviteMember(MEMBER_ID)}
${/^Console: \S+/m.exec(cooperative.officeOutput)![0]} (login treasurer, password ${password.trim()})

Open the app in Chrome or Chromium, and join. CHF ${PAYMENT_AMOUNT} is waiting for you.
There is no Wi-Fi to join: tap a charger, then "Charge here", and use connector 1 or 2.
Connector 2 costs more at Old Bridge and Quarry, and the other two chargers have a night rate: see Prices in the console.
The village shop sells vouchers for Mountain Inn: ${sheetPath}
Add the code ${vouchers[0]!.code} under "Add credit", or be a guest in a private window:
${vouchers[1]!.url}
A bakery has paid CHF 300.00 for two vans. Open each link in another browser profile, and see Account, Your phones.
Van 1:   ${await inviteVan("Van 1")}
Van 2:   ${await inviteVan("Van 2", "--monthly-limit=50")} (CHF 50.00 a month)
The app is in English, German, French and Italian: see Language, on its first screen and under Account.
A file adds a few texts in Romansh. Edit it, and reload the app: ${languagePath}
Labels in two languages: ${join(cooperative.directory, "labels.html")}
Press Enter to book another bank transfer, or Ctrl+C to stop and delete everything.`);
  const bookPayments = async (): Promise<void> => {
    const lines = createInterface(process.stdin)[Symbol.asyncIterator]();
    while (!(await lines.next()).done) {
      await cooperative.addPayment(MEMBER_ID, PAYMENT_AMOUNT);
      console.log(`Booked CHF ${PAYMENT_AMOUNT}.`);
    }
  };
  const route = [...cooperative.chargerAddresses.values(), cooperative.officeAddress];
  await Promise.all([
    runCourier(cooperative, "courier-1", route),
    runCourier(cooperative, "courier-2", route.toReversed()),
    bookPayments(),
  ]);
}

const cooperative = await Cooperative.create();
try {
  await Promise.race([runSandbox(cooperative), ...["SIGINT", "SIGTERM", "SIGHUP"].map((name) => once(process, name))]);
} finally {
  await cooperative.stop();
}
process.exit();
