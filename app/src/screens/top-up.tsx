/** How to pay for more credit. */

import { useSignal } from "@preact/signals";
import { Check, Copy, RefreshCw } from "lucide-preact";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { Label, Notice, Screen } from "../components/layout";
import { ArrivalNotice, OfficeContact } from "../components/notices";
import { DebtList, LatestPaymentNotice, PaymentList } from "../components/payments";
import { formatMoney, formatTime } from "../format";
import { translate } from "../languages";
import { syncWithOffice } from "../office";
import { profile } from "../state";

function CopyRow({ label, value }: { label: string; value: string }): VNode {
  const isCopied = useSignal(false);
  const copy = useAction(() => navigator.clipboard.writeText(value).then(() => (isCopied.value = true)));
  return (
    <li class="row">
      <Label title={value} detail={label} />
      <button
        class="icon-button"
        aria-label={isCopied.value ? translate("top-up-copied", { label }) : translate("top-up-copy", { label })}
        onClick={copy.start}
      >
        {isCopied.value ? <Check /> : <Copy />}
      </button>
    </li>
  );
}

export function TopUpScreen(): VNode {
  const { account, officeTime } = profile.value;
  const hasChecked = useSignal(false);
  const check = useAction(async () => {
    hasChecked.value = false;
    await syncWithOffice();
    hasChecked.value = true;
  });
  return (
    <Screen title={translate("common-add-credit")} backHref="#/">
      {account ? (
        <>
          <section class="hero" aria-label={translate("common-price")}>
            <p class="headline">{translate("top-up-price", { amount: formatMoney(account.priceMinorPerKwh) })}</p>
            <p>{translate("top-up-example", { amount: formatMoney(100 * account.priceMinorPerKwh) })}</p>
          </section>
          <p>
            {account.iban ? translate("top-up-transfer") : translate("top-up-pay-office")}{" "}
            {translate("top-up-collection")}
            {account.shared && ` ${translate("top-up-shared")}`}
          </p>
          <ul class="card">
            {account.cooperativeName && (
              <CopyRow label={translate("top-up-recipient")} value={account.cooperativeName} />
            )}
            {account.iban && <CopyRow label="IBAN" value={account.iban} />}
            <CopyRow label={translate("top-up-reference")} value={account.paymentReference} />
          </ul>
        </>
      ) : (
        <Notice kind="info">{translate("top-up-offline")}</Notice>
      )}
      <ArrivalNotice />
      {hasChecked.value && <LatestPaymentNotice />}
      {check.errorNotice}
      <button onClick={check.start} disabled={check.isRunning}>
        <RefreshCw /> {check.isRunning ? translate("top-up-checking") : translate("top-up-check")}
      </button>
      {officeTime && <p class="hint">{translate("top-up-check-time", { time: formatTime(officeTime) })}</p>}
      <a class="button" href="#/voucher">
        {translate("top-up-voucher")}
      </a>
      <DebtList />
      <PaymentList />
      <OfficeContact />
    </Screen>
  );
}
