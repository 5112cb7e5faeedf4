/** Receipts as a document for an expense claim, to save or to print. */

import { render, type VNode } from "preact";
import { saveFile } from "./files";
import { formatCost, formatExactEnergy, formatMoney, formatTime, isCostBooked, joinDetails } from "./format";
import { computeDebitWh, computeEnergyWh, computeLimitWh } from "./rates";
import "./receipt-document.css";
import { type BookedReceipt, getCharger, profile, wallet } from "./state";

export const STATUS_LABELS = {
  pending: "Being confirmed",
  final: "Confirmed",
  disputed: "Disputed",
  late: "Up to the office",
} as const;
/** By OCPI's `ConnectorType`. Other types are shown as the office has them. */
const CONNECTOR_NAMES: Record<string, string> = {
  CHADEMO: "CHAdeMO",
  IEC_62196_T1: "Type 1",
  IEC_62196_T1_COMBO: "CCS 1",
  IEC_62196_T2: "Type 2",
  IEC_62196_T2_COMBO: "CCS 2",
};
const rateFormat = new Intl.NumberFormat(undefined, { style: "percent", maximumFractionDigits: 2 });

export type Field = [label: string, value: string];

export interface Section {
  title: string;
  fields: Field[];
}

function omitEmptyFields(fields: [string, string | false | null | undefined][]): Field[] {
  return fields.filter((field): field is Field => Boolean(field[1]));
}

function sumAmounts(receipts: BookedReceipt[], key: "amountMinor" | "vatMinor"): number {
  return receipts.reduce((sum, receipt) => sum + (receipt[key] ?? 0), 0);
}

function listVatFields(receipts: BookedReceipt[]): Field[] {
  const rates = new Set(receipts.flatMap((receipt) => receipt.vatBasisPoints ?? []));
  if (rates.size === 0) return [];
  const describeRate = (rate: number): Field => {
    const taxed = receipts.filter((receipt) => receipt.vatBasisPoints === rate);
    return [`VAT included, ${rateFormat.format(rate / 10_000)}`, formatMoney(sumAmounts(taxed, "vatMinor"))];
  };
  const netMinor = sumAmounts(receipts, "amountMinor") - sumAmounts(receipts, "vatMinor");
  return [...[...rates].map(describeRate), ["Without VAT", formatMoney(netMinor)]];
}

export function listReceiptFields(receipt: BookedReceipt): Field[] {
  const { paidWh, deliveredWh, advancedWh, priceMinorPerKwh } = receipt;
  const { account } = profile.value;
  const charger = getCharger(receipt.charger).name;
  const site = account?.sites?.find((candidate) => candidate.charger === receipt.charger);
  const seller = account?.sellers?.filter(({ period }) => period <= (receipt.period ?? Infinity)).at(-1);
  const town = [site?.postalCode, site?.city].filter(Boolean).join(" ");
  const standard = site?.connectorStandard ?? "";
  return omitEmptyFields([
    ["Charger", charger],
    ["Address", [site?.address, town].filter(Boolean).join(", ")],
    [
      "Connector",
      joinDetails(receipt.connector ? String(receipt.connector) : "", CONNECTOR_NAMES[standard] ?? standard),
    ],
    ["Charge point ID", site?.evseId],
    ["Date", formatTime(receipt.time)],
    ["Paid for", formatExactEnergy(computeLimitWh(receipt))],
    ["Advanced by the charger", advancedWh > 0 && formatExactEnergy(advancedWh)],
    ["Charged", deliveredWh !== null && formatExactEnergy(computeEnergyWh(receipt, deliveredWh))],
    ["Credit used", receipt.rate && deliveredWh !== null && formatExactEnergy(deliveredWh)],
    ["Returned to your credit", deliveredWh !== null && formatExactEnergy(paidWh - deliveredWh)],
    ["Price per kWh", priceMinorPerKwh ? formatMoney(computeDebitWh(receipt, priceMinorPerKwh)) : ""],
    [deliveredWh === null ? "Cost at most" : "Cost", formatCost(receipt)],
    ...listVatFields(deliveredWh === null ? [] : [receipt]),
    ["Status", STATUS_LABELS[receipt.status]],
    ["Receipt number", `${charger}, entry ${receipt.sequence}`],
    ["Seller", seller ? `${seller.name}, ${seller.address}` : account?.cooperativeName],
    ["VAT number", seller?.vatNumber],
  ]);
}

/** A payment is only an upper limit until its session's end is known, so the total omits it. */
export function listTotalFields(receipts: BookedReceipt[]): Field[] {
  const ended = receipts.filter((receipt) => receipt.deliveredWh !== null && receipt.status !== "disputed");
  const energyWh = ended.reduce((sum, receipt) => sum + computeEnergyWh(receipt, receipt.deliveredWh!), 0);
  const unbookedCount = ended.filter((receipt) => !isCostBooked(receipt)).length;
  return omitEmptyFields([
    ["Sessions", String(ended.length)],
    ["Energy", formatExactEnergy(energyWh)],
    ["Total", formatMoney(sumAmounts(ended, "amountMinor"))],
    ...listVatFields(ended),
    [
      "Not booked by the office yet",
      unbookedCount > 0 && !wallet.value?.isGuest && `${unbookedCount} of ${ended.length}`,
    ],
    ["Not in the total", ended.length < receipts.length && `${receipts.length - ended.length} unfinished or disputed`],
  ]);
}

export function buildReceiptSection(receipt: BookedReceipt): Section {
  const { account } = profile.value;
  return {
    title: `${account?.cooperativeName || "Cowbridge"}: charging receipt`,
    fields: omitEmptyFields([
      ["Member", account && `${account.name} (${account.memberId})`],
      ...listReceiptFields(receipt),
      ["Paid with", wallet.value?.isGuest ? "Voucher" : "Prepaid credit"],
      receipt.encoded ? ["Signed by the charger", receipt.encoded] : ["Source", "The cooperative's books"],
    ]),
  };
}

export function saveDocument(name: string, sections: Section[]): void {
  const formatSection = ({ title, fields }: Section): string =>
    [title, ...fields.map((field) => field.join(": ")), ""].join("\n");
  saveFile(`${name}.txt`, new Blob([sections.map(formatSection).join("\n")], { type: "text/plain;charset=utf-8" }));
}

/** The browser's print dialog also saves a PDF. */
export function printDocument(sections: Section[]): void {
  document.getElementById("printout")?.remove();
  const container = document.body.appendChild(Object.assign(document.createElement("div"), { id: "printout" }));
  const renderSection = ({ title, fields }: Section): VNode => (
    <section>
      <h2>{title}</h2>
      <FieldList fields={fields} />
    </section>
  );
  render(sections.map(renderSection), container);
  // On phones `print` can return before the dialog has read the page, so the document stays until the screen changes.
  addEventListener("hashchange", () => container.remove(), { once: true });
  print();
}

export function FieldList({ fields }: { fields: Field[] }): VNode {
  return (
    <dl class="card">
      {fields.map(([label, value]) => (
        <div key={label}>
          <dt>{label}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}
