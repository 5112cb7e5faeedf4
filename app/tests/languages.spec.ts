import { FluentResource } from "@fluent/bundle";
import { expect, type Page } from "@playwright/test";
import { readFileSync } from "node:fs";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { HOME_CHARGER, MEMBER_ID, test } from "./fixtures";

/** Returns a function that gives the text of a message without variables. */
function readMessages(locale: string) {
  const path = join(import.meta.dirname, `../../locales/app/${locale.slice(0, 2)}.ftl`);
  const { body } = new FluentResource(readFileSync(path, "utf8"));
  return (id: string) => body.find((message) => message.id === id)!.value as string;
}

/** Returns the elements that leave the viewport, and the controls whose content leaves them. */
function listOverflows(page: Page) {
  return page.evaluate(() => {
    const hasOverflow = (element: Element) => {
      const { left, right, width } = element.getBoundingClientRect();
      const isClipped =
        element.scrollWidth > element.clientWidth + 1 || element.scrollHeight > element.clientHeight + 1;
      return width > 0 && (left < 0 || right > 320 || (element.matches("button, .button, nav a") && isClipped));
    };
    return [...document.querySelectorAll("html, main *:not(svg *), nav, nav a")]
      .filter(hasOverflow)
      .map((it) => it.outerHTML.slice(0, 200));
  });
}

/** Returns the words of headings, buttons and receipts that are split across lines. */
function listSplitWords(page: Page) {
  return page.evaluate(() => {
    const isSplit = (node: Node, match: RegExpExecArray) => {
      const range = new Range();
      range.setStart(node, match.index);
      range.setEnd(node, match.index + match[0].length);
      return range.getClientRects().length > 1;
    };
    return [...document.querySelectorAll("h1, button, .button, dt, dd")]
      .flatMap((element) => [...element.childNodes].filter((node) => node instanceof Text))
      .flatMap((node) =>
        [...node.data.matchAll(/[^ -]+/g)].filter((match) => isSplit(node, match)).map(([word]) => word),
      );
  });
}

for (const [locale, price, typedKwh, shownKwh] of [
  ["en-GB", /CHF\s0\.60/, "12.5", "12.5"],
  ["de-DE", /0,60\sCHF/, "12,5", "12,5"],
  ["de-CH", /CHF\s0\.60/, "12,5", "12.5"],
  ["fr-FR", /0,60\sCHF/, "12.5", "12,5"],
  ["it-IT", /0,60\sCHF/, "12,5", "12,5"],
] as const) {
  test.describe(locale, () => {
    test.use({ locale, viewport: { width: 320, height: 568 } });

    test("a driver pays on a small phone in its language", async ({ cooperative, driver }) => {
      const [getText, { page }] = [readMessages(locale), driver];
      const checkScreen = async (name: string, id: string) => {
        await driver.expectText(getText(id));
        expect(await listOverflows(page), name).toEqual([]);
        expect(await listSplitWords(page), name).toEqual([]);
        const directory = process.env.SCREENSHOT_DIRECTORY;
        if (directory) await page.screenshot({ path: join(directory, `${locale}-${name}.png`), fullPage: true });
      };
      const tariff = ["fast", "--price-minor-per-kwh=60", "--payout-minor-per-kwh=20"];
      await cooperative.runOffice("tariff", "set", ...tariff);
      await cooperative.runOffice("tariff", "assign", "fast", HOME_CHARGER);
      await cooperative.addPayment(MEMBER_ID, "80.00");
      await page.goto(await cooperative.inviteMember(MEMBER_ID));
      await checkScreen("welcome", "welcome-title");
      await expect(page.locator("html")).toHaveAttribute("lang", locale);
      await driver.tapControl(getText("welcome-join"));
      await page.getByRole("checkbox", { name: HOME_CHARGER }).check();
      await driver.tapControl(getText("usual-chargers-continue"));
      await checkScreen("home", "notices-arrived");
      await driver.tapControl(getText("common-add-credit"));
      await checkScreen("top-up", "top-up-check");
      await driver.openRoute("/scan");
      await checkScreen("scan", "scan-skip");

      await driver.openRoute("/charge", { charger: HOME_CHARGER, connector: 3 });
      await page.getByLabel(getText("pay-amount")).fill("399");
      await checkScreen("pay-too-much", "pay-exceeds-credit");
      await page.getByLabel(getText("pay-amount")).fill(typedKwh);
      await driver.tapControl(getText("pay-start"));
      await checkScreen("refusal", "refusal-connector");
      await driver.tapControl(getText("common-retry"));
      await page.getByLabel(getText("pay-connector")).fill("1");
      await expect(page.getByLabel(getText("common-price"), { exact: true })).toContainText(price);
      await checkScreen("pay", "pay-start");
      await driver.tapControl(getText("pay-start"));
      await checkScreen("session", "session-stop");
      await driver.tapControl(getText("session-stop"));
      await checkScreen("receipt", "receipt-document-returned");
      const receipt = await readFile(await driver.downloadFile(getText("receipts-save")), "utf8");
      // The charger sells credit in steps of 100 Wh, which buy up to 67 Wh less than was typed.
      const paidKwh = `${shownKwh.slice(0, 3)}(467|5)`.replace(".", "\\.");
      expect(receipt).toMatch(new RegExp(`${getText("receipt-document-paid")}\\s?: ${paidKwh}\\skWh`));
    });
  });
}

test.describe("a phone in a language that the app lacks", () => {
  test.use({ locale: "rm-CH" });

  test("gets it from a file at the office, and keeps it without internet", async ({ cooperative, driver }) => {
    const expectTitle = (title: string) => expect(driver.page.getByRole("heading", { level: 1 })).toHaveText(title);
    await driver.acceptInvitation(await cooperative.inviteMember(MEMBER_ID));
    await expectTitle("Your credit");
    await expect(driver.page.locator("html")).toHaveAttribute("lang", "en");
    const path = await cooperative.addSampleLanguage();
    await writeFile(join(path, "../de.ftl"), "common-your-credit = Mein <b>Guthaben</b>\n");
    await driver.restartApp();
    await expectTitle("Voss credit");
    await driver.expectText("Passing a charger?");
    await expect(driver.page.locator("html")).toHaveAttribute("lang", "rm-CH");

    await writeFile(path, "common-your-credit = { $credit }\n");
    expect((await fetch(`${cooperative.appUrl}/api/v1/languages`)).status).toBe(503);
    await expect(cooperative.runOffice("languages", "list")).rejects.toThrow(
      /rm\.ftl: line 1, message common-your-credit/,
    );
    await cooperative.stopOffice();
    await driver.restartApp();
    await expectTitle("Voss credit");
    await driver.tapControl("Conto");
    const setting = driver.page.getByLabel("Lingua");
    await expect(setting.getByRole("option")).toHaveText([
      "As on this phone",
      "Deutsch",
      "English",
      "Français",
      "Italiano",
      "Rumantsch",
    ]);
    await setting.selectOption("de");
    await driver.expectText("ausser Sie haben seither");
    await driver.restartApp();
    await expectTitle("Mein <b>Guthaben</b>");
    await expect(driver.page.locator("html")).toHaveAttribute("lang", "de-CH");
  });
});
