/** What needs the driver's attention, most urgent first. */

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { queryCharger } from "../charging";
import { AppError } from "../errors";
import { formatEnergy, formatTime } from "../format";
import { translate } from "../languages";
import { computeLimitWh } from "../rates";
import {
  applyUpdate,
  hasOfflineCopy,
  installApp,
  installOfflineCopy,
  installPrompt,
  isUpdateReady,
} from "../installation";
import { arrivedWh } from "../office";
import { buildHref, replaceRoute } from "../router";
import { findReceipt, hasUnansweredPayment, unseenReceipts } from "../sessions";
import { formatReceiptKey, getCharger, profile, snapshot, wallet } from "../state";
import type { UnansweredPayment } from "../types";
import { useAction } from "./action";
import { BackupButton } from "./backup";
import { Notice } from "./layout";
import { OutageNotices } from "./outages";
import { OtherPhonesNotice, RecoveryCodeNotice, RecoveryHint, ReplacementNotice } from "./recovery";

export function OfficeContact(): VNode | null {
  const contact = profile.value.cooperative?.contact;
  return contact ? <p class="hint">{translate("notices-office-contact", { contact })}</p> : null;
}

export function ArrivalNotice(): VNode | null {
  if (arrivedWh.value === 0) return null;
  return (
    <Notice kind="success" title={translate("notices-added", { energy: formatEnergy(arrivedWh.value) })}>
      {translate("notices-arrived")}
      <button onClick={() => (arrivedWh.value = 0)}>{translate("notices-dismiss")}</button>
    </Notice>
  );
}

export function UnconfirmedPayments(): VNode {
  const wasUnpaid = useSignal(false);
  const check = useAction(async (payment: UnansweredPayment) => {
    await queryCharger(payment.charger);
    const receipt = findReceipt(payment);
    if (receipt) replaceRoute("/receipt", { id: formatReceiptKey(receipt) });
    else if (hasUnansweredPayment(payment.charger)) throw new AppError("CheckRefused");
    else wasUnpaid.value = true;
  });
  const renderNotice = (payment: UnansweredPayment): VNode => {
    const [isBooked, { name }] = [findReceipt(payment) !== undefined, getCharger(payment.charger)];
    return (
      <Notice
        key={payment.charger}
        kind={isBooked ? "success" : "warning"}
        title={isBooked ? translate("notices-paid", { name }) : translate("notices-interrupted", { name })}
      >
        {isBooked ? translate("notices-booked") : translate("notices-check-hint")}
        <button onClick={() => check.start(payment)} disabled={check.isRunning}>
          {isBooked ? translate("notices-get-receipt") : translate("notices-check")}
        </button>
      </Notice>
    );
  };
  return (
    <>
      {wallet.value?.unansweredPayments.map(renderNotice)}
      {check.errorNotice}
      {wasUnpaid.value && <Notice kind="info">{translate("notices-unpaid")}</Notice>}
    </>
  );
}

function UnseenPayments(): VNode {
  return (
    <>
      {unseenReceipts.value.map((receipt) => (
        <Notice
          key={formatReceiptKey(receipt)}
          kind="success"
          title={translate("notices-paid", { name: getCharger(receipt.charger).name })}
        >
          {translate("notices-paid-amount", {
            energy: formatEnergy(computeLimitWh(receipt)),
            time: formatTime(receipt.time),
          })}
          <a href={buildHref("/receipt", { id: formatReceiptKey(receipt) })}>{translate("notices-show-receipt")}</a>
        </Notice>
      ))}
    </>
  );
}

export function UnansweredOrdersNotice(): VNode | null {
  if (!wallet.value?.hasUnansweredOrders) return null;
  return (
    <Notice kind="warning" title={translate("notices-order-unanswered")}>
      {(profile.value.keyTime ?? 0) >= (wallet.value.reportTime ?? Infinity)
        ? translate("notices-order-cancelled")
        : translate("notices-order-interrupted")}
    </Notice>
  );
}

export function UrgentNotices(): VNode {
  return (
    <>
      {!hasOfflineCopy.value && (
        <Notice kind="warning" title={translate("notices-not-offline")}>
          {translate("notices-not-offline-hint")}
          <button onClick={installOfflineCopy}>{translate("notices-save-app")}</button>
        </Notice>
      )}
      <RecoveryHint />
      <ReplacementNotice />
      <OtherPhonesNotice />
      <UnconfirmedPayments />
      <UnseenPayments />
      <UnansweredOrdersNotice />
      <OutageNotices chargers={[...wallet.value!.usualChargers, ...wallet.value!.available.map((it) => it.charger)]} />
      <ArrivalNotice />
      <RecoveryCodeNotice />
    </>
  );
}

export function MaintenanceNotices(): VNode {
  return (
    <>
      {snapshot.value?.isCacheVolatile && (
        <Notice kind="warning" title={translate("notices-phone-full")}>
          {translate("notices-phone-full-hint")}
        </Notice>
      )}
      {isUpdateReady.value && (
        <Notice kind="info" title={translate("notices-new-version")}>
          {translate("notices-new-version-hint")}
          <button onClick={() => void applyUpdate()}>{translate("notices-update")}</button>
        </Notice>
      )}
      {!profile.value.backupTime && (wallet.value?.totalWh ?? 0) > 0 && (
        <Notice kind="info" title={translate("notices-backup")}>
          {translate("notices-backup-hint")}
          <BackupButton />
        </Notice>
      )}
      {installPrompt.value && (
        <Notice kind="info" title={translate("notices-install-title")}>
          {translate("notices-install-hint")}
          <button onClick={installApp}>{translate("notices-install")}</button>
        </Notice>
      )}
    </>
  );
}
