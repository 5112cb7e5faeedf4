import { useSignal } from "@preact/signals";
import { Download, ReceiptText } from "lucide-preact";
import type { VNode } from "preact";
import { runningReceipts } from "../charging";
import { EmptyState, LinkRow, Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { RelayStatus } from "../components/relay";
import { listReceiptFields, saveReceipts, STATUS_LABELS } from "../files";
import { formatCost, formatDay, formatEnergy, joinDetails } from "../format";
import { buildHref, route } from "../router";
import { type BookedReceipt, formatReceiptKey, getCharger, receipts } from "../state";
import { SessionPanel } from "./session";

const PAGE_RECEIPT_COUNT = 50;

function ReceiptRow({ receipt }: { receipt: BookedReceipt }): VNode {
  const { deliveredWh, paidWh } = receipt;
  const status = runningReceipts.value.includes(receipt) ? "Charging" : STATUS_LABELS[receipt.status];
  return (
    <LinkRow
      href={buildHref("/receipt", { id: formatReceiptKey(receipt) })}
      title={getCharger(receipt.charger).name}
      detail={joinDetails(formatDay(receipt.time), status)}
      amount={deliveredWh === null ? `up to ${formatEnergy(paidWh)}` : formatEnergy(deliveredWh)}
      amountDetail={formatCost(receipt)}
    />
  );
}

export function ReceiptsScreen(): VNode {
  const shownCount = useSignal(PAGE_RECEIPT_COUNT);
  return (
    <Screen title="Receipts">
      {receipts.value.length === 0 ? (
        <EmptyState Icon={ReceiptText} title="No receipts yet">
          You get one each time you charge.
        </EmptyState>
      ) : (
        <>
          <ul class="card">
            {receipts.value.slice(0, shownCount.value).map((receipt) => (
              <ReceiptRow key={receipt.encoded} receipt={receipt} />
            ))}
          </ul>
          {receipts.value.length > shownCount.value && (
            <button onClick={() => (shownCount.value += PAGE_RECEIPT_COUNT)}>Show older receipts</button>
          )}
          <button onClick={() => saveReceipts("cowbridge-receipts", receipts.value)}>
            <Download /> Save all receipts
          </button>
        </>
      )}
    </Screen>
  );
}

function CostPanel({ receipt }: { receipt: BookedReceipt }): VNode {
  const { deliveredWh, paidWh } = receipt;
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
  return (
    <Screen title={isRunning ? `Charging at ${getCharger(receipt.charger).name}` : "Receipt"} backHref="#/receipts">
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
      <RelayStatus />
      <dl class="card">
        {listReceiptFields(receipt).map(([label, value]) => (
          <div key={label}>
            <dt>{label}</dt>
            <dd>{value}</dd>
          </div>
        ))}
      </dl>
      {receipt.status === "pending" && (
        <p class="hint">This receipt is valid now. Other chargers confirm it within a few days.</p>
      )}
      <button onClick={() => saveReceipts(`cowbridge-receipt-${id}`, [receipt])}>
        <Download /> Save receipt
      </button>
    </Screen>
  );
}
