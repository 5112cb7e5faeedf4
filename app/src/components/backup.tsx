import { useSignal } from "@preact/signals";
import { Download } from "lucide-preact";
import type { ComponentChildren, VNode } from "preact";
import { downloadBackup } from "../files";
import { formatTime } from "../format";
import { translate } from "../languages";
import { profile, refreshSnapshot, snapshot, worker } from "../state";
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

/** The card with the backup button and the time of the last backup. `children` say why to make one. */
export function BackupSection({ children }: { children: ComponentChildren }): VNode {
  const { backupTime } = profile.value;
  return (
    <section class="card padded">
      <h2>{translate("account-backup")}</h2>
      {children}
      <BackupButton isPrimary />
      <p class="hint">
        {backupTime
          ? translate("account-backup-time", { time: formatTime(backupTime) })
          : translate("account-no-backup")}
      </p>
    </section>
  );
}
