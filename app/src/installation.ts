/** Installing the app on the home screen, and updating it. */

import { signal } from "@preact/signals";
import { registerSW } from "virtual:pwa-register";

export const isUpdateReady = signal(false);
export const applyUpdate = registerSW({ onNeedRefresh: () => (isUpdateReady.value = true) });

/** Whether the service worker has stored the app. A full phone or a failed download prevents that. */
export const hasOfflineCopy = signal(Boolean(navigator.serviceWorker?.controller));
void navigator.serviceWorker?.ready.then(() => (hasOfflineCopy.value = true));

/** A browser does not repeat a failed installation by itself. `hasOfflineCopy` shows the result. */
export function installOfflineCopy(): void {
  if (!hasOfflineCopy.value && !document.hidden) navigator.serviceWorker?.register("/sw.js").catch(() => undefined);
}
addEventListener("online", installOfflineCopy);
document.addEventListener("visibilitychange", installOfflineCopy);

/** Set while the browser offers to install the app. */
export const installPrompt = signal<Event & { prompt: () => Promise<void> }>();
addEventListener("beforeinstallprompt", (event) => {
  event.preventDefault();
  installPrompt.value = event as typeof installPrompt.value;
});

export function installApp(): void {
  void installPrompt.value?.prompt();
  installPrompt.value = undefined;
}

/** On iOS, a Safari tab and the installed app have separate storage, so a wallet made in one is missing in the other. */
export const isIosBrowserTab = "standalone" in navigator && navigator.standalone === false;
