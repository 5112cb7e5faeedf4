import { Gauge } from "lucide-preact";
import type { VNode } from "preact";
import { saveFile } from "../files";
import { translate } from "../languages";
import { type BookedReceipt, formatReceiptKey, wallet, worker } from "../state";
import { useAction } from "./action";

/** Shows nothing unless the station's meter has signed the readings of the session. */
export function MeterValuesButton({ receipt }: { receipt: BookedReceipt }): VNode | null {
  const save = useAction(async () => {
    const xml = await worker.exportMeterValues(receipt.charger, receipt.sequence);
    saveFile(`cowbridge-meter-values-${formatReceiptKey(receipt)}.xml`, new Blob([xml], { type: "application/xml" }));
  });
  const isThisPayment = ([charger, sequence]: [number, number]): boolean =>
    charger === receipt.charger && sequence === receipt.sequence;
  if (!wallet.value?.meteredPayments.some(isThisPayment)) return null;
  return (
    <>
      <button onClick={save.start} disabled={save.isRunning}>
        <Gauge /> {translate("meter-values-save")}
      </button>
      {save.errorNotice}
    </>
  );
}
