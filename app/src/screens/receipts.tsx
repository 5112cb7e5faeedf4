import { type Signal, useSignal } from "@preact/signals";
import { Download, Printer, ReceiptText } from "lucide-preact";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { EmptyState, LinkRow, Notice, Screen } from "../components/layout";
import { MeterValuesButton } from "../components/meter-values";
import { OfficeContact } from "../components/notices";
import { RecoveryHint } from "../components/recovery";
import { RelayStatus } from "../components/relay";
import { PurchaseTransfersNotice } from "../components/transfers";
import { formatCost, formatDate, formatDay, formatEnergy, joinDetails } from "../format";
import { translate } from "../languages";
import { computeEnergyWh, computeLimitWh } from "../rates";
import {
  buildReceiptSection,
  FieldList,
  listReceiptFields,
  listTotalFields,
  printDocument,
  saveDocument,
  type Section,
  getStatusLabels,
} from "../receipt-document";
import { buildHref, route } from "../router";
import { formatSessionState, formatSessionTitle, runningReceipts } from "../sessions";
import { type BookedReceipt, formatReceiptKey, getCharger, receipts, storedReceipts, updateProfile } from "../state";
import { SessionPanel } from "./session";

const PAGE_RECEIPT_COUNT = 50;

function ReceiptRow({ receipt }: { receipt: BookedReceipt }): VNode {
  const energy = formatEnergy(computeEnergyWh(receipt, receipt.deliveredWh ?? receipt.paidWh));
  const status = runningReceipts.value.includes(receipt)
    ? formatSessionState(receipt)
    : getStatusLabels()[receipt.status];
  return (
    <LinkRow
      href={buildHref("/receipt", { id: formatReceiptKey(receipt) })}
      title={getCharger(receipt.charger).name}
      detail={joinDetails(formatDay(receipt.time), status)}
      amount={receipt.deliveredWh === null ? translate("receipts-up-to", { energy }) : energy}
      amountDetail={formatCost(receipt)}
    />
  );
}

function DocumentButtons(props: { saveLabel: string; fileName: string; listSections: () => Section[] }): VNode {
  return (
    <>
      <button onClick={() => printDocument(props.listSections())}>
        <Printer /> {translate("receipts-print")}
      </button>
      <button onClick={() => saveDocument(props.fileName, props.listSections())}>
        <Download /> {props.saveLabel}
      </button>
    </>
  );
}

function DateField({ label, date }: { label: string; date: Signal<string> }): VNode {
  return (
    <label>
      {label}
      <input type="date" value={date} onInput={(event) => (date.value = event.currentTarget.value)} />
    </label>
  );
}

/** Returns the time of `clockTime` on `date` in the phone's time zone, or `undefined` for an empty date field. */
function parseLocalTime(date: string, clockTime: string): number | undefined {
  return new Date(`${date}T${clockTime}`).getTime() / 1000 || undefined;
}

function ReceiptList(): VNode {
  const shownCount = useSignal(PAGE_RECEIPT_COUNT);
  const firstDate = useSignal("");
  const lastDate = useSignal("");
  const startTime = parseLocalTime(firstDate.value, "00:00:00") ?? storedReceipts.value.at(-1)!.time;
  const endTime = parseLocalTime(lastDate.value, "23:59:59") ?? storedReceipts.value[0]!.time;
  const selected = storedReceipts.value.filter(({ time }) => startTime <= time && time <= endTime);
  const listSections = (): Section[] => [
    {
      title: translate("receipts-range", { start: formatDate(startTime), end: formatDate(endTime) }),
      fields: listTotalFields(selected),
    },
    ...selected.map(buildReceiptSection).reverse(),
  ];
  return (
    <>
      <div class="date-range">
        <DateField label={translate("receipts-from")} date={firstDate} />
        <DateField label={translate("receipts-until")} date={lastDate} />
      </div>
      {selected.length === 0 ? (
        <Notice kind="info">{translate("receipts-none-in-range")}</Notice>
      ) : (
        <>
          <ul class="card">
            {selected.slice(0, shownCount.value).map((receipt) => (
              <ReceiptRow key={formatReceiptKey(receipt) + receipt.encoded} receipt={receipt} />
            ))}
          </ul>
          {selected.length > shownCount.value && (
            <button onClick={() => (shownCount.value += PAGE_RECEIPT_COUNT)}>{translate("receipts-show-older")}</button>
          )}
          <FieldList fields={listTotalFields(selected)} />
          <DocumentButtons
            saveLabel={
              selected.length < storedReceipts.value.length
                ? translate("receipts-save-selected")
                : translate("receipts-save-all")
            }
            fileName="cowbridge-receipts"
            listSections={listSections}
          />
        </>
      )}
    </>
  );
}

