/** Converts between energy and credit for the screen, as `Rate` in `crates/core/protocol` does for the payment. */

import type { Receipt, TariffRate } from "./types";

const STEP_WH = 100;
export const BASE_RATE: TariffRate = { priceMinorPerKwh: 1, baseMinorPerKwh: 1 };

/** Returns the energy that `debitWh` of credit buys at the rate of a receipt or a price. */
export function computeEnergyWh({ rate }: Pick<Receipt, "rate">, debitWh: number): number {
  return rate ? Math.round((debitWh * rate.baseMinorPerKwh) / rate.priceMinorPerKwh) : debitWh;
}

/** Returns the credit that `energyWh` takes. */
export function computeDebitWh({ rate }: Pick<Receipt, "rate">, energyWh: number): number {
  return rate ? (energyWh * rate.priceMinorPerKwh) / rate.baseMinorPerKwh : energyWh;
}

/** Returns the most credit that the wallet pays for a request of `energyWh`. */
export function computeAuthorizationWh(rate: TariffRate, energyWh: number): number {
  const debitWh = Math.floor(computeDebitWh({ rate }, energyWh));
  return rate.priceMinorPerKwh === rate.baseMinorPerKwh || debitWh < STEP_WH ? debitWh : debitWh - (debitWh % STEP_WH);
}

/** Returns the energy that the payment buys. */
export function computeLimitWh(receipt: Receipt): number {
  return computeEnergyWh(receipt, receipt.paidWh);
}
