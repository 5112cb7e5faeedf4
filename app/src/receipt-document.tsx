/** Receipts as a document for an expense claim, to save or to print. */

import { render, type VNode } from "preact";
import { saveFile } from "./files";
import {
  formatCost,
  formatExactEnergy,
  formatMoney,
  formatPercent,
  formatTime,
  isCostBooked,
  joinDetails,
} from "./format";
import { translate } from "./languages";
import { computeDebitWh, computeEnergyWh, computeLimitWh } from "./rates";
import "./receipt-document.css";
import { type BookedReceipt, getCharger, profile, wallet } from "./state";

export function getStatusLabels() {
  return {
    pending: translate("receipt-document-pending"),
    final: translate("receipt-document-final"),
    disputed: translate("receipt-document-disputed"),
    late: translate("receipt-document-late"),
  };
}

/** By OCPI's `ConnectorType`. Other types are shown as the office has them. */
function getConnectorNames(): Record<string, string> {
  return {
    CHADEMO: "CHAdeMO",
    IEC_62196_T1: translate("receipt-document-type-1"),
    IEC_62196_T1_COMBO: "CCS 1",
    IEC_62196_T2: translate("receipt-document-type-2"),
    IEC_62196_T2_COMBO: "CCS 2",
  };
}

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
    return [
      translate("receipt-document-vat", { rate: formatPercent(rate) }),
      formatMoney(sumAmounts(taxed, "vatMinor")),
    ];
  };
  const netMinor = sumAmounts(receipts, "amountMinor") - sumAmounts(receipts, "vatMinor");
  return [...[...rates].map(describeRate), [translate("receipt-document-net"), formatMoney(netMinor)]];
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
    [translate("receipt-document-charger"), charger],
    [translate("receipt-document-address"), [site?.address, town].filter(Boolean).join(", ")],
    [
      translate("receipt-document-connector"),
      joinDetails(receipt.connector ? String(receipt.connector) : "", getConnectorNames()[standard] ?? standard),
    ],
    [translate("receipt-document-evse-id"), site?.evseId],
    [translate("receipt-document-date"), formatTime(receipt.time)],
    [translate("receipt-document-paid"), formatExactEnergy(computeLimitWh(receipt))],
    [translate("receipt-document-advanced"), advancedWh > 0 && formatExactEnergy(advancedWh)],
    [
      translate("receipt-document-charged"),
      deliveredWh !== null && formatExactEnergy(computeEnergyWh(receipt, deliveredWh)),
    ],
    [translate("receipt-document-credit-used"), receipt.rate && deliveredWh !== null && formatExactEnergy(deliveredWh)],
    [translate("receipt-document-returned"), deliveredWh !== null && formatExactEnergy(paidWh - deliveredWh)],
    [translate("common-price-per-kwh"), priceMinorPerKwh ? formatMoney(computeDebitWh(receipt, priceMinorPerKwh)) : ""],
    [deliveredWh === null ? translate("receipt-document-maximum-cost") : translate("common-cost"), formatCost(receipt)],
    ...listVatFields(deliveredWh === null ? [] : [receipt]),
    [translate("receipt-document-status"), getStatusLabels()[receipt.status]],
    [translate("receipt-document-number"), translate("receipt-document-entry", { charger, number: receipt.sequence })],
    [translate("receipt-document-seller"), seller ? `${seller.name}, ${seller.address}` : account?.cooperativeName],
    [translate("receipt-document-vat-number"), seller?.vatNumber],
  ]);
}

/** A payment is only an upper limit until its session's end is known, so the total omits it. */
export function listTotalFields(receipts: BookedReceipt[]): Field[] {
  const ended = receipts.filter((receipt) => receipt.deliveredWh !== null && receipt.status !== "disputed");
  const energyWh = ended.reduce((sum, receipt) => sum + computeEnergyWh(receipt, receipt.deliveredWh!), 0);
  const unbookedCount = ended.filter((receipt) => !isCostBooked(receipt)).length;
  return omitEmptyFields([
    [translate("receipt-document-sessions"), String(ended.length)],
    [translate("receipt-document-energy"), formatExactEnergy(energyWh)],
    [translate("receipt-document-total"), formatMoney(sumAmounts(ended, "amountMinor"))],
    ...listVatFields(ended),
    [
      translate("receipt-document-unbooked"),
      unbookedCount > 0 &&
        !wallet.value?.isGuest &&
        translate("receipt-document-unbooked-count", { count: unbookedCount, total: ended.length }),
    ],
    [
      translate("receipt-document-omitted"),
      ended.length < receipts.length &&
        translate("receipt-document-omitted-count", { count: receipts.length - ended.length }),
    ],
  ]);
}

export function buildReceiptSection(receipt: BookedReceipt): Section {
  const { account } = profile.value;
  return {
    title: translate("receipt-document-title", { cooperative: account?.cooperativeName || "Cowbridge" }),
    fields: omitEmptyFields([
      [translate("receipt-document-member"), account && `${account.name} (${account.memberId})`],
      ...listReceiptFields(receipt),
      [
        translate("receipt-document-payment-method"),
        wallet.value?.isGuest ? translate("receipt-document-voucher") : translate("receipt-document-prepaid"),
      ],
      receipt.encoded
        ? [translate("receipt-document-signature"), receipt.encoded]
        : [translate("receipt-document-source"), translate("receipt-document-books")],
    ]),
  };
}

export function saveDocument(name: string, sections: Section[]): void {
  const formatSection = ({ title, fields }: Section): string =>
    [title, ...fields.map(([label, value]) => translate("receipt-document-field", { label, value })), ""].join("\n");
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
