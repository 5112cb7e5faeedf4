import AxeBuilder from "@axe-core/playwright";
import { test as base, expect, type Page } from "@playwright/test";
import { cp, readFile } from "node:fs/promises";
import { join } from "node:path";
import { APP_DIRECTORY, Cooperative } from "../sandbox/cooperative";
import { prepareWorkerClock, shiftPageClock } from "./clock";

export const MEMBER_ID = "1001";
export const HOME_CHARGER = "Old Bridge";

/** Operates the app as a driver does. */
export class Driver {
  /** As the driver has written it down after joining. */
  recoveryCode = "";
  private clockOffsetS = 0;

  constructor(
    public page: Page,
    private readonly cooperative: Cooperative,
  ) {}

  async openRoute(path: string, parameters = {}) {
    await this.page.goto(`${this.cooperative.appUrl}/#${path}?${new URLSearchParams(parameters)}`);
  }

  async restartApp() {
    await this.page.close();
    this.page = await this.page.context().newPage();
    await this.openRoute("/");
  }

  /** Lets time pass for all processes and this phone, and restarts the app. With 0, a second phone catches up. */
  async advanceDays(dayCount: number) {
    await this.cooperative.advanceClock(dayCount * 86_400);
    await this.page.context().addInitScript(shiftPageClock, (this.cooperative.clockOffsetS - this.clockOffsetS) * 1000);
    this.clockOffsetS = this.cooperative.clockOffsetS;
    await this.page.goto("about:blank");
    await this.openRoute("/");
  }

  async tapControl(name: string) {
    const options = { name, exact: true };
    await this.page.getByRole("button", options).or(this.page.getByRole("link", options)).first().tap();
  }

  async expectText(text: string | RegExp) {
    await expect(this.page.getByRole("main")).toContainText(text);
  }

  async expectBalance(text: string) {
    await this.openRoute("/");
    await expect(this.page.getByLabel("Balance").locator(".figure")).toHaveText(text);
  }

  async acceptInvitation(url: string, chargers = [HOME_CHARGER]) {
    await this.page.goto(url);
    await this.tapControl("Join");
    for (const name of chargers) await this.page.getByRole("checkbox", { name }).check();
    await this.tapControl("Continue");
    await this.expectText("Passing a charger?");
    this.recoveryCode = await this.page.locator("p.code").innerText();
    await this.page.waitForFunction(() => navigator.serviceWorker.controller);
  }

  async confirmLockOut(recoveryCode = this.recoveryCode) {
    await this.page.getByLabel("Recovery code").fill(recoveryCode);
    await this.tapControl("Lock them out");
  }

  async joinWithCredit(chargers?: string[]) {
    await this.cooperative.addPayment(MEMBER_ID, "80.00");
    await this.acceptInvitation(await this.cooperative.inviteMember(MEMBER_ID), chargers);
    await this.expectBalance("200 kWh");
  }

  async preparePayment(kwh: number, connector = 1, charger = HOME_CHARGER) {
    await this.openRoute("/charge", { charger, connector });
    const amount = this.page.getByLabel("Charge up to");
    const confirmation = this.page.getByRole("button", { name: "Pay for another car" });
    const unseenReceipt = this.getReceiptField("Paid for");
    await expect(amount.or(confirmation).or(unseenReceipt)).toBeVisible();
    if (await unseenReceipt.isVisible()) return this.preparePayment(kwh, connector, charger);
    await expect(amount.or(confirmation)).toBeVisible();
    // The prompt disappears by itself if the earlier session ends, so a tap could wait for ever.
    await confirmation.evaluateAll((buttons) => buttons[0]?.click());
    await amount.fill(String(kwh));
  }

  async startSession(kwh: number, connector = 1) {
    await this.preparePayment(kwh, connector);
    await this.tapControl("Pay and start");
    await this.expectText("Stop charging");
  }

  /** Stops the session on screen after at least 0.2 kWh. */
  async stopSession() {
    await expect(this.page.getByLabel("Charged so far")).toHaveText(/^(0\.[3-9]|[1-9])/);
    await this.tapControl("Stop charging");
    await this.expectText("Returned to your credit");
  }