function DeferredReceiptNotice(): VNode {
  // Every commit includes the deferred writes.
  const store = useAction(() => updateProfile({}));
  return (
    <>
      <Notice kind="warning" title={translate("receipts-deferred")}>
        {translate("receipts-deferred-hint")}
        <button onClick={store.start} disabled={store.isRunning}>
          {translate("receipts-get")}
        </button>
      </Notice>
      {store.errorNotice}
    </>
  );
}

export function ReceiptsScreen(): VNode {
  return (
    <Screen title={translate("common-receipts")}>
      <RecoveryHint />
      {storedReceipts.value.length < receipts.value.length && <DeferredReceiptNotice />}
      {storedReceipts.value.length === 0 ? (
        <EmptyState Icon={ReceiptText} title={translate("receipts-none")}>
          {translate("receipts-none-hint")}
        </EmptyState>
      ) : (
        <ReceiptList />
      )}
    </Screen>
  );
}

function CostPanel({ receipt }: { receipt: BookedReceipt }): VNode {
  const paidWh = computeLimitWh(receipt);
  const deliveredWh = receipt.deliveredWh === null ? null : computeEnergyWh(receipt, receipt.deliveredWh);
  return (
    <section class="hero" aria-label={translate("common-cost")}>
      <p>{deliveredWh === null ? translate("receipts-maximum-cost") : translate("receipts-cost")}</p>
      <p class="figure">{formatCost(receipt) || formatEnergy(deliveredWh ?? paidWh)}</p>
      <p>
        {deliveredWh === null
          ? translate("receipts-amount-later")
          : joinDetails(
              translate("receipts-charged", { energy: formatEnergy(deliveredWh) }),
              deliveredWh < paidWh && translate("receipts-returned", { energy: formatEnergy(paidWh - deliveredWh) }),
            )}
      </p>
    </section>
  );
}

export function ReceiptScreen(): VNode {
  const id = route.value.parameters.get("id");
  const receipt = receipts.value.find((candidate) => formatReceiptKey(candidate) === id);
  if (!receipt) return <ReceiptsScreen />;
  const isRunning = runningReceipts.value.includes(receipt);
  if (!storedReceipts.value.includes(receipt)) {
    return (
      <Screen title={formatSessionTitle(receipt)} backHref="#/receipts">
        {isRunning && <SessionPanel receipt={receipt} />}
        <DeferredReceiptNotice />
      </Screen>
    );
  }
  return (
    <Screen title={isRunning ? formatSessionTitle(receipt) : translate("receipts-title")} backHref="#/receipts">
      {isRunning ? <SessionPanel receipt={receipt} /> : <CostPanel receipt={receipt} />}
      {receipt.status === "disputed" && (
        <Notice kind="warning" title={translate("receipts-disputed")}>
          {translate("receipts-disputed-hint")}
          <OfficeContact />
        </Notice>
      )}
      {receipt.advancedWh > 0 && (
        <Notice kind="info">{translate("receipts-advance", { energy: formatEnergy(receipt.advancedWh) })}</Notice>
      )}
      <PurchaseTransfersNotice receipt={receipt} />
      <RelayStatus />
      <FieldList fields={listReceiptFields(receipt)} />
      {receipt.status === "pending" && <p class="hint">{translate("receipts-pending-hint")}</p>}
      {receipt.status === "late" && <p class="hint">{translate("receipts-late-hint")}</p>}
      <DocumentButtons
        saveLabel={translate("receipts-save")}
        fileName={`cowbridge-receipt-${id}`}
        listSections={() => [buildReceiptSection(receipt)]}
      />
      <MeterValuesButton receipt={receipt} />
    </Screen>
  );
}
