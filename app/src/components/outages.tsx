/** Why a charger gets no credit for a time. */

import type { VNode } from "preact";
import { formatDay } from "../format";
import { translate } from "../languages";
import { getCharger, wallet } from "../state";
import type { OutageCause } from "../types";
import { Notice } from "./layout";

/** Without `name`, it speaks of "this charger". `endTime` is exclusive. */
export function describeOutage(cause: OutageCause, startTime: number, endTime: number | null, name?: string): string {
  const start = formatDay(startTime);
  switch (cause) {
    case "declared": {
      const end = formatDay(endTime! - 1);
      return name
        ? translate("outages-closed-named", { name, start, end })
        : translate("outages-closed", { start, end });
    }
    case "silent":
      return name ? translate("outages-silent-named", { name, start }) : translate("outages-silent", { start });
    case "no_connector":
      return name
        ? translate("outages-no-connector-named", { name, start })
        : translate("outages-no-connector", { start });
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
          title={describeOutage(cause, startTime, endTime, getCharger(charger).name)}
        >
          {recallTime === null
            ? translate("outages-credit-stays")
            : translate("outages-credit-moves", { date: formatDay(recallTime) })}
        </Notice>
      ))}
    </>
  );
}
