/** Tells the driver which credit moves, before it leaves and when it has left. */

import type { VNode } from "preact";
import { purchaseOutcome } from "../charging";
import { formatDay, formatEnergy } from "../format";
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
          title={`${formatEnergy(sumCredit(relocations))} will move to ${formatDestinations(relocations)}`}
        >
          {confirmedWh > 0 &&
            `Charge or exchange updates at any charger to send ${unconfirmedWh > 0 ? formatEnergy(confirmedWh) : "it"} off. ` +
              `If you do that today, it is expected by ${formatDay(relocations[0].arrivalTime)}. `}
          {unconfirmedWh > 0 &&
            `Only one charger has reported ${confirmedWh > 0 ? `the other ${formatEnergy(unconfirmedWh)}` : "this credit"}. ` +
              `It leaves when you charge or exchange updates at ${formatNames(unconfirmed.map(({ source }) => source))}, ` +
              "or at any charger once a second one has confirmed it. "}
          You can charge with it first, but not while it is on its way.
        </Notice>
      )}
      {awaitedRelocations.length > 0 && (
        <Notice
          kind="info"
          title={`${formatEnergy(sumCredit(awaitedRelocations))} must first arrive at ${formatDestinations(awaitedRelocations)}`}
        >
          It had left before you changed your usual chargers, and cannot be stopped. Once a charger has reported its
          arrival, charge or exchange updates again to send it to your usual chargers.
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
    <Notice kind="info" title={`${formatEnergy(sumCredit(transfers))} sent to ${formatDestinations(transfers)}`}>
      The app moves credit to where you charge or plan to stop. It is expected there by{" "}
      {formatDay(Math.max(...transfers.map(({ arrivalTime }) => arrivalTime)))}.
    </Notice>
  );
}

/** The credit that left together with the payment of `receipt`, if that is the latest one. */
export function PurchaseTransfersNotice({ receipt }: { receipt: Receipt }): VNode | null {
  const outcome = purchaseOutcome.value;
  const isLatest = outcome?.charger === receipt.charger && outcome.receiptSequence === receipt.sequence;
  return isLatest ? <SentCreditNotice transfers={outcome.transfers} /> : null;
}
