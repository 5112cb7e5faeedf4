/** Connects to the charger, and pays. */

import { useSignal } from "@preact/signals";
import { Wifi, Zap } from "lucide-preact";
import type { VNode } from "preact";
import { useEffect, useLayoutEffect } from "preact/hooks";
import { queryCharger, visitCharger } from "../charging";
import { useAction } from "../components/action";
import { AmountField } from "../components/amount";
import { Label, Notice, Screen, Spinner } from "../components/layout";
import { UnconfirmedPayments } from "../components/notices";
import { findPrice, PurchasePrice, usePrices } from "../components/prices";
import { SendReserveButton } from "../components/reserve";
import { hasUnsentCredit } from "../components/transfers";
import { VoucherAnswers } from "../components/vouchers";
import { AppError } from "../errors";
import { formatDay, formatEnergy, formatInputKwh, joinDetails } from "../format";
import { translate } from "../languages";
import { BASE_RATE, computeAuthorizationWh, computeEnergyWh, computeLimitWh } from "../rates";
import { replaceRoute, route } from "../router";
import { currentTime, hasUnansweredPayment, runningReceipts, unseenReceipts } from "../sessions";
import { findCharger, formatReceiptKey, getCharger, receipts, sumCredit, wallet, worker } from "../state";
import { parseAmountWh, parseConnector } from "../typed-numbers";
import type { Charger, ConnectorPrice, Outcome, Receipt, TariffRate } from "../types";
import { RefusalScreen } from "./refusal";
import { ConnectionSteps } from "./scan";
import { SessionRow } from "./session";

const DEFAULT_AMOUNT_WH = 20_000;

interface PaymentProps {
  charger: Charger;
  hasReport: boolean;
  voucherCodes: string[];
  onPay: () => void;
}

/** Shows the form only with its price. */
function PricedPaymentForm(props: PaymentProps): VNode {
  const prices = usePrices(props.charger.id);
  if (prices) return <PaymentForm {...props} prices={prices} />;
  return (
    <Screen title={props.charger.name} backHref="#/">
      <Spinner>{translate("pay-connecting")}</Spinner>
    </Screen>
  );
}

function PaymentForm(props: PaymentProps & { prices: ConnectorPrice[] }): VNode {
  const { charger, hasReport, voucherCodes, onPay, prices } = props;
  const availableWh = sumCredit(wallet.value?.available, charger.id);
  const inTransitWh = sumCredit(wallet.value?.inTransit, charger.id);
  const connector = useSignal(route.value.parameters.get("connector") ?? "");
  const connectorNumber = parseConnector(connector.value);
  /** What the charger has asked for, if that is above the price by this phone's clock. */
  const asked = useSignal<{ connector: number; rate: TariffRate } | undefined>(undefined);
  const askedRate = asked.value?.connector === connectorNumber ? asked.value?.rate : undefined;
  const listedPrice = findPrice(prices, connectorNumber);
  const price = listedPrice && { ...listedPrice, rate: askedRate ?? listedPrice.rate };
  const rate = price?.rate ?? BASE_RATE;
  const suggestedWh = Math.max(receipts.value[0] ? computeLimitWh(receipts.value[0]) : 0, DEFAULT_AMOUNT_WH);
  const kwh = useSignal(formatInputKwh(Math.min(suggestedWh, computeEnergyWh({ rate }, availableWh) || suggestedWh)));
  const refusedOutcome = useSignal<Outcome | undefined>(undefined);
  useEffect(() => {
    void worker.setPaymentImminent(!refusedOutcome.value);
    return () => void worker.setPaymentImminent(false);
  }, [refusedOutcome.value]);
  const amountWh = parseAmountWh(kwh.value);
  const debitWh = computeAuthorizationWh(rate, amountWh ?? 0);
  const purchase =
    amountWh && connectorNumber !== undefined ? { amountWh, connector: connectorNumber, rate } : undefined;
  const pay = useAction(async () => {
    if (!purchase) return;
    onPay();
    const outcome = await visitCharger({ expectedCharger: charger.id, purchase });
    if (outcome.refusal === "PriceExceeded" && outcome.rate) asked.value = { ...purchase, rate: outcome.rate };
    else if (outcome.receiptSequence === null) refusedOutcome.value = outcome;
    else replaceRoute("/receipt", { id: formatReceiptKey({ charger: charger.id, sequence: outcome.receiptSequence }) });
  });
  if (refusedOutcome.value) {
    const retry = (): void => (refusedOutcome.value = undefined);
    return (
      <RefusalScreen charger={charger} outcome={refusedOutcome.value} connector={connectorNumber} onRetry={retry} />
    );
  }
  const laterStops = wallet.value!.plans.filter(
    (plan) => plan.charger === charger.id && plan.readyWh > 0 && (plan.stopTime ?? 0) > currentTime.value,
  );
  const keptWh = laterStops.reduce((sum, plan) => sum + plan.readyWh, 0);
  const isUnconfirmed = hasUnansweredPayment(charger.id);
  return (
    <Screen title={charger.name} backHref="#/">
      <p class="connected">
        <Wifi size={18} />{" "}
        {joinDetails(
          translate("pay-connected"),
          hasReport && translate("pay-ready", { energy: formatEnergy(availableWh) }),
        )}
      </p>
      <VoucherAnswers charger={charger.id} codes={voucherCodes} />
      {!hasReport && wallet.value!.isGuest && (
        <Notice kind="info" title={translate("common-no-credit-here")}>
          <a href="#/voucher">{translate("pay-add-voucher")}</a>
        </Notice>
      )}
      {!hasReport && !wallet.value!.isGuest && (
        <Notice kind="warning" title={translate("pay-no-report")}>
          {translate("pay-no-report-hint")}
        </Notice>
      )}
      <form onSubmit={pay.start}>
        <AmountField label={translate("pay-amount")} kwh={kwh} rate={rate} />
        <label class="card row">
          <Label title={translate("pay-connector")} detail={translate("pay-connector-hint")} />
          <input
            inputMode="numeric"
            autocomplete="off"
            value={connector}
            onInput={(event) => (connector.value = event.currentTarget.value)}
          />
        </label>
        {price && <PurchasePrice price={price} debitWh={debitWh} />}
        {askedRate && !pay.isRunning && (
          <Notice kind="warning" title={translate("pay-price-higher")}>
            {translate("pay-price-higher-hint")}
          </Notice>
        )}
        {connectorNumber === undefined && <Notice kind="info">{translate("pay-connector-missing")}</Notice>}
        {laterStops[0] && debitWh > availableWh - keptWh && !pay.isRunning && (
          <Notice kind="warning">
            {translate("pay-uses-planned", { energy: formatEnergy(keptWh), date: formatDay(laterStops[0].stopTime!) })}
          </Notice>
        )}
        {inTransitWh > 0 && debitWh > availableWh && !pay.isRunning && (
          <Notice kind="info">{translate("pay-in-transit", { energy: formatEnergy(inTransitWh) })}</Notice>
        )}
        {debitWh > availableWh && !pay.isRunning && !wallet.value!.isGuest && (
          <Notice kind="warning">{translate("pay-exceeds-credit")}</Notice>
        )}
        {!pay.isRunning && <SendReserveButton charger={charger.id} amountWh={debitWh} />}
        {hasUnsentCredit() && !pay.isRunning && <Notice kind="info">{translate("pay-pay-first")}</Notice>}
        {pay.errorNotice}
        <button class="primary" disabled={pay.isRunning || isUnconfirmed || !purchase || (askedRate && !price)}>
          <Zap /> {pay.isRunning ? translate("pay-paying") : translate("pay-start")}
        </button>
        <p class="hint">{translate("pay-hint")}</p>
      </form>
      {!pay.isRunning && <UnconfirmedPayments />}
    </Screen>
  );
}

