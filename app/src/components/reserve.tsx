/** The credit that waits at the office, and that reaches any charger at once while the phone has internet. */

import { useSignal } from "@preact/signals";
import { Send } from "lucide-preact";
import type { VNode } from "preact";
import { AppError } from "../errors";
import { formatEnergy } from "../format";
import { translate } from "../languages";
import { sendReserve, sendReserveInBackground } from "../office";
import { refreshSnapshot, sumCredit, wallet, worker } from "../state";
import { useAction } from "./action";
import { Label, Notice } from "./layout";

const MINIMUM_PRESETS_WH = [20_000, 40_000, 60_000];

export function ReserveRow(): VNode | null {
  const { reserveWh } = wallet.value!;
  if (reserveWh === 0) return null;
  return (
    <>
      <h2>{translate("reserve-title")}</h2>
      <ul class="card">
        <li class="row">
          <Label title={translate("reserve-any-charger")} detail={translate("reserve-detail")} />
          <Label title={formatEnergy(reserveWh)} />
        </li>
      </ul>
    </>
  );
}

/** Brings the credit at `charger` to `amountWh`, as far as the reserve reaches. */
export function SendReserveButton({ charger, amountWh }: { charger: number; amountWh: number }): VNode | null {
  const { reserveWh, available } = wallet.value!;
  const availableWh = sumCredit(available, charger);
  const sentWh = Math.min(reserveWh, amountWh - availableWh);
  const send = useAction(async () => {
    const stopTime = Math.floor(Date.now() / 1000);
    await worker.planStop(charger, availableWh + sentWh, stopTime);
    try {
      await sendReserve();
    } finally {
      await worker.cancelStop(charger, stopTime).then(refreshSnapshot);
    }
    if (sumCredit(wallet.value!.available, charger) <= availableWh) throw new AppError("ReserveUnavailable");
  });
  if (sentWh <= 0 && !send.isRunning) return null;
  return (
    <>
      {send.errorNotice ?? <Notice kind="info">{translate("reserve-available")}</Notice>}
      <button type="button" onClick={send.start} disabled={send.isRunning}>
        <Send />{" "}
        {send.isRunning ? translate("reserve-sending") : translate("reserve-send", { energy: formatEnergy(sentWh) })}
      </button>
    </>
  );
}

export function ReserveSetting(): VNode {
  const { reserveMinimumWh } = wallet.value!;
  const isSaved = useSignal(false);
  const change = useAction(async (value: string) => {
    await worker.setReserveMinimum(value === "" ? undefined : Number(value));
    await refreshSnapshot();
    isSaved.value = true;
    sendReserveInBackground();
  });
  const amountsWh = new Set([...MINIMUM_PRESETS_WH, ...(reserveMinimumWh ? [reserveMinimumWh] : [])]);
  return (
    <section class="card padded">
      <h2>{translate("reserve-setting")}</h2>
      <p>{translate("reserve-setting-hint")}</p>
      <label>
        {translate("reserve-minimum")}
        <select value={reserveMinimumWh ?? ""} onChange={(event) => change.start(event.currentTarget.value)}>
          <option value="">{translate("reserve-automatic")}</option>
          <option value="0">{translate("reserve-nothing")}</option>
          {[...amountsWh].map((amountWh) => (
            <option key={amountWh} value={amountWh}>
              {formatEnergy(amountWh)}
            </option>
          ))}
        </select>
      </label>
      {isSaved.value && <p class="hint">{translate("reserve-saved")}</p>}
      {change.errorNotice}
    </section>
  );
}
