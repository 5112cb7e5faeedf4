import { createPublicKey, verify } from "node:crypto";
import { readFile } from "node:fs/promises";
import { expect } from "@playwright/test";
import { test } from "./fixtures";

test("a receipt exports the readings that the meter has signed", async ({ driver }) => {
  await driver.joinWithCredit();
  await driver.startSession(20);
  await expect(driver.page.getByRole("button", { name: "Save signed meter values" })).toBeHidden();
  await driver.stopSession();
  const xml = await readFile(await driver.downloadFile("Save signed meter values"), "utf8");
  const [ocmf, key] = await driver.page.evaluate((text) => {
    const root = new DOMParser().parseFromString(text, "application/xml");
    return ["signedData", "publicKey"].map((name) => root.querySelector(name)!.textContent);
  }, xml);
  const [, payload, signature] = ocmf.split("|");
  const publicKey = createPublicKey({ key: Buffer.from(key, "hex"), format: "der", type: "spki" });
  expect(verify("sha256", Buffer.from(payload), publicKey, Buffer.from(JSON.parse(signature).SD, "hex"))).toBe(true);
  const [begin, end] = JSON.parse(payload).RD;
  const chargedKwh = parseFloat((await driver.getReceiptField("Charged").textContent())!);
  expect((end.RV - begin.RV) / 1000).toBeCloseTo(chargedKwh, 1);
});
