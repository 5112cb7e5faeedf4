import { useSignal } from "@preact/signals";
import { Download } from "lucide-preact";
import type { VNode } from "preact";
import { downloadBackup } from "../files";
import { translate } from "../languages";
import { refreshSnapshot, snapshot, worker } from "../state";
import { useAction } from "./action";

/** Downloads a backup, which counts as saved only once the driver has seen the file. */
export function BackupButton({ isPrimary = false }: { isPrimary?: boolean }): VNode {
  const unconfirmedKey = useSignal("");
  const download = useAction(async () => (unconfirmedKey.value = await downloadBackup()));
  const confirm = useAction(async () => {
    await worker.confirmBackup(unconfirmedKey.value);
    await refreshSnapshot();
    unconfirmedKey.value = "";
  });
  return (
    <>
      {download.errorNotice ?? confirm.errorNotice}
      <button class={isPrimary ? "primary" : undefined} onClick={download.start}>
        <Download /> {translate("backup-save")}
      </button>
      {unconfirmedKey.value === snapshot.value?.publicKey && (
        <>
          <p role="status">{translate("backup-check")}</p>
          <button onClick={confirm.start}>{translate("backup-confirm")}</button>
        </>
      )}
    </>
  );
}
