/** The progress of carrying updates. */

import { RefreshCw } from "lucide-preact";
import type { VNode } from "preact";
import { relayProgress, visitCharger } from "../charging";
import { WINDOW_BYTES } from "../contact";
import { translate } from "../languages";
import { useAction } from "./action";
import { Notice } from "./layout";
import { hasUnsentCredit } from "./transfers";

// A finished exchange is reported only on the screen where it ended.
addEventListener("hashchange", () => {
  if (relayProgress.value?.state !== "running") relayProgress.value = undefined;
});

export function RelayStatus(): VNode | null {
  const progress = relayProgress.value;
  switch (progress?.state) {
    case undefined:
      return null;
    case "running":
      return (
        <Notice kind="info" title={translate("relay-running")}>
          <progress aria-label={translate("relay-progress")} max={WINDOW_BYTES} value={progress.byteCount} />
          {translate("relay-explanation")}
        </Notice>
      );
    case "complete":
      return (
        <Notice kind="success" title={translate("relay-complete")}>
          {translate("relay-complete-hint")}
        </Notice>
      );
    case "interrupted":
      return (
        <Notice kind="info" title={translate("relay-interrupted")}>
          {translate("relay-interrupted-hint")}
        </Notice>
      );
  }
}

export function RelayButton({ charger }: { charger?: number }): VNode {
  const relay = useAction(() => {
    relayProgress.value = undefined;
    return visitCharger({ expectedCharger: charger });
  });
  return (
    <>
      <RelayStatus />
      {relay.errorNotice}
      {hasUnsentCredit() && <p class="hint">{translate("relay-sends-credit")}</p>}
      <button onClick={relay.start} disabled={relay.isRunning || relayProgress.value?.state === "running"}>
        <RefreshCw /> {relay.isRunning ? translate("relay-connecting") : translate("relay-start")}
      </button>
    </>
  );
}
