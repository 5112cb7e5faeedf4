/** A running session. */

import { CircleStop } from "lucide-preact";
import type { VNode } from "preact";
import { stopSession } from "../charging";
import { useAction } from "../components/action";
import { LinkRow, Notice } from "../components/layout";
import { formatEnergy, formatRunningCost, formatTime, joinDetails } from "../format";
import { computeLimitWh } from "../rates";
import { buildHref } from "../router";
import { findSession, formatSessionState, formatSessionTitle, hasCurrentReading, isMeterSilent } from "../sessions";
import { formatReceiptKey } from "../state";
import type { Receipt } from "../types";

export function SessionRow({ receipt }: { receipt: Receipt }): VNode {
  const reading = findSession(receipt)?.reading;
  const amount = `${reading ? `${formatEnergy(reading.deliveredWh)} of` : "up to"} ${formatEnergy(computeLimitWh(receipt))}`;
  return (
    <ul class="card highlighted">
      <LinkRow
        href={buildHref("/receipt", { id: formatReceiptKey(receipt) })}
        title={formatSessionTitle(receipt)}
        detail={joinDetails(
          formatSessionState(receipt),
          amount,
          !!receipt.connector && `connector ${receipt.connector}`,
        )}
      />
    </ul>
  );
}

function SessionNotice({ receipt }: { receipt: Receipt }): VNode | null {
  const { reading, isStopUnanswered } = findSession(receipt) ?? {};
  if (isStopUnanswered) {
    return (
      <Notice kind="warning" title="Your stop is not confirmed">
        The connection ended before the charger answered. The app repeats the stop when it is in range. To be sure,
        unplug your car.
      </Notice>
    );
  }
  if (reading?.phase === "stopping" || reading?.phase === "ended") {
    return (
      <Notice
        kind="success"
        title={reading.phase === "ended" ? "This session has ended" : "The charger is ending this session"}
      >
        It said so on {formatTime(reading.time)}. You can unplug. What you have not used returns to your credit, and the
        app shows the final amount once it has heard of it.
      </Notice>
    );
  }
  if (!hasCurrentReading(receipt)) {
    return (
      <Notice kind="info" title={formatSessionState(receipt)}>
        The app has no reading since, so this session may be running or may have ended. It does not need your phone, and
        ends at the paid amount or when you unplug.
      </Notice>
    );
  }
  if (isMeterSilent(receipt)) {
    return (
      <Notice kind="info" title={formatSessionState(receipt)}>
        The session goes on, but the meter has not reported lately. Your car may have taken more than is shown here.
      </Notice>
    );
  }
  if (reading?.phase !== "waiting_for_car") return null;
  return (
    <Notice kind="info" title="Waiting for your car">
      Plug in now. If charging does not start, you get everything back.
    </Notice>
  );
}

export function SessionPanel({ receipt }: { receipt: Receipt }): VNode {
  const reading = findSession(receipt)?.reading;
  const stop = useAction(() => stopSession(receipt));
  const isStale = !hasCurrentReading(receipt);
  const isEnding = reading?.phase === "stopping" || reading?.phase === "ended";
  const deliveredWh = reading?.deliveredWh;
  return (
    <>
      <section class="gauge" aria-label="Charged so far">
        <svg viewBox="0 0 100 100" aria-hidden="true">
          <circle cx={50} cy={50} r={45} />
          <circle
            cx={50}
            cy={50}
            r={45}
            pathLength={1}
            stroke-dasharray={`${(deliveredWh ?? 0) / computeLimitWh(receipt)} 1`}
          />
        </svg>
        <div>
          <p class="hint">{reading?.powerW && !isStale ? `${Math.round(reading.powerW / 1000)} kW` : ""}</p>
          <p class="figure">{deliveredWh === undefined ? "–" : formatEnergy(deliveredWh)}</p>
          <p class="hint">of {formatEnergy(computeLimitWh(receipt))} paid</p>
          <p class="headline">{deliveredWh !== undefined && formatRunningCost(receipt, deliveredWh)}</p>
        </div>
      </section>
      {!stop.isRunning && <SessionNotice receipt={receipt} />}
      {!isEnding && (
        <>
          {stop.errorNotice}
          <button class="danger" onClick={stop.start} disabled={stop.isRunning}>
            <CircleStop /> {stop.isRunning ? "Stopping…" : "Stop charging"}
          </button>
        </>
      )}
    </>
  );
}
