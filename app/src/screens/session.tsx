/** A running session. */

import { useSignal } from "@preact/signals";
import { CircleStop } from "lucide-preact";
import type { VNode } from "preact";
import { useEffect } from "preact/hooks";
import { readings, relayProgress, stopSession } from "../charging";
import { useAction } from "../components/action";
import { Notice } from "../components/layout";
import { formatEnergy, formatTime, formatValue } from "../format";
import { formatReceiptKey } from "../state";
import type { Receipt } from "../types";

const MAX_READING_AGE_S = 15;

function useCurrentTime(): number {
  const time = useSignal(Date.now() / 1000);
  useEffect(() => {
    const timer = setInterval(() => (time.value = Date.now() / 1000), 1000);
    return () => clearInterval(timer);
  }, [time]);
  return time.value;
}

export function SessionPanel({ receipt }: { receipt: Receipt }): VNode {
  const reading = readings.value[formatReceiptKey(receipt)];
  const stop = useAction(() => stopSession(receipt));
  const ageS = useCurrentTime() - (reading?.time ?? receipt.time);
  const isStale = ageS > MAX_READING_AGE_S && relayProgress.value?.state !== "running";
  const isStopping = stop.isRunning || reading?.phase === "stopping" || reading?.phase === "ended";
  const deliveredWh = reading?.deliveredWh ?? (isStale ? undefined : 0);
  return (
    <>
      <section class="gauge" aria-label="Charged so far">
        <svg viewBox="0 0 100 100" aria-hidden="true">
          <circle cx={50} cy={50} r={45} />
          <circle cx={50} cy={50} r={45} pathLength={1} stroke-dasharray={`${(deliveredWh ?? 0) / receipt.paidWh} 1`} />
        </svg>
        <div>
          <p class="hint">{reading?.powerW && !isStale ? `${Math.round(reading.powerW / 1000)} kW` : ""}</p>
          <p class="figure">{deliveredWh === undefined ? "–" : formatEnergy(deliveredWh)}</p>
          <p class="hint">of {formatEnergy(receipt.paidWh)} paid</p>
          <p class="headline">{deliveredWh !== undefined && formatValue(deliveredWh)}</p>
        </div>
      </section>
      {isStale && (
        <Notice kind="info" title="Not connected to the charger">
          {reading && `This reading is from ${formatTime(reading.time)}. `}
          Charging goes on without your phone, and ends at the paid amount or when you unplug.
        </Notice>
      )}
      {!isStale && reading?.phase === "waiting_for_car" && (
        <Notice kind="info" title="Waiting for your car">
          Plug in now. If charging does not start, you get everything back.
        </Notice>
      )}
      {stop.errorNotice}
      <button class="danger" onClick={stop.start} disabled={isStopping}>
        <CircleStop /> {isStopping ? "Stopping…" : "Stop charging"}
      </button>
    </>
  );
}
