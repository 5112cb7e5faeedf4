/** The progress of carrying updates. */

import { RefreshCw } from "lucide-preact";
import type { VNode } from "preact";
import { relayProgress, visitCharger } from "../charging";
import { WINDOW_BYTES } from "../contact";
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
        <Notice kind="info" title="Carrying updates: please stay connected">
          <progress aria-label="Updates exchanged" max={WINDOW_BYTES} value={progress.byteCount} />
          Chargers have no internet. Phones carry their records, which confirms your payments and moves your credit. It
          takes about half a minute.
        </Notice>
      );
    case "complete":
      return (
        <Notice kind="success" title="Updates exchanged. Thank you!">
          Your phone passes them on at your next stop.
        </Notice>
      );
    case "interrupted":
      return (
        <Notice kind="info" title="Some updates exchanged">
          The connection ended early. Nothing is lost.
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
      {hasUnsentCredit() && (
        <p class="hint">
          An exchange also sends off the credit for your trips and usual chargers. If you want to charge here, do that
          first.
        </p>
      )}
      <button onClick={relay.start} disabled={relay.isRunning || relayProgress.value?.state === "running"}>
        <RefreshCw /> {relay.isRunning ? "Connecting…" : "Exchange updates"}
      </button>
    </>
  );
}
