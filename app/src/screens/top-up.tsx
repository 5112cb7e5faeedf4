/** How to pay for more credit. */

import { useSignal } from "@preact/signals";
import { Check, Copy, RefreshCw } from "lucide-preact";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { Label, Notice, Screen } from "../components/layout";
import { ArrivalNotice, OfficeContact } from "../components/notices";
import { DebtList, LatestPaymentNotice, PaymentList } from "../components/payments";
import { formatMoney, formatTime } from "../format";
import { syncWithOffice } from "../office";
import { profile } from "../state";

function CopyRow({ label, value }: { label: string; value: string }): VNode {
  const isCopied = useSignal(false);
  const copy = useAction(() => navigator.clipboard.writeText(value).then(() => (isCopied.value = true)));
  return (
    <li class="row">
      <Label title={value} detail={label} />
      <button class="icon-button" aria-label={`${isCopied.value ? "Copied" : "Copy"} ${label}`} onClick={copy.start}>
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
    <Screen title="Add credit" backHref="#/">
      {account ? (
        <>
          <section class="hero" aria-label="Price">
            <p class="headline">{formatMoney(account.priceMinorPerKwh)} per kWh</p>
            <p>For example, {formatMoney(100 * account.priceMinorPerKwh)} buys 100 kWh.</p>
          </section>
          <p>
            {account.iban
              ? "Transfer any amount from your bank, with this reference."
              : "Pay any amount to the office, and quote this reference."}{" "}
            Once the office has your payment, the app collects the credit whenever you open it with internet.
            {account.shared && " Your phones share each payment, at the price of the day on which they get it."}
          </p>
          <ul class="card">
            {account.cooperativeName && <CopyRow label="Recipient" value={account.cooperativeName} />}
            {account.iban && <CopyRow label="IBAN" value={account.iban} />}
            <CopyRow label="Reference" value={account.paymentReference} />
          </ul>
        </>
      ) : (
        <Notice kind="info">Connect to the internet once to see the price and how to pay.</Notice>
      )}
      <ArrivalNotice />
      {hasChecked.value && <LatestPaymentNotice />}
      {check.errorNotice}
      <button onClick={check.start} disabled={check.isRunning}>
        <RefreshCw /> {check.isRunning ? "Checking…" : "Check for my payment"}
      </button>
      {officeTime && <p class="hint">Last checked {formatTime(officeTime)}</p>}
      <a class="button" href="#/voucher">
        Add a voucher
      </a>
      <DebtList />
      <PaymentList />
      <OfficeContact />
    </Screen>
  );
}
