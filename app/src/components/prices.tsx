/** A charger's prices. A cooperative without tariffs shows none of this. */

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useEffect } from "preact/hooks";
import { formatCurrency, formatExactEnergy } from "../format";
import { translate } from "../languages";
import { computeEnergyWh } from "../rates";
import { currentTime } from "../sessions";
import { snapshot, worker } from "../state";
import type { ConnectorPrice } from "../types";
import { Label } from "./layout";

/** Returns `undefined` until the wallet has answered. It follows the clock, and the tariffs that the wallet learns. */
export function usePrices(charger: number): ConnectorPrice[] | undefined {
  const prices = useSignal<ConnectorPrice[] | undefined>(undefined);
  useEffect(
    () => void worker.listPrices(charger).then((list) => (prices.value = list)),
    [charger, Math.floor(currentTime.value / 60), snapshot.value],
  );
  return prices.value;
}

export function findPrice(prices: ConnectorPrice[] | undefined, connector?: number): ConnectorPrice | undefined {
  return prices?.findLast((price) => price.connector === connector || price.connector === 0);
}

function formatSchedule(price: ConnectorPrice): string | undefined {
  if (price.windows.length === 0) return undefined;
  const windows = price.windows.map(([times, priceMinor]) => `${times} ${formatCurrency(priceMinor, price)}`);
  return translate("prices-schedule", {
    windows: windows.join(", "),
    amount: formatCurrency(price.standardPriceMinorPerKwh, price),
  });
}

function PriceRow({ title, price }: { title: string; price: ConnectorPrice }): VNode {
  return (
    <li class="row">
      <Label title={title} detail={formatSchedule(price)} />
      <strong>{formatCurrency(price.rate.priceMinorPerKwh, price)}</strong>
    </li>
  );
}

export function ChargerPrices({ charger }: { charger: number }): VNode | null {
  const [common, ...specific] = usePrices(charger) ?? [];
  if (!common) return null;
  return (
    <ul class="card" aria-label={translate("common-price")}>
      {specific.map((price) => (
        <PriceRow
          key={price.connector}
          title={translate("prices-connector", { number: price.connector })}
          price={price}
        />
      ))}
      <PriceRow
        title={specific.length > 0 ? translate("prices-other-connectors") : translate("common-price-per-kwh")}
        price={common}
      />
    </ul>
  );
}

/** `debitWh` is the most credit that the payment takes. */
export function PurchasePrice({ price, debitWh }: { price: ConnectorPrice; debitWh: number }): VNode {
  const { priceMinorPerKwh, baseMinorPerKwh } = price.rate;
  return (
    <>
      <ul class="card" aria-label={translate("common-price")}>
        <PriceRow title={translate("common-price-per-kwh")} price={price} />
      </ul>
      {debitWh > 0 && priceMinorPerKwh !== baseMinorPerKwh && (
        <p class="hint">
          {translate("prices-debit", {
            energy: formatExactEnergy(computeEnergyWh(price, debitWh)),
            credit: formatExactEnergy(debitWh),
          })}
        </p>
      )}
    </>
  );
}
