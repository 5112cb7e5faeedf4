/** Amounts, dates and distances as the driver reads them, in the phone's locale. */

import { computed } from "@preact/signals";
import { type BookedReceipt, profile } from "./state";
import type { Charger } from "./types";

const EARTH_RADIUS_KM = 6371;
const energyFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 1 });
const exactEnergyFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 3 });
const dayFormat = new Intl.DateTimeFormat(undefined, { weekday: "short", day: "numeric", month: "short" });
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const moneyFormat = computed(() => {
  const { currency, decimalPlaces } = profile.value.account!;
  return new Intl.NumberFormat(undefined, { style: "currency", currency, minimumFractionDigits: decimalPlaces });
});

export function formatEnergy(amountWh: number): string {
  return `${energyFormat.format(amountWh / 1000)}\u00a0kWh`;
}

export function formatExactEnergy(amountWh: number): string {
  return `${exactEnergyFormat.format(amountWh / 1000)}\u00a0kWh`;
}

/** Returns an empty string until the office has named the currency, as after a restore without internet. */
export function formatMoney(amountMinor: number): string {
  const account = profile.value.account;
  if (!account) return "";
  return moneyFormat.value.format(Math.round(amountMinor) / 10 ** account.decimalPlaces);
}

/** Formats what `amountWh` of the driver's credit was bought for. */
export function formatValue(amountWh: number): string {
  const account = profile.value.account;
  if (!account) return "";
  const value = formatMoney((amountWh * account.creditPriceMinorPerKwh) / 1000);
  return account.isCreditPriceUniform ? value : `about ${value}`;
}

export function formatCost({ amountMinor, deliveredWh, paidWh }: BookedReceipt): string {
  return amountMinor === undefined ? formatValue(deliveredWh ?? paidWh) : formatMoney(amountMinor);
}

export function formatDay(time: number): string {
  return dayFormat.format(time * 1000);
}

export function formatTime(time: number): string {
  return timeFormat.format(time * 1000);
}

/** Formats the great-circle distance, or returns an empty string if a position is unknown. */
export function formatDistance({ position: start }: Charger, { position: end }: Charger): string {
  if (!start || !end) return "";
  const radiansPerDegree = Math.PI / 180;
  const computeHaversine = (degrees: number): number => Math.sin((degrees * radiansPerDegree) / 2) ** 2;
  const scale = Math.cos(start[0] * radiansPerDegree) * Math.cos(end[0] * radiansPerDegree);
  const haversine = computeHaversine(end[0] - start[0]) + scale * computeHaversine(end[1] - start[1]);
  return `${energyFormat.format(2 * EARTH_RADIUS_KM * Math.asin(Math.sqrt(haversine)))}\u00a0km away`;
}

export function joinDetails(...details: (string | false | undefined)[]): string {
  return details.filter(Boolean).join(" · ");
}
