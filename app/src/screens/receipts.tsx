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
import { computeEnergyWh, computeLimitWh } from "../rates";
import {
  buildReceiptSection,
  FieldList,
  listReceiptFields,
  listTotalFields,
  printDocument,
  saveDocument,
  type Section,
  STATUS_LABELS,
} from "../receipt-document";
import { buildHref, route } from "../router";
import { formatSessionState, formatSessionTitle, runningReceipts } from "../sessions";
import { type BookedReceipt, formatReceiptKey, getCharger, receipts, storedReceipts, updateProfile } from "../state";
import { SessionPanel } from "./session";

const PAGE_RECEIPT_COUNT = 50;

function ReceiptRow({ receipt }: { receipt: BookedReceipt }): VNode {
  const energy = formatEnergy(computeEnergyWh(receipt, receipt.deliveredWh ?? receipt.paidWh));
  const status = runningReceipts.value.includes(receipt) ? formatSessionState(receipt) : STATUS_LABELS[receipt.status];
  return (
    <LinkRow
      href={buildHref("/receipt", { id: formatReceiptKey(receipt) })}
      title={getCharger(receipt.charger).name}
      detail={joinDetails(formatDay(receipt.time), status)}
      amount={receipt.deliveredWh === null ? `up to ${energy}` : energy}
      amountDetail={formatCost(receipt)}
    />
  );
}

function DocumentButtons(props: { saveLabel: string; fileName: string; listSections: () => Section[] }): VNode {
  return (
    <>
      <button onClick={() => printDocument(props.listSections())}>
        <Printer /> Print or save as PDF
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
    { title: `Charging from ${formatDate(startTime)} to ${formatDate(endTime)}`, fields: listTotalFields(selected) },
    ...selected.map(buildReceiptSection).reverse(),
  ];
  return (
    <>
      <div class="date-range">
        <DateField label="From" date={firstDate} />
        <DateField label="Until" date={lastDate} />
      </div>
      {selected.length === 0 ? (
        <Notice kind="info">You have no receipts between these dates.</Notice>
      ) : (
        <>
          <ul class="card">
            {selected.slice(0, shownCount.value).map((receipt) => (
              <ReceiptRow key={formatReceiptKey(receipt) + receipt.encoded} receipt={receipt} />
            ))}
          </ul>
          {selected.length > shownCount.value && (
            <button onClick={() => (shownCount.value += PAGE_RECEIPT_COUNT)}>Show older receipts</button>
          )}
          <FieldList fields={listTotalFields(selected)} />
          <DocumentButtons
            saveLabel={selected.length < storedReceipts.value.length ? "Save these receipts" : "Save all receipts"}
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
      <Notice kind="warning" title="Your phone has no room for a receipt">
        The payment went through, and the charger keeps its receipt. Free some space to get it.
        <button onClick={store.start} disabled={store.isRunning}>
          Get the receipt
        </button>
      </Notice>
      {store.errorNotice}
    </>
  );
}

export function ReceiptsScreen(): VNode {
  return (
    <Screen title="Receipts">
      <RecoveryHint />
      {storedReceipts.value.length < receipts.value.length && <DeferredReceiptNotice />}
      {storedReceipts.value.length === 0 ? (
        <EmptyState Icon={ReceiptText} title="No receipts yet">
          You get one each time you charge.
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
    <section class="hero" aria-label="Cost">
      <p>{deliveredWh === null ? "This session cost at most" : "This session cost"}</p>
      <p class="figure">{formatCost(receipt) || formatEnergy(deliveredWh ?? paidWh)}</p>
      <p>
        {deliveredWh === null
          ? "You will see the exact amount after one of your next stops."
          : joinDetails(
              `${formatEnergy(deliveredWh)} charged`,
              deliveredWh < paidWh && `${formatEnergy(paidWh - deliveredWh)} returned`,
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
    <Screen title={isRunning ? formatSessionTitle(receipt) : "Receipt"} backHref="#/receipts">
      {isRunning ? <SessionPanel receipt={receipt} /> : <CostPanel receipt={receipt} />}
      {receipt.status === "disputed" && (
        <Notice kind="warning" title="The charger's records differ from this receipt">
          Save the receipt and send it to the office. It proves what you paid.
          <OfficeContact />
        </Notice>
      )}
      {receipt.advancedWh > 0 && (
        <Notice kind="info">
          The charger advanced {formatEnergy(receipt.advancedWh)}. What you use of it is repaid from your other credit.
        </Notice>
      )}
      <PurchaseTransfersNotice receipt={receipt} />
      <RelayStatus />
      <FieldList fields={listReceiptFields(receipt)} />
      {receipt.status === "pending" && (
        <p class="hint">This receipt is valid now. Other chargers confirm it within a few days.</p>
      )}
      {receipt.status === "late" && (
        <p class="hint">The charger was retired first, so the office decides whether to bill this receipt.</p>
      )}
      <DocumentButtons
        saveLabel="Save receipt"
        fileName={`cowbridge-receipt-${id}`}
        listSections={() => [buildReceiptSection(receipt)]}
      />
      <MeterValuesButton receipt={receipt} />
    </Screen>
  );
}
