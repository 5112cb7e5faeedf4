/** The member's payments and debts, as the office and the wallet last reported them. */

import type { VNode } from "preact";
import type { MemberPayment } from "../types/office";
import { formatDate, formatEnergy, formatMoney, joinDetails } from "../format";
import { getCharger, profile, wallet } from "../state";
import { Label, Notice } from "./layout";

function describeOutcome({ state, isGift, amountWh, repaidMinor }: MemberPayment): string {
  if (state === "void") return "cancelled by the office";
  if (state === "charged back") return "reversed by the bank";
  if (state === "refunded") return "the office refunds it";
  const isShared = profile.value.account?.shared && !isGift;
  const credit = isShared
    ? "shared by your phones"
    : `${formatEnergy(amountWh)} ${state === "collected" ? "credited" : "waiting at the office"}`;
  return joinDetails(repaidMinor > 0 && `${formatMoney(repaidMinor)} repaid a debt`, amountWh > 0 && credit);
}

function AmountRow({ title, detail, amount }: { title: string; detail: string; amount: string }): VNode {
  return (
    <li class="row">
      <Label title={title} detail={detail} />
      <strong>{amount}</strong>
    </li>
  );
}

/** The app cannot know which transfer the member is waiting for, so it names the last one that the office has. */
export function LatestPaymentNotice(): VNode {
  const latest = profile.value.account?.payments?.find((payment) => !payment.isGift);
  if (!latest)
    return <Notice kind="info">No payment has arrived yet. A bank transfer can take a few working days.</Notice>;
  return (
    <Notice kind="info" title={`Your latest payment: ${formatMoney(latest.amountMinor)} on ${formatDate(latest.time)}`}>
      <p>Result: {describeOutcome(latest)}.</p>
      <p>If you have paid since, do not pay again. A bank transfer can take a few working days.</p>
    </Notice>
  );
}

export function DebtList(): VNode | null {
  const { chargebackMinor = 0, owedCredits = [] } = profile.value.account ?? {};
  const { debts } = wallet.value!;
  if (chargebackMinor <= 0 && debts.length === 0) return null;
  return (
    <>
      <h2>What you owe</h2>
      <ul class="card" aria-label="Debts">
        {chargebackMinor > 0 && (
          <AmountRow
            title={owedCredits.length > 0 ? "Credit without a payment" : "Reversed payments"}
            detail="Your next transfer repays this before it buys credit"
            amount={formatMoney(chargebackMinor)}
          />
        )}
        {debts.map(({ charger, amountWh }) => (
          <AmountRow
            key={charger}
            title={`Advance at ${getCharger(charger).name}`}
            detail="Already deducted from your balance"
            amount={formatEnergy(amountWh)}
          />
        ))}
      </ul>
    </>
  );
}

export function PaymentList(): VNode | null {
  const { payments = [], forgivenDebts = [], owedCredits = [] } = profile.value.account ?? {};
  const rows = [
    ...payments.map((payment) => ({
      time: payment.time,
      detail: joinDetails(payment.isGift && "From the cooperative", describeOutcome(payment)),
      amountMinor: payment.amountMinor,
    })),
    ...forgivenDebts.map(({ time, energy_wh: energyWh, value_minor: amountMinor }) => ({
      time,
      detail: joinDetails(energyWh > 0 ? "Advance forgiven" : "Forgiven advance corrected", formatEnergy(energyWh)),
      amountMinor,
    })),
    ...owedCredits.map(({ time, amountWh, valueMinor }) => ({
      time,
      detail: joinDetails(
        `${formatEnergy(amountWh)} credited without a payment after a failure at the office`,
        "Your next transfer repays it",
      ),
      amountMinor: -valueMinor,
    })),
  ].sort((first, second) => second.time - first.time);
  if (rows.length === 0) return null;
  return (
    <>
      <h2>Your payments</h2>
      <ul class="card" aria-label="Payments">
        {rows.map(({ time, detail, amountMinor }, index) => (
          <AmountRow key={index} title={formatDate(time)} detail={detail} amount={formatMoney(amountMinor)} />
        ))}
      </ul>
    </>
  );
}
