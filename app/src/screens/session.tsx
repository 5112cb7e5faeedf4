/** A running session. */

import { CircleStop } from "lucide-preact";
import type { VNode } from "preact";
import { stopSession } from "../charging";
import { useAction } from "../components/action";
import { LinkRow, Notice } from "../components/layout";
import { formatEnergy, formatRunningCost, formatTime, joinDetails } from "../format";
import { translate } from "../languages";
import { computeLimitWh } from "../rates";
import { buildHref } from "../router";
import { findSession, formatSessionState, formatSessionTitle, hasCurrentReading, isMeterSilent } from "../sessions";
import { formatReceiptKey } from "../state";
import type { Receipt } from "../types";

export function SessionRow({ receipt }: { receipt: Receipt }): VNode {
  const reading = findSession(receipt)?.reading;
  const limit = formatEnergy(computeLimitWh(receipt));
  const amount = reading
    ? translate("session-progress", { energy: formatEnergy(reading.deliveredWh), limit })
    : translate("session-up-to", { limit });
  return (
    <ul class="card highlighted">
      <LinkRow
        href={buildHref("/receipt", { id: formatReceiptKey(receipt) })}
        title={formatSessionTitle(receipt)}
        detail={joinDetails(
          formatSessionState(receipt),
          amount,
          !!receipt.connector && translate("session-connector", { number: receipt.connector }),
        )}
      />
    </ul>
  );
}

function SessionNotice({ receipt }: { receipt: Receipt }): VNode | null {
  const { reading, isStopUnanswered } = findSession(receipt) ?? {};
  if (isStopUnanswered) {
    return (
      <Notice kind="warning" title={translate("session-stop-unconfirmed")}>
        {translate("session-stop-unconfirmed-hint")}
      </Notice>
    );
  }
  if (reading?.phase === "stopping" || reading?.phase === "ended") {
    return (
      <Notice
        kind="success"
        title={reading.phase === "ended" ? translate("session-ended") : translate("session-ending")}
      >
        {translate("session-ended-hint", { time: formatTime(reading.time) })}
      </Notice>
    );
  }
  if (!hasCurrentReading(receipt)) {
    return (
      <Notice kind="info" title={formatSessionState(receipt)}>
        {translate("session-stale")}
      </Notice>
    );
  }
  if (isMeterSilent(receipt)) {
    return (
      <Notice kind="info" title={formatSessionState(receipt)}>
        {translate("session-meter-silent")}
      </Notice>
    );
  }
  if (reading?.phase !== "waiting_for_car") return null;
  return (
    <Notice kind="info" title={translate("sessions-waiting")}>
      {translate("session-plug-in")}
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
      <section class="gauge" aria-label={translate("session-gauge")}>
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
          <p class="hint">{translate("session-limit", { energy: formatEnergy(computeLimitWh(receipt)) })}</p>
          <p class="headline">{deliveredWh !== undefined && formatRunningCost(receipt, deliveredWh)}</p>
        </div>
      </section>
      {!stop.isRunning && <SessionNotice receipt={receipt} />}
      {!isEnding && (
        <>
          {stop.errorNotice}
          <button class="danger" onClick={stop.start} disabled={stop.isRunning}>
            <CircleStop /> {stop.isRunning ? translate("session-stopping") : translate("session-stop")}
          </button>
        </>
      )}
    </>
  );
}