  async planStop(charger: string, kwh: number, dayCount: number) {
    await this.openRoute("/plan", { charger });
    await this.page.getByLabel("How much will you need?").fill(String(kwh));
    const timeMs = (await this.page.evaluate(() => Date.now())) + dayCount * 86_400_000;
    await this.page.getByLabel("When?").fill(new Date(timeMs).toISOString().slice(0, 10));
    await this.tapControl("Plan this stop");
    await this.expectText("Cancel this stop");
  }

  /** `minimumWh` is the value of an option: empty for the automatic choice. */
  async chooseReserve(minimumWh: string) {
    await this.openRoute("/account");
    await this.page.getByLabel("Keep for planned stops").selectOption(minimumWh);
    await this.expectText("Saved. A change can take some days.");
  }

  async saveBackup() {
    await this.openRoute("/account");
    await this.expectText("Carrying updates");
    return { name: "backup", mimeType: "", buffer: await readFile(await this.downloadFile("Save a backup")) };
  }

  async selectBackup(backup: Awaited<ReturnType<Driver["saveBackup"]>>) {
    await this.openRoute("/recover");
    await this.page.getByLabel("Choose the backup file").setInputFiles(backup);
  }

  disconnectOffice() {
    return this.page.context().route("**/api/**", (route) => route.abort());
  }

  readScreenText() {
    return this.page.getByRole("main").innerText();
  }

  async carryUpdates(charger: string) {
    await this.openRoute("/charger", { charger });
    await expect(this.page.getByRole("heading", { level: 1 })).toHaveText(charger);
    await this.tapControl("Exchange updates");
    await this.expectText("Updates exchanged. Thank you!");
  }

  async downloadFile(control: string) {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.tapControl(control)]);
    return download.path();
  }

  getReceiptField(label: string) {
    return this.page.locator(`dt:text-is("${label}") + dd`);
  }

  /** Checks the accessibility of the screen in both color schemes. SCREENSHOT_DIRECTORY also saves it. */
  async checkScreen(name: string) {
    for (const colorScheme of ["dark", "light"] as const) {
      await this.page.emulateMedia({ colorScheme });
      const axe = new AxeBuilder({ page: this.page }).setLegacyMode();
      const { violations } = await (colorScheme === "dark" ? axe.withRules("color-contrast") : axe).analyze();
      expect
        .soft(violations.flatMap(({ id, nodes }) => nodes.map((node) => `${name}: ${id}: ${node.html}`)))
        .toEqual([]);
      const directory = process.env.SCREENSHOT_DIRECTORY;
      if (directory) await this.page.screenshot({ path: join(directory, `${name}-${colorScheme}.png`) });
    }
    expect(await this.page.evaluate(() => document.documentElement.scrollWidth)).toBe(this.page.viewportSize()!.width);
  }
}

interface Fixtures {
  cooperative: Cooperative;
  driver: Driver;
  connectorCount: number;
  sampleIntervalS: number;
  /** Enables `Driver.advanceDays`. */
  hasFakeClock: boolean;
}

export const test = base.extend<Fixtures>({
  hasFakeClock: [false, { option: true }],
  connectorCount: [2, { option: true }],
  sampleIntervalS: [1, { option: true }],
  async cooperative({ connectorCount, sampleIntervalS, hasFakeClock }, use) {
    const cooperative = await Cooperative.create();
    try {
      // A copy, so that a test can publish an update.
      const appDirectory = join(cooperative.directory, "app");
      await cp(APP_DIRECTORY, appDirectory, { recursive: true, preserveTimestamps: true });
      if (hasFakeClock) await Promise.all([cooperative.installFakeClock(), prepareWorkerClock(appDirectory)]);
      await cooperative.start({ appDirectory, connectorCount, sampleIntervalS });
      await cooperative.addMember(MEMBER_ID, "Example Member");
      await use(cooperative);
    } finally {
      await cooperative.stop();
    }
  },
  async driver({ context, page, cooperative }, use) {
    const problems: string[] = [];
    context.on("weberror", (error) => problems.push(`uncaught: ${error.error()}`));
    context.on("request", (request) => {
      if (/^http/.test(request.url()) && !request.url().startsWith(cooperative.appUrl)) problems.push(request.url());
    });
    await use(new Driver(page, cooperative));
    expect(problems).toEqual([]);
  },
});
