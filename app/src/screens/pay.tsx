/** Connects to the charger, and pays. */

import { useSignal } from "@preact/signals";
import { Wifi, Zap } from "lucide-preact";
import type { VNode } from "preact";
import { useEffect } from "preact/hooks";
import { queryCharger, visitCharger } from "../charging";
import { useAction } from "../components/action";
import { AmountField, parseAmountWh } from "../components/amount";
import { Label, Notice, Screen, Spinner } from "../components/layout";
import { UnconfirmedPayments } from "../components/notices";
import { AppError } from "../errors";
import { formatEnergy } from "../format";
import { replaceRoute, route } from "../router";
import { findCharger, formatReceiptKey, getCharger, receipts, sumCredit, wallet, worker } from "../state";
import type { Charger, Outcome } from "../types";
import { RefusalScreen } from "./refusal";
import { ConnectionSteps } from "./scan";

const DEFAULT_AMOUNT_WH = 20_000;

function PaymentForm({ charger }: { charger: Charger }): VNode {
  const availableWh = sumCredit(wallet.value?.available, charger.id);
  const suggestedWh = Math.max(receipts.value[0]?.paidWh ?? 0, DEFAULT_AMOUNT_WH);
  const kwh = useSignal(String(Math.min(suggestedWh, availableWh || suggestedWh) / 1000));
  const connector = useSignal(route.value.parameters.get("connector") ?? "");
  const refusedOutcome = useSignal<Outcome | undefined>(undefined);
  useEffect(() => {
    void worker.setPaymentImminent(!refusedOutcome.value);
    return () => void worker.setPaymentImminent(false);
  }, [refusedOutcome.value]);
  const amountWh = parseAmountWh(kwh.value);
  const pay = useAction(async () => {
    const purchase = { amountWh, connector: Number(connector.value) };
    const outcome = await visitCharger({ expectedCharger: charger.id, purchase });
    if (outcome.receiptSequence === null) refusedOutcome.value = outcome;
    else replaceRoute("/receipt", { id: formatReceiptKey({ charger: charger.id, sequence: outcome.receiptSequence }) });
  });
  if (refusedOutcome.value) {
    const retry = (): void => (refusedOutcome.value = undefined);
    return <RefusalScreen charger={charger} outcome={refusedOutcome.value} onRetry={retry} />;
  }
  const isUnconfirmed = wallet.value?.unconfirmedChargers.includes(charger.id);
  return (
    <Screen title={charger.name} backHref="#/">
      <p class="connected">
        <Wifi size={18} /> Connected · {formatEnergy(availableWh)} ready here
      </p>
      <form onSubmit={pay.start}>
        <AmountField label="Charge up to" kwh={kwh} />
        <label class="card row">
          <Label title="Connector number" detail="As on the label" />
          <input
            type="number"
            inputMode="numeric"
            required
            min={0}
            max={65_535}
            value={connector}
            onInput={(event) => (connector.value = event.currentTarget.value)}
          />
        </label>
        {amountWh > availableWh && !pay.isRunning && (
          <Notice kind="warning">
            That is more than you have at this charger. You get what is here, and more only if it can give an advance.
          </Notice>
        )}
        {pay.errorNotice}
        <button class="primary" disabled={pay.isRunning || isUnconfirmed}>
          <Zap /> {pay.isRunning ? "Paying…" : "Pay and start"}
        </button>
        <p class="hint">You can stop at any time. What you do not use returns to your credit.</p>
      </form>
      {!pay.isRunning && <UnconfirmedPayments />}
    </Screen>
  );
}

export function PayScreen(): VNode {
  const name = route.value.parameters.get("charger");
  const charger = useSignal<Charger | undefined>(undefined);
  const connect = useAction(async () => {
    const [unconfirmed, knownKeys] = [wallet.value!.unconfirmedChargers, new Set(receipts.value.map(formatReceiptKey))];
    const connected = getCharger((await queryCharger(findCharger(name)?.id)).charger!);
    // A new charger is in the roster only once it has introduced itself.
    if (name !== null && connected.name !== name) throw new AppError("WrongCharger");
    // A driver who is repeating an interrupted payment gets its receipt instead of a second one.
    const id = receipts.value.map(formatReceiptKey).find((key) => !knownKeys.has(key));
    if (id && unconfirmed.includes(connected.id)) replaceRoute("/receipt", { id });
    else charger.value = connected;
  });
  useEffect(connect.start, []);
  if (charger.value) return <PaymentForm charger={charger.value} />;
  return (
    <Screen title={name ?? "Charge"} backHref="#/">
      {connect.errorNotice ?? <Spinner>Connecting to the charger…</Spinner>}
      <ConnectionSteps />
      {connect.errorNotice && (
        <>
          <button class="primary" onClick={connect.start}>
            Try again
          </button>
          <p class="hint">Still nothing? Turn off mobile data and any VPN while you pay.</p>
        </>
      )}
    </Screen>
  );
}
