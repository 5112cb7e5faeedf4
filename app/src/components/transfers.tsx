/** Tells the driver which credit moves, before it leaves and when it has left. */

import type { VNode } from "preact";
import { purchaseOutcome } from "../charging";
import { formatDay, formatEnergy } from "../format";
import { translate } from "../languages";
import { getCharger, sumCredit, wallet } from "../state";
import type { Receipt, Transit } from "../types";
import { Notice } from "./layout";

function formatNames(chargers: number[]): string {
  return [...new Set(chargers)].map((charger) => getCharger(charger).name).join(", ");
}

function formatDestinations(transits: Transit[]): string {
  return formatNames(transits.map(({ charger }) => charger));
}

/** What follows from a change of the usual chargers. Only credit that any charger can send has a date. */
export function RelocationNotices(): VNode {
  const { relocations, awaitedRelocations } = wallet.value!;
  const unconfirmed = relocations.filter(({ unconfirmedWh }) => unconfirmedWh > 0);
  const unconfirmedWh = unconfirmed.reduce((sum, relocation) => sum + relocation.unconfirmedWh, 0);
  const confirmedWh = sumCredit(relocations) - unconfirmedWh;
  return (
    <>
      {relocations[0] && (
        <Notice
          kind="info"
          title={translate("transfers-planned", {
            energy: formatEnergy(sumCredit(relocations)),
            chargers: formatDestinations(relocations),
          })}
        >
          {confirmedWh > 0 &&
            (unconfirmedWh > 0
              ? `${translate("transfers-send-part", { energy: formatEnergy(confirmedWh) })} `
              : `${translate("transfers-send-all")} `)}
          {confirmedWh > 0 && `${translate("transfers-expected", { date: formatDay(relocations[0].arrivalTime) })} `}
          {unconfirmedWh > 0 &&
            (confirmedWh > 0
              ? `${translate("transfers-unconfirmed-part", { energy: formatEnergy(unconfirmedWh) })} `
              : `${translate("transfers-unconfirmed-all")} `)}
          {unconfirmedWh > 0 &&
            `${translate("transfers-unconfirmed-hint", { chargers: formatNames(unconfirmed.map(({ source }) => source)) })} `}
          {translate("transfers-usable")}
        </Notice>
      )}
      {awaitedRelocations.length > 0 && (
        <Notice
          kind="info"
          title={translate("transfers-awaited", {
            energy: formatEnergy(sumCredit(awaitedRelocations)),
            chargers: formatDestinations(awaitedRelocations),
          })}
        >
          {translate("transfers-awaited-hint")}
        </Notice>
      )}
    </>
  );
}

/** Whether an exchange of updates sends credit for the planned stops or the usual chargers. */
export function hasUnsentCredit(): boolean {
  const { plans, relocations } = wallet.value!;
  return relocations.length > 0 || plans.some(({ unsentWh, unconfirmedWh }) => unsentWh + unconfirmedWh > 0);
}

export function SentCreditNotice({ transfers }: { transfers: Transit[] }): VNode | null {
  if (transfers.length === 0) return null;
  return (
    <Notice
      kind="info"
      title={translate("transfers-sent", {
        energy: formatEnergy(sumCredit(transfers)),
        chargers: formatDestinations(transfers),
      })}
    >
      {translate("transfers-sent-hint", {
        date: formatDay(Math.max(...transfers.map(({ arrivalTime }) => arrivalTime))),
      })}
    </Notice>
  );
}

/** The credit that left together with the payment of `receipt`, if that is the latest one. */
export function PurchaseTransfersNotice({ receipt }: { receipt: Receipt }): VNode | null {
  const outcome = purchaseOutcome.value;
  const isLatest = outcome?.charger === receipt.charger && outcome.receiptSequence === receipt.sequence;
  return isLatest ? <SentCreditNotice transfers={outcome.transfers} /> : null;
}
