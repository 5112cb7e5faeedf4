/** Files that the driver saves and opens: backups and receipts. */

import { AppError } from "./errors";
import { formatCost, formatExactEnergy, formatTime } from "./format";
import { requestPersistence, syncInBackground } from "./office";
import { type BookedReceipt, getCharger, profile, refreshState, updateProfile, worker } from "./state";

export const STATUS_LABELS = { pending: "Being confirmed", final: "Confirmed", disputed: "Disputed" } as const;
/** A backup of a full-size cooperative has about 0.15 MB. */
const MAX_BACKUP_BYTES = 20_000_000;
/** Safari reads the object URL only after the driver has confirmed the download. */
const DOWNLOAD_TIMEOUT_MS = 120_000;

function saveFile(name: string, contents: Blob): void {
  const href = URL.createObjectURL(contents);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
}

export async function saveBackup(): Promise<void> {
  const contents = new Blob([await worker.createBackup()], { type: "application/octet-stream" });
  saveFile(`cowbridge-${new Date().toISOString().slice(0, 10)}.backup`, contents);
  await updateProfile({ backupTime: Date.now() / 1000 });
}

export async function restoreBackup(file: File): Promise<void> {
  if (file.size > MAX_BACKUP_BYTES) throw new AppError("InvalidBackup");
  await worker.restoreWallet(new Uint8Array(await file.arrayBuffer()));
  // The backup holds what the wallet has learned about the driver's chargers.
  await worker.updateProfile({ backupTime: file.lastModified / 1000, usualChargers: [], isRevoked: false });
  await refreshState();
  void requestPersistence();
  syncInBackground();
}

export function listReceiptFields(receipt: BookedReceipt): [label: string, value: string][] {
  const { paidWh, deliveredWh, advancedWh } = receipt;
  const charger = getCharger(receipt.charger).name;
  const fields: [string, string | false][] = [
    ["Charger", charger],
    ["Date", formatTime(receipt.time)],
    ["Paid for", formatExactEnergy(paidWh)],
    ["Advanced by the charger", advancedWh > 0 && formatExactEnergy(advancedWh)],
    ["Charged", deliveredWh !== null && formatExactEnergy(deliveredWh)],
    ["Returned to your credit", deliveredWh !== null && formatExactEnergy(paidWh - deliveredWh)],
    [deliveredWh === null ? "Cost at most" : "Cost", formatCost(receipt)],
    ["Status", STATUS_LABELS[receipt.status]],
    ["Receipt number", `${charger}, entry ${receipt.sequence}`],
  ];
  return fields.filter((field): field is [string, string] => Boolean(field[1]));
}

export function saveReceipts(name: string, receipts: BookedReceipt[]): void {
  const { account } = profile.value;
  const formatReceipt = (receipt: BookedReceipt): string =>
    [
      `${account?.cooperativeName || "Cowbridge"}: charging receipt`,
      ...(account ? [`Member: ${account.name} (${account.memberId})`] : []),
      ...listReceiptFields(receipt).map((field) => field.join(": ")),
      `Signed by the charger: ${receipt.encoded}\n`,
    ].join("\n");
  saveFile(`${name}.txt`, new Blob([receipts.map(formatReceipt).join("\n")], { type: "text/plain;charset=utf-8" }));
}
