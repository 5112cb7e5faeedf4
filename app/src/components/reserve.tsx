/** The credit that waits at the office, and that reaches any charger at once while the phone has internet. */

import { useSignal } from "@preact/signals";
import { Send } from "lucide-preact";
import type { VNode } from "preact";
import { AppError } from "../errors";
import { formatEnergy } from "../format";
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
      <h2>At the office</h2>
      <ul class="card">
        <li class="row">
          <Label title="For any charger" detail="With internet, the app sends it to where you charge or plan to stop" />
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
      {send.errorNotice ?? <Notice kind="info">You have more credit at the office. Getting it needs internet.</Notice>}
      <button type="button" onClick={send.start} disabled={send.isRunning}>
        <Send /> {send.isRunning ? "Sending…" : `Send ${formatEnergy(sentWh)} here`}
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
      <h2>Credit at the office</h2>
      <p>It reaches any charger at once, but only while you have internet.</p>
      <label>
        Keep for planned stops
        <select value={reserveMinimumWh ?? ""} onChange={(event) => change.start(event.currentTarget.value)}>
          <option value="">Automatic</option>
          <option value="0">Nothing</option>
          {[...amountsWh].map((amountWh) => (
            <option key={amountWh} value={amountWh}>
              {formatEnergy(amountWh)}
            </option>
          ))}
        </select>
      </label>
      {isSaved.value && <p class="hint">Saved. A change can take some days.</p>}
      {change.errorNotice}
    </section>
  );
}
