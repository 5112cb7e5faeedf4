/** Amounts, dates and distances as the driver reads them, in the app's locale. */

import { computed, type ReadonlySignal } from "@preact/signals";
import { formatLocale, translate } from "./languages";
import { computeDebitWh } from "./rates";
import { type BookedReceipt, profile, snapshot } from "./state";
import type { Charger, Lot } from "./types";

interface Currency {
  currency: string;
  decimalPlaces: number;
}

const EARTH_RADIUS_KM = 6371;
const createNumberFormat = (options: Intl.NumberFormatOptions) =>
  computed(() => new Intl.NumberFormat(formatLocale.value, options));
const createDateFormat = (options: Intl.DateTimeFormatOptions) =>
  computed(() => new Intl.DateTimeFormat(formatLocale.value, options));
const energyFormat = createNumberFormat({ maximumFractionDigits: 1 });
const exactEnergyFormat = createNumberFormat({ maximumFractionDigits: 3 });
const inputFormat = createNumberFormat({ maximumFractionDigits: 3, useGrouping: false, numberingSystem: "latn" });
const percentFormat = createNumberFormat({ style: "percent", maximumFractionDigits: 2 });
const dayFormat = createDateFormat({ weekday: "short", day: "numeric", month: "short" });
const dateFormat = createDateFormat({ dateStyle: "medium" });
const timeFormat = createDateFormat({ dateStyle: "medium", timeStyle: "short" });
let moneyFormat: ReadonlySignal<Intl.NumberFormat> | undefined;

/** Formats the text of an amount field, which `parseAmountWh` reads back. */
export function formatInputKwh(amountWh: number): string {
  return inputFormat.value.format(amountWh / 1000);
}

export function formatPercent(basisPoints: number): string {
  return percentFormat.value.format(basisPoints / 10_000);
}

export function formatEnergy(amountWh: number): string {
  return `${energyFormat.value.format(amountWh / 1000)}\u00a0kWh`;
}

export function formatExactEnergy(amountWh: number): string {
  return `${exactEnergyFormat.value.format(amountWh / 1000)}\u00a0kWh`;
}

/** A cooperative's currency never changes. */
export function formatCurrency(amountMinor: number, { currency, decimalPlaces }: Currency): string {
  if (moneyFormat?.value.resolvedOptions().currency !== currency) {
    moneyFormat = createNumberFormat({
      style: "currency",
      currency,
      minimumFractionDigits: decimalPlaces,
    });
  }
  return moneyFormat.value.format(Math.round(amountMinor) / 10 ** decimalPlaces);
}

/** Returns an empty string until the office has named the currency, as after a restore without internet. */
export function formatMoney(amountMinor: number): string {
  const account = profile.value.account;
  return account ? formatCurrency(amountMinor, account) : "";
}

/** Formats what `amountWh` of the driver's credit was bought for, on average. */
export function formatValue(amountWh: number): string {
  const account = profile.value.account;
  if (!account) return "";
  const amount = formatMoney((amountWh * account.creditPriceMinorPerKwh) / 1000);
  return account.isCreditPriceUniform ? amount : translate("format-estimate", { amount });
}

export function formatBalanceValue(): string {
  const projection = snapshot.value?.projection;
  return projection ? formatMoney(projection.balanceMinor) : "";
}

/** Formats the value of the first `amountWh` of `lots`, and of any rest at the current price. */
function formatOldestValue(lots: Lot[], amountWh: number): string {
  let [restWh, valueMinor] = [amountWh, 0];
  for (const lot of lots) {
    const partWh = Math.min(restWh, lot.energy_wh);
    valueMinor += (lot.value_minor * partWh) / lot.energy_wh;
    restWh -= partWh;
  }
  return formatMoney(valueMinor + (restWh * (profile.value.account?.priceMinorPerKwh ?? 0)) / 1000);
}

/** Formats what a new session would cost that takes `amountWh` of credit. */
export function formatNextCost(amountWh: number): string {
  return formatOldestValue(snapshot.value?.projection?.lots ?? [], amountWh);
}

export function formatRunningCost(receipt: BookedReceipt, deliveredWh: number): string {
  return formatOldestValue(receipt.lots ?? [], computeDebitWh(receipt, deliveredWh));
}

/** Returns whether the office has booked the session with its close, so that its cost cannot change. */
export function isCostBooked({ amountMinor, lots }: BookedReceipt): boolean {
  return amountMinor !== undefined && !lots;
}

export function formatCost(receipt: BookedReceipt): string {
  if (receipt.amountMinor === undefined) return "";
  const isEstimate = !isCostBooked(receipt) && snapshot.value?.projection?.isEstimate;
  const amount = formatMoney(receipt.amountMinor);
  return isEstimate ? translate("format-estimate", { amount }) : amount;
}

export function formatDate(time: number): string {
  return dateFormat.value.format(time * 1000);
}

export function formatDay(time: number): string {
  return dayFormat.value.format(time * 1000);
}

export function formatTime(time: number): string {
  return timeFormat.value.format(time * 1000);
}

/** Formats the great-circle distance, or returns an empty string if a position is unknown. */
export function formatDistance({ position: start }: Charger, { position: end }: Charger): string {
  if (!start || !end) return "";
  const radiansPerDegree = Math.PI / 180;
  const computeHaversine = (degrees: number): number => Math.sin((degrees * radiansPerDegree) / 2) ** 2;
  const scale = Math.cos(start[0] * radiansPerDegree) * Math.cos(end[0] * radiansPerDegree);
  const haversine = computeHaversine(end[0] - start[0]) + scale * computeHaversine(end[1] - start[1]);
  const distance = energyFormat.value.format(2 * EARTH_RADIUS_KM * Math.asin(Math.sqrt(haversine)));
  return translate("format-distance", { distance });
}

export function joinDetails(...details: (string | false | undefined)[]): string {
  return details.filter(Boolean).join(" · ");
}
