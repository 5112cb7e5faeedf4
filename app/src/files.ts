/** Files that the driver saves. */

import { worker } from "./state";

/** Safari reads the object URL only after the driver has confirmed the download. */
const DOWNLOAD_TIMEOUT_MS = 120_000;

export function saveFile(name: string, contents: Blob): void {
  const href = URL.createObjectURL(contents);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
}

/** Returns the public key of the backup. A page cannot tell whether the browser or the driver refuses the download. */
export async function downloadBackup(): Promise<string> {
  const { backup, publicKey } = await worker.createBackup();
  const contents = new Blob([backup], { type: "application/octet-stream" });
  saveFile(`cowbridge-${new Date().toISOString().slice(0, 10)}.backup`, contents);
  return publicKey;
}
