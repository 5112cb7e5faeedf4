/** Why a charger gets no credit for a time. */

import type { VNode } from "preact";
import { formatDay } from "../format";
import { getCharger, wallet } from "../state";
import type { OutageCause } from "../types";
import { Notice } from "./layout";

/** Completes the sentence "The charger …". `endTime` is exclusive. */
export function describeOutage(cause: OutageCause, startTime: number, endTime: number | null): string {
  switch (cause) {
    case "declared":
      return `is closed from ${formatDay(startTime)} to ${formatDay(endTime! - 1)}`;
    case "silent":
      return `has not been heard from since ${formatDay(startTime)}`;
    case "no_connector":
      return `has had no working connector since ${formatDay(startTime)}`;
  }
}

export function OutageNotices({ chargers }: { chargers: number[] }): VNode {
  const outages = (wallet.value?.outages ?? []).filter((outage) => chargers.includes(outage.charger));
  return (
    <>
      {outages.map(({ charger, cause, startTime, endTime, recallTime }) => (
        <Notice
          key={`${charger}-${cause}-${startTime}`}
          kind="info"
          title={`${getCharger(charger).name} ${describeOutage(cause, startTime, endTime)}`}
        >
          {recallTime === null
            ? "It gets no new credit meanwhile. What you have there stays yours."
            : `From ${formatDay(recallTime)} on it gets no new credit, and yours moves to other chargers if it can still be reached.`}
        </Notice>
      ))}
    </>
  );
}
