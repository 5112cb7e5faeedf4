/** The member's payments and debts, as the office and the wallet last reported them. */

import type { VNode } from "preact";
import { translate } from "../languages";
import type { MemberPayment } from "../types/office";
import { formatDate, formatEnergy, formatMoney, joinDetails } from "../format";
import { getCharger, profile, wallet } from "../state";
import { Label, Notice } from "./layout";

function describeOutcome({ state, isGift, amountWh, repaidMinor }: MemberPayment): string {
  if (state === "void") return translate("payments-void");
  if (state === "charged back") return translate("payments-charged-back");
  if (state === "refunded") return translate("payments-refunded");
  const isShared = profile.value.account?.shared && !isGift;
  const credit = isShared
    ? translate("payments-shared")
    : state === "collected"
      ? translate("payments-credited", { energy: formatEnergy(amountWh) })
      : translate("payments-waiting", { energy: formatEnergy(amountWh) });
  return joinDetails(
    repaidMinor > 0 && translate("payments-repaid", { amount: formatMoney(repaidMinor) }),
    amountWh > 0 && credit,
  );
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
  if (!latest) return <Notice kind="info">{translate("payments-none")}</Notice>;
  return (
    <Notice
      kind="info"
      title={translate("payments-latest", { amount: formatMoney(latest.amountMinor), date: formatDate(latest.time) })}
    >
      <p>{translate("payments-result", { outcome: describeOutcome(latest) })}</p>
      <p>{translate("payments-wait")}</p>
    </Notice>
  );
}

export function DebtList(): VNode | null {
  const { chargebackMinor = 0, owedCredits = [] } = profile.value.account ?? {};
  const { debts } = wallet.value!;
  if (chargebackMinor <= 0 && debts.length === 0) return null;
  return (
    <>
      <h2>{translate("payments-debts-title")}</h2>
      <ul class="card" aria-label={translate("payments-debts")}>
        {chargebackMinor > 0 && (
          <AmountRow
            title={owedCredits.length > 0 ? translate("payments-unpaid-credit") : translate("payments-reversed")}
            detail={translate("payments-repay-first")}
            amount={formatMoney(chargebackMinor)}
          />
        )}
        {debts.map(({ charger, amountWh }) => (
          <AmountRow
            key={charger}
            title={translate("payments-advance", { name: getCharger(charger).name })}
            detail={translate("payments-deducted")}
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
      detail: joinDetails(payment.isGift && translate("payments-gift"), describeOutcome(payment)),
      amountMinor: payment.amountMinor,
    })),
    ...forgivenDebts.map(({ time, energy_wh: energyWh, value_minor: amountMinor }) => ({
      time,
      detail: joinDetails(
        energyWh > 0 ? translate("payments-forgiven") : translate("payments-forgiven-corrected"),
        formatEnergy(energyWh),
      ),
      amountMinor,
    })),
    ...owedCredits.map(({ time, amountWh, valueMinor }) => ({
      time,
      detail: joinDetails(
        translate("payments-owed-credit", { energy: formatEnergy(amountWh) }),
        translate("payments-repay"),
      ),
      amountMinor: -valueMinor,
    })),
  ].sort((first, second) => second.time - first.time);
  if (rows.length === 0) return null;
  return (
    <>
      <h2>{translate("payments-title")}</h2>
      <ul class="card" aria-label={translate("payments-list")}>
        {rows.map(({ time, detail, amountMinor }, index) => (
          <AmountRow key={index} title={formatDate(time)} detail={detail} amount={formatMoney(amountMinor)} />
        ))}
      </ul>
    </>
  );
}
