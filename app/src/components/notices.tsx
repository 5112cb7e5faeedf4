/** What needs the driver's attention, most urgent first. */

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { queryCharger } from "../charging";
import { AppError } from "../errors";
import { formatEnergy, formatTime } from "../format";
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
  return contact ? <p class="hint">The office: {contact}</p> : null;
}

export function ArrivalNotice(): VNode | null {
  if (arrivedWh.value === 0) return null;
  return (
    <Notice kind="success" title={`${formatEnergy(arrivedWh.value)} added`}>
      Your payment has arrived. You can use it now.
      <button onClick={() => (arrivedWh.value = 0)}>Dismiss</button>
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
    const [isBooked, subject] = [
      findReceipt(payment) !== undefined,
      `Your payment at ${getCharger(payment.charger).name}`,
    ];
    return (
      <Notice
        key={payment.charger}
        kind={isBooked ? "success" : "warning"}
        title={`${subject} ${isBooked ? "went through" : "was interrupted"}`}
      >
        {isBooked
          ? "The office has booked it, and it is among your receipts. The charger keeps the signed copy."
          : "If it went through, the charger has your receipt. Checking costs nothing."}
        <button onClick={() => check.start(payment)} disabled={check.isRunning}>
          {isBooked ? "Get the signed receipt" : "Check payment"}
        </button>
      </Notice>
    );
  };
  return (
    <>
      {wallet.value?.unansweredPayments.map(renderNotice)}
      {check.errorNotice}
      {wasUnpaid.value && <Notice kind="info">That payment did not go through. You have paid nothing for it.</Notice>}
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
          title={`Your payment at ${getCharger(receipt.charger).name} went through`}
        >
          You paid for up to {formatEnergy(computeLimitWh(receipt))} on {formatTime(receipt.time)}.
          <a href={buildHref("/receipt", { id: formatReceiptKey(receipt) })}>Show the receipt</a>
        </Notice>
      ))}
    </>
  );
}

export function UnansweredOrdersNotice(): VNode | null {
  if (!wallet.value?.hasUnansweredOrders) return null;
  return (
    <Notice kind="warning" title="Your credit may not be on its way yet">
      {(profile.value.keyTime ?? 0) >= (wallet.value.reportTime ?? Infinity)
        ? "Locking out other phones may have cancelled it. Charge or exchange updates at any charger today to send it again."
        : "The connection ended while it was being sent off. Charge or exchange updates at any charger today to make sure. It is not sent twice."}
    </Notice>
  );
}

export function UrgentNotices(): VNode {
  return (
    <>
      {!hasOfflineCopy.value && (
        <Notice kind="warning" title="The app does not open without internet yet">
          It is not saved on this phone. Keep it open until this notice is gone. If it stays, your storage may be full:
          free some space, and try again with internet.
          <button onClick={installOfflineCopy}>Save the app</button>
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
        <Notice kind="warning" title="Your phone is nearly full">
          You can still pay, but the app carries updates only while it stays open.
        </Notice>
      )}
      {isUpdateReady.value && (
        <Notice kind="info" title="A new version is ready">
          Your credit and receipts stay as they are.
          <button onClick={() => void applyUpdate()}>Update now</button>
        </Notice>
      )}
      {!profile.value.backupTime && (wallet.value?.totalWh ?? 0) > 0 && (
        <Notice kind="info" title="Keep a backup">
          With it you can pay on a new phone at once.
          <BackupButton />
        </Notice>
      )}
      {installPrompt.value && (
        <Notice kind="info" title="Add Cowbridge to your home screen">
          Your phone is then less likely to clear its data.
          <button onClick={installApp}>Install</button>
        </Notice>
      )}
    </>
  );
}