function SecondPaymentPrompt(props: { charger: Charger; sessions: Receipt[]; onConfirm: () => void }): VNode {
  return (
    <Screen title={props.charger.name} backHref="#/">
      <Notice kind="warning" title={translate("pay-already-paid")}>
        {translate("pay-already-paid-hint")}
      </Notice>
      {props.sessions.map((receipt) => (
        <SessionRow key={receipt.sequence} receipt={receipt} />
      ))}
      <button onClick={props.onConfirm}>{translate("pay-another-car")}</button>
    </Screen>
  );
}

export function PayScreen(): VNode {
  const name = route.value.parameters.get("charger");
  const charger = useSignal<Charger | undefined>(undefined);
  const hasReport = useSignal(false);
  const voucherCodes = useSignal(wallet.value!.vouchers.filter((it) => it.isPending).map((it) => it.code));
  const connect = useAction(async () => {
    const outcome = await queryCharger(findCharger(name)?.id);
    const connected = getCharger(outcome.charger!);
    // A new charger is in the roster only once it has introduced itself.
    if (name !== null && connected.name !== name) throw new AppError("WrongCharger");
    [hasReport.value, charger.value] = [outcome.hasReport, connected];
  });
  useEffect(connect.start, []);
  const chargerId = (charger.value ?? findCharger(name))?.id;
  // However a payment was interrupted, its receipt replaces the form as soon as the wallet has it.
  const [unseenKey] = unseenReceipts.value.filter((receipt) => receipt.charger === chargerId).map(formatReceiptKey);
  useLayoutEffect(() => void (unseenKey && replaceRoute("/receipt", { id: unseenKey })), [unseenKey]);
  // Also set by a payment: if that fails on a full phone, a session whose stop was not stored counts as running again.
  const isConfirmed = useSignal(false);
  const confirmPayment = (): void => void (isConfirmed.value = true);
  const sessions = runningReceipts.value.filter((receipt) => receipt.charger === chargerId);
  if (charger.value && sessions.length > 0 && !isConfirmed.value) {
    return <SecondPaymentPrompt charger={charger.value} sessions={sessions} onConfirm={confirmPayment} />;
  }
  if (charger.value)
    return (
      <PricedPaymentForm
        charger={charger.value}
        hasReport={hasReport.value}
        voucherCodes={voucherCodes.value}
        onPay={confirmPayment}
      />
    );
  return (
    <Screen title={name ?? translate("common-charge")} backHref="#/">
      {connect.errorNotice ?? <Spinner>{translate("pay-connecting")}</Spinner>}
      {connect.errorNotice && <UnconfirmedPayments />}
      <ConnectionSteps />
      {connect.errorNotice && (
        <button class="primary" onClick={connect.start}>
          {translate("common-retry")}
        </button>
      )}
    </Screen>
  );
}
